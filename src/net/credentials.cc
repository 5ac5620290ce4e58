#include "net/credentials.h"

#include <arpa/inet.h>
#include <fmt/ranges.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <ctime>

#include "base/error.h"
#include "net/openssl.h"
#include "net/private_file.h"

namespace dsgd {
namespace {

constexpr long kSecondsPerDay = 86400;
constexpr long kAuthorityValidityDays = 3650;
// Apple's systems reject a server certificate that is valid for more than 825 days.
constexpr long kNodeValidityDays = 820;

template <typename T>
T GenerateRandom() {
  T value;
  CheckOpenSsl(RAND_bytes(reinterpret_cast<unsigned char*>(&value), sizeof(value)) == 1,
               "generate random bytes");
  return value;
}

std::string GetText(BIO* memory) {
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(memory, &data);
  return {data, size};
}

std::string FormatAlternativeNames(const std::vector<std::string>& hosts) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    in6_addr address;
    const bool is_ip = inet_pton(AF_INET, host.c_str(), &address) == 1 ||
                       inet_pton(AF_INET6, host.c_str(), &address) == 1;
    // etcd cannot compare a name that has a final dot with a name constraint.
    names.push_back((is_ip ? "IP:" : "DNS:") + host.substr(0, host.find_last_not_of('.') + 1));
  }
  return fmt::to_string(fmt::join(names, ","));
}

void SetSerialAndValidity(X509* certificate, long validity_days) {
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), GenerateRandom<uint64_t>() | 1);
  // Valid since yesterday, because the clocks of hosts differ.
  X509_gmtime_adj(X509_getm_notBefore(certificate), -kSecondsPerDay);
  X509_gmtime_adj(X509_getm_notAfter(certificate), validity_days * kSecondsPerDay);
}

// Returns the signed certificate in PEM format.
std::string SignCertificate(X509* certificate, EVP_PKEY* issuer_key) {
  const OpenSslPointer<BIO> pem(BIO_new(BIO_s_mem()));
  CheckOpenSsl(X509_sign(certificate, issuer_key, EVP_sha256()) > 0 &&
                   PEM_write_bio_X509(pem.get(), certificate) == 1,
               "sign a certificate");
  return GetText(pem.get());
}

int64_t ReadExpirySeconds(const std::string& certificate_pem) {
  std::tm fields{};
  CheckOpenSsl(
      ASN1_TIME_to_tm(X509_get0_notAfter(ParseCertificate(certificate_pem).get()), &fields) == 1,
      "read the expiry time of a certificate");
  return timegm(&fields);
}

