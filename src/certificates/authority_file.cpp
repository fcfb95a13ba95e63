#include "certificates/authority_file.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <vector>

namespace tidemark {
namespace {

int count_entries(const RevocationList& list) {
  return list ? std::max(sk_X509_REVOKED_num(X509_CRL_get_REVOKED(list.get())), 0) : 0;
}

bool contains_entries(const RevocationList& list, const RevocationList& other) {
  for (int index = 0; index < count_entries(other); ++index) {
    const X509_REVOKED* entry = sk_X509_REVOKED_value(X509_CRL_get_REVOKED(other.get()), index);
    if (!list || X509_CRL_get0_by_serial(list.get(), nullptr, X509_REVOKED_get0_serialNumber(entry)) == 0) return false;
  }
  return true;
}

WallTime convert_time(const ASN1_TIME* time) {
  std::tm fields{};
  ASN1_TIME_to_tm(time, &fields);
  return WallTime(std::chrono::seconds(timegm(&fields)));
}

WallTime get_start_time(const Authority& authority) {
  return convert_time(X509_get0_notBefore(authority.certificate.get()));
}

WallTime get_newest_start_time(const std::vector<Authority>& authorities) {
  return get_start_time(*std::ranges::max_element(authorities, {}, get_start_time));
}

}  // namespace

std::vector<Authority> read_authorities(const std::string& text) {
  std::vector<RevocationList> lists = read_pem_objects<RevocationList>(text, PEM_read_bio_X509_CRL);
  std::vector<Authority> authorities;
  for (Certificate& certificate : read_pem_objects<Certificate>(text, PEM_read_bio_X509)) {
    Authority& authority = authorities.emplace_back(Authority{std::move(certificate)});
    for (RevocationList& list : lists) {
      if (count_entries(list) > count_entries(authority.list) &&
          X509_CRL_verify(list.get(), X509_get0_pubkey(authority.certificate.get())) == 1) {
        authority.list = std::move(list);
      }
    }
  }
  ERR_clear_error();
  return authorities;
}

Result<std::string> encode_authorities(const std::vector<Authority>& authorities) {
  return encode_pem([&](BIO* output) {
    return std::ranges::all_of(authorities, [&](const Authority& authority) {
      return PEM_write_bio_X509(output, authority.certificate.get()) == 1 &&
             (!authority.list || PEM_write_bio_X509_CRL(output, authority.list.get()) == 1);
    });
  });
}

Result<std::string> merge_authority_files(const std::string& offered, const std::string& installed) {
  std::vector<Authority> offered_authorities = read_authorities(offered);
  std::vector<Authority> authorities = read_authorities(installed);
  if (offered_authorities.empty())
    return make_error(ErrorCode::kInvalidArgument, "the new file has no PEM certificate");
  if (authorities.empty() || offered == installed) return offered;
  bool has_common_authority = false;
  for (Authority& other : offered_authorities) {
    for (Authority& authority : authorities) {
      if (X509_cmp(authority.certificate.get(), other.certificate.get()) != 0) continue;
      has_common_authority = true;
      if (contains_entries(other.list, authority.list)) {
        authority.list = std::move(other.list);
      } else if (!contains_entries(authority.list, other.list)) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "each file revokes a certificate that the other does not; repeat `tidemark certificate "
                          "revoke` with the deployment's authority, and generate again");
      }
      break;
    }
  }
  if (!has_common_authority) {
    if (get_newest_start_time(offered_authorities) >= get_newest_start_time(authorities)) return offered;
    return make_error(ErrorCode::kFailedPrecondition,
                      "the existing file has a newer authority; put that authority's directory into the deployment "
                      "and generate again, or delete the existing file to return to the older one");
  }
  return encode_authorities(authorities);
}

Result<CertificateState> inspect_certificate(const std::string& certificate, const std::string& authority_file) {
  const std::vector<Certificate> chain = read_pem_objects<Certificate>(certificate, PEM_read_bio_X509);
  if (chain.empty()) return make_error(ErrorCode::kInvalidArgument, "the file has no PEM certificate");
  X509* const holder = chain.front().get();
  CertificateState state{.start_time = convert_time(X509_get0_notBefore(holder)),
                         .expiry_time = convert_time(X509_get0_notAfter(holder))};
  for (const Authority& authority : read_authorities(authority_file)) {
    if (X509_verify(chain.back().get(), X509_get0_pubkey(authority.certificate.get())) != 1) continue;
    state.is_issued_by_authority = true;
    state.is_revoked |= authority.list && X509_CRL_get0_by_cert(authority.list.get(), nullptr, holder) != 0;
  }
  ERR_clear_error();
  return state;
}

}  // namespace tidemark
