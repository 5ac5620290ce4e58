// A cluster's secrets: its certificate authority, node certificates and the API token.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace dsgd {

// A name in workers' certificates that denies them the meta role. Those from before release 0.5.0
// lack it.
inline constexpr const char* kWorkerRoleHost = "worker.dsgd.invalid";
// In a meta node's directory: the result of ExcludeWorkers.
inline constexpr const char* kMetaAuthorityFileName = "meta-ca.pem";

// An X.509 certificate and its private key, both in PEM format.
struct CertifiedKey {
  std::string certificate_pem;
  std::string private_key_pem;
};

// What one end of a TLS connection needs. A client without a certificate leaves `identity` empty.
struct TlsCredentials {
  std::string ca_pem;
  CertifiedKey identity;
};

// The PEM files of TlsCredentials, for programs that take paths (etcd).
struct TlsFiles {
  // Returns the paths of ca.pem, certificate.pem and key.pem in `directory`.
  static TlsFiles InDirectory(const std::string& directory);

  // Both throw Error. Write creates the files with mode 0600.
  TlsCredentials Read() const;
  void Write(const TlsCredentials& credentials) const;

  std::string ca_path;
  std::string certificate_path;
  std::string private_key_path;
};

// Returns a new self-signed authority.
CertifiedKey GenerateCertificateAuthority();

// Returns another certificate of the authority's key, whose name constraint excludes
// kWorkerRoleHost.
std::string ExcludeWorkers(const CertifiedKey& authority);

// Returns a certificate for both server and client authentication, valid for each DNS name or IP
// address in `hosts`. It also serves etcd's client and peer TLS.
CertifiedKey IssueCertificate(const CertifiedKey& authority, const std::string& common_name,
                              const std::vector<std::string>& hosts);

// Returns the certificate with a new validity period. Its key stays the same, so replacing the one
// file is atomic. Throws kInvalidArgument unless `authority` issued it.
std::string RenewCertificate(const CertifiedKey& authority, const std::string& certificate_pem);

// Returns the Unix time in milliseconds at which the certificate or its authority expires.
int64_t GetExpiryMilliseconds(const TlsCredentials& credentials);

// Returns 256 random bits as hexadecimal digits.
std::string GenerateToken();

}  // namespace dsgd
