// Ownership and error handling for OpenSSL objects.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <string_view>

namespace dsgd {

struct OpenSslDeleter {
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(X509_EXTENSION* object) const { X509_EXTENSION_free(object); }
};

template <typename T>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter>;

// Describes the oldest error in this thread's OpenSSL error queue, and clears the queue.
std::string TakeOpenSslError();

// Throws kIo, naming `operation` and the OpenSSL error, unless `is_successful`.
void CheckOpenSsl(bool is_successful, std::string_view operation);

OpenSslPointer<X509> ParseCertificate(const std::string& pem);
OpenSslPointer<EVP_PKEY> ParsePrivateKey(const std::string& pem);

bool HasHostName(X509* certificate, const char* host);

}  // namespace dsgd
