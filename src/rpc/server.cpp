#include "rpc/server.h"

namespace tidemark {

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the process anywhere.
RpcServer::~RpcServer() {
  for (const auto& [connection_id, connection] : std::exchange(connections_, {}))
    connection->close("the server stopped");
}

Status RpcServer::listen(const std::string& address) {
  ASSIGN_OR_RETURN(listener_, runtime_.get_network().listen(address, [this](std::unique_ptr<Channel> channel) {
    accept_channel(std::move(channel));
  }));
  return {};
}

void RpcServer::accept_channel(std::unique_ptr<Channel> channel) {
  const uint64_t connection_id = next_connection_id_++;
  const auto connection = std::make_shared<RpcConnection>(runtime_, dispatcher_, std::move(channel));
  connections_.emplace(connection_id, connection);
  connection->start([this, connection_id] { connections_.erase(connection_id); });
}

}  // namespace tidemark
