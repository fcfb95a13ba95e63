#include "attach/tls_connector.h"

#include "attach/nbd_client.h"
#include "io/files/local_files.h"

namespace tidemark::attach {
namespace {

// Hundreds at once would fill the appliance's job queue ahead of its appends; see journal/kernel-devices.md.
constexpr uint64_t kConcurrentHandshakeCount = 8;

}  // namespace

Task<Result<std::unique_ptr<ByteStream>>> TlsConnector::start_session(std::unique_ptr<Socket> socket,
                                                                      std::string address, TlsFiles files) {
  const Semaphore::Reservation slot =
      co_await handshake_slots_.try_emplace(address, kConcurrentHandshakeCount).first->second.acquire();
  CO_ASSIGN_OR_RETURN(const TlsCredentials credentials, get_credentials(files));
  co_return co_await start_tls(runtime_, std::move(socket), credentials);
}

Result<TlsCredentials> TlsConnector::get_credentials(const TlsFiles& files) {
  std::string content;
  for (const std::string& path : {files.authority_path, files.certificate_path, files.key_path})
    content += read_text_file(path).value_or("");
  const auto entry = credentials_.find(files.certificate_path);
  if (entry != credentials_.end() && entry->second.content == content) return entry->second.credentials;
  ASSIGN_OR_RETURN(TlsCredentials credentials, TlsCredentials::load(files));
  credentials_[files.certificate_path] = {std::move(content), credentials};
  return credentials;
}

}  // namespace tidemark::attach