void AddCertificateExtension(X509* certificate, X509* issuer, int identifier,
                             const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const OpenSslPointer<X509_EXTENSION> extension(
      X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
  CheckOpenSsl(extension && X509_add_ext(certificate, extension.get(), -1) == 1,
               "add the certificate extension " + value);
}

// Builds one certificate with a new P-256 key. A null `issuer` makes it self-signed.
class CertificateBuilder {
 public:
  CertificateBuilder(const std::string& common_name, X509* issuer)
      : issuer_(issuer != nullptr ? issuer : certificate_.get()) {
    X509* certificate = certificate_.get();
    CheckOpenSsl(key_ && certificate_, "generate a key");
    X509_set_version(certificate, X509_VERSION_3);
    SetSerialAndValidity(certificate,
                         issuer != nullptr ? kNodeValidityDays : kAuthorityValidityDays);
    CheckOpenSsl(X509_NAME_add_entry_by_txt(
                     X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                     reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0) == 1,
                 "set the common name " + common_name);
    X509_set_issuer_name(certificate, X509_get_subject_name(issuer_));
    X509_set_pubkey(certificate, key_.get());
    AddExtension(NID_subject_key_identifier, "hash");
    AddExtension(NID_authority_key_identifier, "keyid:always");
  }

  void AddExtension(int identifier, const std::string& value) {
    AddCertificateExtension(certificate_.get(), issuer_, identifier, value);
  }

  // A null `issuer_key` selects the certificate's own key.
  CertifiedKey Sign(EVP_PKEY* issuer_key) {
    const OpenSslPointer<BIO> key_pem(BIO_new(BIO_s_mem()));
    CheckOpenSsl(PEM_write_bio_PrivateKey(key_pem.get(), key_.get(), nullptr, nullptr, 0, nullptr,
                                          nullptr) == 1,
                 "encode a private key");
    return {SignCertificate(certificate_.get(), issuer_key ? issuer_key : key_.get()),
            GetText(key_pem.get())};
  }

 private:
  OpenSslPointer<EVP_PKEY> key_{EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")};
  OpenSslPointer<X509> certificate_{X509_new()};
  X509* issuer_;
};

}  // namespace

TlsFiles TlsFiles::InDirectory(const std::string& directory) {
  return {directory + "/ca.pem", directory + "/certificate.pem", directory + "/key.pem"};
}

TlsCredentials TlsFiles::Read() const {
  return {ReadConfigFile(ca_path),
          {ReadConfigFile(certificate_path), ReadConfigFile(private_key_path)}};
}

void TlsFiles::Write(const TlsCredentials& credentials) const {
  WritePrivateFile(ca_path, credentials.ca_pem);
  WritePrivateFile(certificate_path, credentials.identity.certificate_pem);
  WritePrivateFile(private_key_path, credentials.identity.private_key_pem);
}

CertifiedKey GenerateCertificateAuthority() {
  CertificateBuilder builder(fmt::format("dsgd cluster {:016x}", GenerateRandom<uint64_t>()),
                             nullptr);
  builder.AddExtension(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  builder.AddExtension(NID_key_usage, "critical,keyCertSign,cRLSign");
  return builder.Sign(nullptr);
}

std::string ExcludeWorkers(const CertifiedKey& authority) {
  const OpenSslPointer<X509> certificate = ParseCertificate(authority.certificate_pem);
  AddCertificateExtension(certificate.get(), certificate.get(), NID_name_constraints,
                          fmt::format("critical,excluded;DNS:{}", kWorkerRoleHost));
  return SignCertificate(certificate.get(), ParsePrivateKey(authority.private_key_pem).get());
}

CertifiedKey IssueCertificate(const CertifiedKey& authority, const std::string& common_name,
                              const std::vector<std::string>& hosts) {
  const OpenSslPointer<X509> issuer = ParseCertificate(authority.certificate_pem);
  CertificateBuilder builder(common_name, issuer.get());
  builder.AddExtension(NID_basic_constraints, "critical,CA:FALSE");
  builder.AddExtension(NID_key_usage, "critical,digitalSignature");
  builder.AddExtension(NID_ext_key_usage, "serverAuth,clientAuth");
  if (!hosts.empty()) builder.AddExtension(NID_subject_alt_name, FormatAlternativeNames(hosts));
  return builder.Sign(ParsePrivateKey(authority.private_key_pem).get());
}

std::string RenewCertificate(const CertifiedKey& authority, const std::string& certificate_pem) {
  const OpenSslPointer<X509> certificate = ParseCertificate(certificate_pem);
  const OpenSslPointer<EVP_PKEY> issuer_key = ParsePrivateKey(authority.private_key_pem);
  if (X509_verify(certificate.get(), issuer_key.get()) != 1) {
    throw Error(ErrorCode::kInvalidArgument,
                "the cluster's authority did not issue the certificate: {}", TakeOpenSslError());
  }
  SetSerialAndValidity(certificate.get(), kNodeValidityDays);
  return SignCertificate(certificate.get(), issuer_key.get());
}

int64_t GetExpiryMilliseconds(const TlsCredentials& credentials) {
  return 1000 * std::min(ReadExpirySeconds(credentials.ca_pem),
                         ReadExpirySeconds(credentials.identity.certificate_pem));
}

std::string GenerateToken() {
  return fmt::format("{:016x}", fmt::join(GenerateRandom<std::array<uint64_t, 4>>(), ""));
}

}  // namespace dsgd
