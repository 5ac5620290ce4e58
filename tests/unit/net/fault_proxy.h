#pragma once

#include <array>
#include <asio/ip/tcp.hpp>
#include <asio/write.hpp>
#include <functional>
#include <memory>
#include <span>

#include "net/address.h"

namespace dsgd {

// A TCP proxy on loopback that lets a test inspect, change and drop what it forwards.
class FaultProxy {
 public:
  enum class Action { kForward, kDiscard, kClose };
  using Filter = std::function<Action(bool is_upstream, std::span<char> bytes)>;

  FaultProxy(asio::io_context& context, const std::string& target)
      : acceptor_(context, {asio::ip::address_v4::loopback(), 0}),
        target_(asio::ip::address_v4::loopback(), HostPort::Parse(target).port) {
    Accept();
  }

  std::string GetAddress() const {
    return HostPort{"127.0.0.1", acceptor_.local_endpoint().port()}.ToString();
  }

  Filter filter = [](bool, std::span<char>) { return Action::kForward; };
  size_t connection_count = 0;

 private:
  struct Tunnel {
    void Close() {
      std::error_code ignored;
      for (auto& socket : sockets) std::ignore = socket.close(ignored);
    }

    std::array<asio::ip::tcp::socket, 2> sockets;  // To the client and to the target.
    std::array<std::array<char, 16384>, 2> buffers;
  };

  void Accept() {
    acceptor_.async_accept([this](std::error_code error, asio::ip::tcp::socket client) {
      if (error) return;
      ++connection_count;
      asio::ip::tcp::socket target(acceptor_.get_executor());
      if (!target.connect(target_, error)) {
        const auto tunnel =
            std::make_shared<Tunnel>(Tunnel{{std::move(client), std::move(target)}});
        for (const size_t side : {0, 1}) Forward(tunnel, side);
      }
      Accept();
    });
  }

  void Forward(const std::shared_ptr<Tunnel>& tunnel, size_t side) {
    const auto on_read = [=, this](std::error_code error, size_t size) {
      const std::span<char> bytes(tunnel->buffers[side].data(), size);
      const Action action = error ? Action::kClose : filter(side == 0, bytes);
      if (action == Action::kClose) return tunnel->Close();
      asio::async_write(tunnel->sockets[1 - side],
                        asio::buffer(bytes.data(), action == Action::kForward ? size : 0),
                        [=, this](std::error_code, size_t) { Forward(tunnel, side); });
    };
    tunnel->sockets[side].async_read_some(asio::buffer(tunnel->buffers[side]), on_read);
  }

  asio::ip::tcp::acceptor acceptor_;
  asio::ip::tcp::endpoint target_;
};

}  // namespace dsgd
