#include "net/read_token.h"

#include <fmt/ranges.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>
#include <string_view>

#include "net/openssl.h"

namespace dsgd {

std::string DeriveReadToken(const std::string& token) {
  constexpr std::string_view kLabel = "dsgd read token";
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  CheckOpenSsl(HMAC(EVP_sha256(), token.data(), static_cast<int>(token.size()),
                    reinterpret_cast<const unsigned char*>(kLabel.data()), kLabel.size(),
                    digest.data(), nullptr) != nullptr,
               "derive the read token");
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace dsgd
