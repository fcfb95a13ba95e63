#include "source/host_operations.h"

#include "protocol/group_spec.h"

namespace tidemark {
namespace {

constexpr Duration kOperationTimeout = 24h * 30;
// A new coordinator has not heard from its hosts yet.
constexpr Duration kConnectionTimeout = 2s;
constexpr Duration kPresenceInterval = 500ms;
constexpr int kSilentCheckLimit = 20;

Task<Result<Json>> call_host(std::shared_ptr<RpcConnection> connection, AdminRequest request) {
  pb::RunHostOperation message;
  message.set_group(request.get_argument("group"));
  message.set_operation(request.operation);
  message.set_arguments_json(serialize_json(request.arguments));
  CO_ASSIGN_OR_RETURN(const auto reply, co_await connection->call(message, kOperationTimeout));
  co_return parse_json_object(reply.result_json());
}

Task<Result<Json>> fail_on_silence(SourceGroupState& state, std::string host,
                                   std::shared_ptr<RpcConnection> connection) {
  for (int silent_count = 0; silent_count < kSilentCheckLimit;) {
    co_await sleep_for(state.context.runtime, kPresenceInterval);
    // After a power loss, the host returns on a new connection and the old one stays silent.
    silent_count = state.find_connection(host).value_or(nullptr) == connection ? 0 : silent_count + 1;
  }
  co_return make_error(ErrorCode::kUnavailable, "host={} became silent during the operation", host);
}

Task<Result<Json>> run_host_operation(SourceGroupState& state, std::string host, AdminRequest request) {
  co_await wait_until(state.context.runtime, state.reports_changed, kConnectionTimeout,
                      [&] { return state.find_connection(host).has_value(); });
  CO_ASSIGN_OR_RETURN(auto connection, state.find_connection(host));
  co_return co_await wait_for_first(call_host(connection, std::move(request)),
                                    fail_on_silence(state, host, connection));
}

}  // namespace

Task<Result<Json>> verify_group(SourceGroupState& state, AdminRequest request) {
  if (!state.is_source_serving()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the group is failed over, so it has no production volumes to verify");
  }
  if (!state.get_ordering().exists()) co_return make_error(ErrorCode::kWrongNode, "the group is still being created");
  std::vector<Task<Result<Json>>> calls;
  for (const std::string& host : list_active_hosts(*state.get_spec()))
    calls.push_back(run_host_operation(state, host, request));
  Json mismatches = Json::array();
  uint64_t compared_bytes = 0;
  for (Result<Json>& result : co_await wait_for_all(std::move(calls))) {
    if (!result) co_return result;
    Json& host_mismatches = (*result)["mismatches"];
    const Json& host_bytes = (*result)["compared_bytes"];
    if (!host_mismatches.is_array() || !host_bytes.is_number_unsigned()) {
      co_return make_error(ErrorCode::kInternal, "a host returned a malformed result");
    }
    std::ranges::move(host_mismatches, std::back_inserter(mismatches));
    compared_bytes += host_bytes.get<uint64_t>();
  }
  co_return Json{{"ok", mismatches.empty()}, {"mismatches", mismatches}, {"compared_bytes", compared_bytes}};
}

Task<Result<Json>> accept_volume(SourceGroupState& state, AdminRequest request) {
  const std::string name = request.get_argument("volume");
  const auto spec = state.get_spec();
  for (const pb::StreamSpec& stream : spec->streams()) {
    const auto is_match = [&](const pb::VolumeSpec& volume) { return volume.name() == name && is_active(volume); };
    if (is_active(stream) && std::ranges::any_of(stream.volumes(), is_match)) {
      CO_RETURN_IF_ERROR(co_await state.commit_command(request, {}));
      co_return co_await run_host_operation(state, stream.host(), request);
    }
  }
  co_return make_error(ErrorCode::kNotFound, "group={} has no volume={:?}", spec->name(), name);
}

}  // namespace tidemark
