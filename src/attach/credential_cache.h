// Loaded TLS credentials, shared by the devices. Loading costs several times as much as a handshake.
#pragma once

#include <map>

#include "io/local_files.h"
#include "io/tls_credentials.h"

namespace tidemark::attach {

class CredentialCache {
 public:
  // Loads the files again if their content has changed.
  Result<TlsCredentials> get_credentials(const TlsFiles& files) {
    std::string content;
    for (const std::string& path : {files.authority_path, files.certificate_path, files.key_path})
      content += read_text_file(path).value_or("");
    const auto entry = entries_.find(files.certificate_path);
    if (entry != entries_.end() && entry->second.content == content) return entry->second.credentials;
    ASSIGN_OR_RETURN(TlsCredentials credentials, TlsCredentials::load(files));
    entries_[files.certificate_path] = {std::move(content), credentials};
    return credentials;
  }

 private:
  struct Entry {
    std::string content;
    TlsCredentials credentials;
  };

  std::map<std::string, Entry> entries_;
};

}  // namespace tidemark::attach
