#include "net/openssl.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/error.h"

namespace dsgd {
namespace {

OpenSslPointer<BIO> OpenText(const std::string& text) {
  return OpenSslPointer<BIO>(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

}  // namespace

std::string TakeOpenSslError() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown error";
}

void CheckOpenSsl(bool is_successful, std::string_view operation) {
  if (!is_successful) throw Error(ErrorCode::kIo, "cannot {}: {}", operation, TakeOpenSslError());
}

OpenSslPointer<X509> ParseCertificate(const std::string& pem) {
  OpenSslPointer<X509> result(PEM_read_bio_X509(OpenText(pem).get(), nullptr, nullptr, nullptr));
  CheckOpenSsl(result != nullptr, "parse a PEM certificate");
  return result;
}

OpenSslPointer<EVP_PKEY> ParsePrivateKey(const std::string& pem) {
  OpenSslPointer<EVP_PKEY> result(
      PEM_read_bio_PrivateKey(OpenText(pem).get(), nullptr, nullptr, nullptr));
  CheckOpenSsl(result != nullptr, "parse a PEM private key");
  return result;
}

bool HasHostName(X509* certificate, const char* host) {
  return X509_check_host(certificate, host, 0, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr) == 1;
}

}  // namespace dsgd
