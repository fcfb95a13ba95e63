// The daemon's end of a simulated NBD connection.
#pragma once

#include "nbd/block_device.h"

namespace tidemark::simulation {

class SimulatedConnection final : public ClientConnection {
 public:
  Task<Status> confirm_open() override {
    if (is_closed_by_client || is_closed_by_server) co_return make_closed_error();
    co_return Status();
  }
  void close() override { is_closed_by_server = true; }
  bool has_client_disconnected() const override { return is_closed_by_client; }
  // A simulated client keeps no cache from one connection to the next.
  std::string get_client_identity() const override { return ""; }

  static std::unexpected<Error> make_closed_error() {
    return make_error(ErrorCode::kUnavailable, "the connection is closed");
  }

  bool is_closed_by_client = false;
  bool is_closed_by_server = false;
};

}  // namespace tidemark::simulation
