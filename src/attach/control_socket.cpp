#include "attach/control_socket.h"

#include "base/units.h"
#include "io/files/json_file.h"

namespace tidemark::attach {
namespace {

using nlohmann::json;

constexpr size_t kMaximumConnectionCount = 1024;
constexpr size_t kMaximumLineBytes = 16 * kMebibyte;
constexpr size_t kReadBytes = 64 * kKibibyte;

template <typename T>
Task<Result<T>> read_message(Socket& socket) {
  const Buffer buffer = Buffer::allocate(kReadBytes);
  std::string line;
  while (!line.ends_with('\n') && line.size() < kMaximumLineBytes) {
    CO_ASSIGN_OR_RETURN(const size_t byte_count, co_await socket.read_some(buffer.get_span()));
    line += to_text(buffer.get_span().first(byte_count));
  }
  co_return parse_json_text<T>(line, "a message on the supervisor's socket");
}

Task<Status> write_message(Socket& socket, json message) {
  const std::string line = message.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
  co_return co_await write_bytes(socket, to_bytes(line));
}

json describe_failure(const std::string& name, const Error& error) {
  return {{"name", name}, {"state", "failed"}, {"reason", error.message}};
}

Task<json> attach_device(Supervisor& supervisor, DeviceSpec spec, bool is_forced) {
  const Result<json> state = co_await supervisor.attach_device(spec, is_forced);
  co_return state ? *state : describe_failure(spec.name, state.error());
}

Task<json> detach_device(Supervisor& supervisor, std::string name, DetachOptions options) {
  const Status status = co_await supervisor.detach_device(name, options);
  co_return status ? json{{"name", name}, {"state", "detached"}} : describe_failure(name, status.error());
}

Task<> serve_connection(Supervisor& supervisor, StreamServer& server, std::unique_ptr<Socket> socket) {
  const Result<ControlRequest> request = co_await read_message<ControlRequest>(*socket);
  if (!request) co_return server.log_refusal(request.error());
  std::vector<Task<json>> commands;
  commands.reserve(request->specs_to_attach.size() + request->names_to_detach.size());
  for (const DeviceSpec& spec : request->specs_to_attach)
    commands.push_back(attach_device(supervisor, spec, request->is_attach_forced));
  for (const std::string& name : request->names_to_detach)
    commands.push_back(detach_device(supervisor, name, request->detach_options));
  const std::vector<json> states = co_await wait_for_all(std::move(commands));
  std::ignore = co_await write_message(*socket, states.empty() ? supervisor.describe_devices() : json(states));
}

}  // namespace

Result<std::unique_ptr<StreamServer>> start_control_server(SystemRuntime& runtime, const std::string& address,
                                                           Supervisor& supervisor) {
  return StreamServer::start(runtime, address, kMaximumConnectionCount,
                             std::bind_front(serve_connection, std::ref(supervisor)));
}

Task<Result<json>> send_control_request(SystemRuntime& runtime, std::string address, ControlRequest request) {
  const auto socket = co_await Socket::connect(runtime.get_event_loop(), address);
  if (!socket) {
    co_return make_error(ErrorCode::kUnavailable,
                         "{}; this command needs root and `systemctl enable --now tidemark-attach`",
                         socket.error().message);
  }
  CO_RETURN_IF_ERROR(co_await write_message(**socket, request));
  co_return co_await read_message<json>(**socket);
}

}  // namespace tidemark::attach
