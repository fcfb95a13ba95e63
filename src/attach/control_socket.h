// The Unix socket through which commands reach the supervisor. A connection carries one line of JSON each way.
#pragma once

#include "attach/supervisor.h"
#include "io/network/stream_server.h"

namespace tidemark::attach {

// Its devices are processed concurrently. An empty request lists the devices.
struct ControlRequest {
  std::vector<DeviceSpec> specs_to_attach;
  std::vector<std::string> names_to_detach;
  DetachOptions detach_options;
  bool is_attach_forced = false;  // See Supervisor::attach_device.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ControlRequest, specs_to_attach, names_to_detach, detach_options, is_attach_forced)

// `supervisor` must outlive the server.
Result<std::unique_ptr<StreamServer>> start_control_server(SystemRuntime& runtime, const std::string& address,
                                                           Supervisor& supervisor);

// Returns an array with the state of each device. One that has failed has the state "failed" and a "reason".
Task<Result<nlohmann::json>> send_control_request(SystemRuntime& runtime, std::string address, ControlRequest request);

}  // namespace tidemark::attach
