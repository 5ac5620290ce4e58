#include "net/read_token.h"

#include <fmt/ranges.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>
#include <string_view>

#include "net/openssl.h"

namespace dsgd {
namespace {

std::string DeriveToken(const std::string& token, std::string_view label) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  CheckOpenSsl(HMAC(EVP_sha256(), token.data(), static_cast<int>(token.size()),
                    reinterpret_cast<const unsigned char*>(label.data()), label.size(),
                    digest.data(), nullptr) != nullptr,
               "derive a token");
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace

std::string DeriveReadToken(const std::string& token) {
  return DeriveToken(token, "dsgd read token");
}

std::string DeriveDownloadToken(const std::string& token) {
  return DeriveToken(token, "dsgd download token");
}

}  // namespace dsgd
