#include "worker/waves/column_server.h"

#include <cstring>
#include <utility>

#include "base/validation.h"
#include "engine/wave_planner.h"

namespace dsgd {
namespace {

// A few times what one requester may have outstanding, so that a slow one does not delay the
// others.
constexpr uint64_t kMaxUndeliveredBytes = 48 << 20;

constexpr std::string_view kRequestSubject = "a column request";

uint64_t CountBytes(const std::vector<Buffer>& buffers) {
  uint64_t byte_count = 0;
  for (const Buffer& buffer : buffers) byte_count += buffer.size();
  return byte_count;
}

std::vector<uint64_t> ReadBitmap(const std::string& bytes) {
  std::vector<uint64_t> words(bytes.size() / sizeof(uint64_t));
  if (!words.empty()) std::memcpy(words.data(), bytes.data(), bytes.size());
  return words;
}

}  // namespace

void ColumnServer::Reset() {
  scope_.CancelAll();
  requests_.clear();
  undelivered_bytes_ = 0;
}

void ColumnServer::Receive(uint32_t node, const proto::job::PeerMessage& message) {
  for (const auto& request : message.column_requests()) requests_.push_back({node, request});
  for (const uint64_t id : message.cancelled_column_requests()) {
    for (Request& request : requests_) {
      request.is_cancelled |= request.node == node && request.content.id() == id;
    }
  }
}

void ColumnServer::Poll(uint32_t first_pass, const LentSegments& segments) {
  for (auto request = requests_.begin();
       request != requests_.end() && undelivered_bytes_ < kMaxUndeliveredBytes;) {
    const bool has_ended = request->content.pass() < first_pass || TryServe(*request, segments);
    request = has_ended ? requests_.erase(request) : std::next(request);
  }
}

bool ColumnServer::TryServe(Request& request, const LentSegments& segments) {
  if (segments.empty()) return false;
  const LentSegment& lent = *segments.begin()->second;
  proto::job::ColumnRequest& content = request.content;
  if (content.pass() != lent.pass_index) return false;
  RequireValid(content.columns_size() > 0 && content.columns_size() == content.bitmaps_size(),
               kRequestSubject, "number of columns");
  const auto columns = std::make_shared<std::vector<Buffer>>();
  bool selects_rows = false;
  for (int index = 0; index < content.columns_size(); ++index) {
    const uint32_t column = content.columns(index);
    RequireValid(column < lent.data->grid.size, kRequestSubject, "column");
    const size_t bitmap_bytes = content.bitmaps(index).size();
    RequireValid(
        bitmap_bytes == 0 ||
            bitmap_bytes == CountBitmapWords(lent.data->GetColumnSize(column)) * sizeof(uint64_t),
        kRequestSubject, "bitmap");
    selects_rows |= bitmap_bytes > 0;
    const Buffer* packed = FindPackedColumn(segments, column);
    if (packed == nullptr) return false;
    columns->push_back(*packed);
  }
  if (request.is_cancelled) columns->clear();
  if (request.is_cancelled || !selects_rows) {
    SendReply(request.node, content.id(), std::move(*columns));
    return true;
  }
  const uint64_t byte_count = CountBytes(*columns);
  undelivered_bytes_ += byte_count;
  auto send_reply =
      scope_.Bind([this, columns, byte_count, node = request.node, id = content.id()] {
        undelivered_bytes_ -= byte_count;
        SendReply(node, id, std::move(*columns));
        if (!requests_.empty()) context_.request_poll();
      });
  context_.RunTask(
      [columns, pass = lent.pass, content = std::move(content)] {
        for (int index = 0; Buffer& column : *columns) {
          column =
              SelectPackedRows(*pass->GetUserEpoch(), column, ReadBitmap(content.bitmaps(index++)));
        }
      },
      std::move(send_reply));
  return true;
}

void ColumnServer::SendReply(uint32_t node, uint64_t id, std::vector<Buffer> columns) {
  const uint64_t byte_count = CountBytes(columns);
  undelivered_bytes_ += byte_count;
  PeerBatch reply{.attachments = std::move(columns)};
  reply.message.set_column_reply(id);
  context_.send(node, Channel::kTraining, std::move(reply), scope_.Bind([this, byte_count] {
    undelivered_bytes_ -= byte_count;
    if (!requests_.empty()) context_.request_poll();
  }));
}

}  // namespace dsgd
