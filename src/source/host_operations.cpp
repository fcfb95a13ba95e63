#include "source/host_operations.h"

#include "control/command_log.h"
#include "control/hold.pb.h"
#include "protocol/group_spec.h"

namespace tidemark {
namespace {

constexpr Duration kOperationTimeout = 24h * 30;
// A new coordinator has not heard from its hosts yet.
constexpr Duration kConnectionTimeout = 2s;
constexpr Duration kPresenceInterval = 500ms;
constexpr Duration kHoldTimeout = 45s;
constexpr int kSilentCheckLimit = 20;
constexpr size_t kMaximumStoredMismatchCount = 100;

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

// Returns the fields of a command's result that name what is held.
Task<Result<Json>> hold_newest_point(SourceGroupState& state, pb::HoldCause cause, std::set<std::string> hosts,
                                     std::optional<StreamId> refused_stream_id = {}) {
  pb::HoldNewestPoint request;
  request.set_group(state.leadership.group);
  request.set_cause(cause);
  request.mutable_hosts()->Add(hosts.begin(), hosts.end());
  if (refused_stream_id) request.set_refused_stream_id(*refused_stream_id);
  RpcCaller& route = state.context.router.get_coordinator_route(Site::kRecovery, request.group());
  const auto reply = co_await route.call(request, kHoldTimeout);
  if (reply) {
    Json fields = Json::object();
    if (!reply->bookmark().empty()) fields["undo_bookmark"] = reply->bookmark();
    if (!reply->salvage_id().empty()) fields["salvages"].push_back(reply->salvage_id());
    co_return fields;
  }
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "volumes of hosts={} differ from their copies, which stay unchanged because the recovery site "
                       "cannot hold a point of them: {}",
                       fmt::join(hosts, ","), reply.error().message);
}

Result<pb::StreamSpec> find_volume_stream(const SourceGroupState& state, const std::string& name) {
  const auto spec = state.get_spec();
  const auto is_match = [&](const pb::VolumeSpec& volume) { return volume.name() == name && is_active(volume); };
  for (const pb::StreamSpec& stream : spec->streams()) {
    if (is_active(stream) && std::ranges::any_of(stream.volumes(), is_match)) return stream;
  }
  return make_error(ErrorCode::kNotFound, "group={} has no volume={:?}", spec->name(), name);
}

bool is_reported_as_refused(const SourceGroupState& state, const pb::StreamSpec& stream) {
  const auto session = state.sessions.find(stream.host());
  return session != state.sessions.end() &&
         std::ranges::any_of(session->second.report.streams(), [&](const pb::HostReport::Stream& report) {
           return report.id() == stream.id() && report.state() == pb::STREAM_STATE_REFUSED;
         });
}

CommandLog get_commands(const SourceGroupState& state) { return {state.context.mirror, state.leadership.group}; }

// Returns the result of an attempt of `request` that has found mismatches, which it may have repaired since.
Result<std::optional<Json>> find_verify_result(const SourceGroupState& state, const AdminRequest& request) {
  const CommandLog commands = get_commands(state);
  if (!commands.contains_command(request)) return std::nullopt;
  if (std::optional<Json> result = commands.find_result(request)) return result;
  return make_error(ErrorCode::kFailedPrecondition,
                    "an earlier attempt with operation_id={} has found mismatches; see `bookmark list` for the content "
                    "before its repair",
                    request.operation_id);
}

// Returns the stored result, which may be that of a concurrent attempt.
Task<Result<Json>> store_verify_result(SourceGroupState& state, AdminRequest request, Json result) {
  Json stored = result;
  auto& mismatches = stored["mismatches"].get_ref<Json::array_t&>();
  if (mismatches.size() > kMaximumStoredMismatchCount) {
    stored["warnings"].push_back(
        fmt::format("only {} of mismatch_count={} are listed, because the request was repeated",
                    kMaximumStoredMismatchCount, mismatches.size()));
    mismatches.resize(kMaximumStoredMismatchCount);
  }
  while (true) {
    CO_ASSIGN_OR_RETURN(std::optional<Json> other_result, find_verify_result(state, request));
    if (other_result) co_return *std::move(other_result);
    CommandLog commands = get_commands(state);
    CO_RETURN_IF_ERROR(commands.add_command(request, CommandKind::kCreation));
    commands.set_result(request, stored);
    Transaction transaction;
    commands.add_to_transaction(transaction, state.context.runtime.generate_random());
    const int64_t log_revision = commands.get_condition().revision;
    const Status status = co_await state.commit(std::move(transaction));
    if (status) co_return result;
    if (get_commands(state).get_condition().revision != log_revision) continue;
    co_return make_error(ErrorCode::kUnavailable,
                         "volumes differ from their copies, which stay unchanged because the source site's etcd has "
                         "not stored that result: {}",
                         status.error().message);
  }
}

}  // namespace

