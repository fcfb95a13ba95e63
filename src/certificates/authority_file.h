// The content of an authority.crt on a machine: one or more authorities, each with its revocation list.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "certificates/x509.h"

namespace tidemark {

struct Authority {
  Certificate certificate;
  RevocationList list;  // Null until it has revoked a certificate.
};

// A list belongs to the authority that has signed it, wherever it is in `text`.
std::vector<Authority> read_authorities(const std::string& text);
Result<std::string> encode_authorities(const std::vector<Authority>& authorities);

// Returns what should replace the file `installed` when `offered` arrives, so that no revocation is undone, and a
// replacement of the authority is neither ended early nor reversed. `installed` may be empty.
Result<std::string> merge_authority_files(const std::string& offered, const std::string& installed);

struct CertificateState {
  bool is_issued_by_authority = false;
  bool is_revoked = false;
  WallTime start_time;
  WallTime expiry_time;
};

// `certificate` is the text of a NAME.crt, with its intermediate if it has one.
Result<CertificateState> inspect_certificate(const std::string& certificate, const std::string& authority_file);

}  // namespace tidemark
