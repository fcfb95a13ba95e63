// The daemon's end of a simulated NBD connection.
#pragma once

#include "nbd/block_device.h"

namespace tidemark::simulation {

class SimulatedConnection final : public ClientConnection {
 public:
  bool is_closed() const override { return is_closed_by_client || is_closed_by_server; }
  void close() override {
    if (!std::exchange(is_closed_by_server, true) && on_server_close) on_server_close();
  }
  bool is_remote() const override { return false; }
  ConnectionEnd get_end() const override {
    return is_closed_by_client ? ConnectionEnd::kDetached : ConnectionEnd::kLost;
  }
  // A simulated client keeps no cache from one connection to the next.
  std::string get_client_identity() const override { return ""; }

  static std::unexpected<Error> make_closed_error() {
    return make_error(ErrorCode::kUnavailable, "the connection is closed");
  }

  bool is_closed_by_client = false;
  bool is_closed_by_server = false;
  std::function<void()> on_server_close;
};

}  // namespace tidemark::simulation