Task<Result<Json>> verify_group(SourceGroupState& state, AdminRequest request) {
  if (!state.is_source_serving()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the group is failed over, so it has no production volumes to verify");
  }
  if (!state.get_ordering().exists()) co_return make_error(ErrorCode::kWrongNode, "the group is still being created");
  std::vector<Task<Result<Json>>> calls;
  const std::set<std::string> hosts = list_active_hosts(*state.get_spec());
  calls.reserve(hosts.size());
  for (const std::string& host : hosts) calls.push_back(run_host_operation(state, host, request));
  Json mismatches = Json::array();
  uint64_t compared_bytes = 0;
  std::set<std::string> mismatching_hosts;
  auto result_host = hosts.begin();
  for (Result<Json>& result : co_await wait_for_all(std::move(calls))) {
    if (!result) co_return result;
    Json& host_mismatches = (*result)["mismatches"];
    const Json& host_bytes = (*result)["compared_bytes"];
    if (!host_mismatches.is_array() || !host_bytes.is_number_unsigned()) {
      co_return make_error(ErrorCode::kInternal, "a host returned a malformed result");
    }
    if (!host_mismatches.empty()) mismatching_hosts.insert(*result_host);
    ++result_host;
    std::ranges::move(host_mismatches, std::back_inserter(mismatches));
    compared_bytes += host_bytes.get<uint64_t>();
  }
  Json result{{"ok", mismatches.empty()}, {"mismatches", mismatches}, {"compared_bytes", compared_bytes}};
  // An earlier attempt stores its result before it repairs, so this finds one whose repair the comparison has seen.
  CO_ASSIGN_OR_RETURN(const std::optional<Json> earlier_result, find_verify_result(state, request));
  if (mismatches.empty()) co_return earlier_result.value_or(result);
  CO_ASSIGN_OR_RETURN(const Json hold_fields,
                      co_await hold_newest_point(state, pb::HOLD_CAUSE_REPAIR, mismatching_hosts));
  result.update(hold_fields);
  CO_ASSIGN_OR_RETURN(result, co_await store_verify_result(state, request, std::move(result)));
  request.operation = "verify.repair";
  for (const std::string& host : mismatching_hosts) {
    if (const Result<Json> repair = co_await run_host_operation(state, host, request); !repair) {
      result["warnings"].push_back(fmt::format("the copies of host={} may not be repaired; run `verify` again: {}",
                                               host, repair.error().message));
    }
  }
  co_return result;
}

Task<Result<Json>> accept_volume(SourceGroupState& state, AdminRequest request) {
  const std::string name = request.get_argument("volume");
  CO_ASSIGN_OR_RETURN(const pb::StreamSpec stream, find_volume_stream(state, name));
  Json hold_fields = Json::object();
  if (request.get_argument("keep") == "production") {
    if (!co_await state.wait_until(kConnectionTimeout, [&] { return is_reported_as_refused(state, stream); })) {
      CO_RETURN_IF_ERROR(state.find_connection(stream.host()));
      co_return make_error(ErrorCode::kFailedPrecondition, "volume={} is not refused, so there is nothing to accept",
                           name);
    }
    const std::set hosts{stream.host()};
    CO_ASSIGN_OR_RETURN(hold_fields, co_await hold_newest_point(state, pb::HOLD_CAUSE_ACCEPT, hosts, stream.id()));
  } else {
    pb::CheckRecoveryCopy check;
    check.set_group(state.leadership.group);
    check.set_stream_id(stream.id());
    check.set_volume(name);
    RpcCaller& route = state.context.router.get_coordinator_route(Site::kRecovery, check.group());
    CO_ASSIGN_OR_RETURN(const auto reply, co_await route.call(check, kHoldTimeout));
    if (reply.has_image()) request.arguments["image_gsn"] = format_gsn(from_proto(reply.image()));
  }
  CO_RETURN_IF_ERROR(co_await state.commit_command(request, {}));
  CO_ASSIGN_OR_RETURN(Json result, co_await run_host_operation(state, stream.host(), request));
  result.update(hold_fields);
  co_return result;
}

Task<ReplyResult<pb::RunHostOperation>> forward_volume_operation(SourceGroupState& state,
                                                                 pb::RunHostOperation message) {
  AdminRequest request{.operation = message.operation()};
  CO_ASSIGN_OR_RETURN(request.arguments, parse_json_object(message.arguments_json()));
  CO_ASSIGN_OR_RETURN(const pb::StreamSpec stream, find_volume_stream(state, request.get_argument("volume")));
  CO_ASSIGN_OR_RETURN(const Json result, co_await run_host_operation(state, stream.host(), request));
  pb::RunHostOperation::Reply reply;
  reply.set_result_json(serialize_json(result));
  co_return reply;
}

}  // namespace tidemark
