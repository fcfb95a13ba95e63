#include "nbd/stream_connection.h"

#include "io/network/socket.h"
#include "nbd/client_identity.h"

namespace tidemark::nbd {

bool StreamConnection::is_closed() const { return !is_open() || (socket_ != nullptr && socket_->is_closed()); }

void StreamConnection::close() {
  end_input(ConnectionEnd::kLost);
  stream_.shut_down();
}

void StreamConnection::end_input(ConnectionEnd end) {
  if (is_open()) end_ = end;
}

bool StreamConnection::is_remote() const { return socket_ != nullptr && is_remote_identity(get_client_identity()); }

std::string StreamConnection::get_client_identity() const {
  if (identity_.empty() && socket_ != nullptr) identity_ = tidemark::get_client_identity(*socket_);
  return identity_;
}

}  // namespace tidemark::nbd
