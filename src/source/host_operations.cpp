#include "source/host_operations.h"

#include "control/acceptance_salvage.pb.h"
#include "control/admin/command_log.h"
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
constexpr size_t kMaximumTrackedVerifyCount = 1000;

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

// Returns the result of each host that has not stopped cleanly.
Task<std::map<std::string, Result<Json>>> run_on_attached_hosts(SourceGroupState& state, AdminRequest request) {
  std::set<std::string> hosts = list_active_hosts(*state.get_spec());
  std::erase_if(hosts, [&state](const std::string& host) { return state.is_detached(host); });
  std::vector<Task<Result<Json>>> calls;
  calls.reserve(hosts.size());
  for (const std::string& host : hosts) calls.push_back(run_host_operation(state, host, request));
  std::map<std::string, Result<Json>> results;
  auto host = hosts.begin();
  for (Result<Json>& result : co_await wait_for_all(std::move(calls))) results.emplace(*host++, std::move(result));
  co_return results;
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

// Stores the volume of a `volume accept` in a salvage image. Returns the request that has completed that image.
Task<Result<pb::FinishAcceptanceSalvage>> save_refused_volume(SourceGroupState& state, pb::StreamSpec stream,
                                                              AdminRequest request) {
  pb::BeginAcceptanceSalvage begin;
  begin.set_group(state.leadership.group);
  begin.set_stream_id(stream.id());
  begin.set_volume(request.get_argument("volume"));
  if (const auto image_gsn = parse_gsn(request.get_argument("image_gsn")))
    *begin.mutable_image() = to_proto(*image_gsn);
  begin.set_salvage_id(state.context.runtime.generate_random());
  RpcCaller& route = state.context.router.get_coordinator_route(Site::kRecovery, begin.group());
  CO_ASSIGN_OR_RETURN(const auto image, co_await route.call(begin, kHoldTimeout));
  request.operation = "volume.save";
  request.arguments["salvage"] = image.salvage_id();
  request.arguments["base_gsn"] = format_gsn(from_proto(image.base()));
  const Result<Json> saved = co_await run_host_operation(state, stream.host(), request);
  pb::FinishAcceptanceSalvage finish;
  finish.set_group(begin.group());
  finish.set_salvage_id(image.salvage_id());
  if (saved && saved->value("saved_bytes", Json()).is_number_unsigned())
    finish.set_saved_bytes(saved->at("saved_bytes"));
  const auto finished = co_await route.call(finish, kHoldTimeout);
  CO_RETURN_IF_ERROR(saved);
  CO_RETURN_IF_ERROR(finished);
  co_return finish;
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

Task<Result<Json>> fail_on_cancellation(SourceGroupState& state, uint64_t operation_id) {
  while (!state.is_verify_cancelled[operation_id]) co_await state.verify_cancelled.wait();
  co_return make_error(ErrorCode::kFailedPrecondition, "the verification was cancelled");
}

Task<Result<Json>> cancel_verification(SourceGroupState& state, AdminRequest request) {
  for (auto& [operation_id, is_cancelled] : state.is_verify_cancelled) is_cancelled = true;
  state.verify_cancelled.notify_all();
  request.operation = "verify.cancel";
  Json result{{"cancelled_hosts", Json::array()}};
  for (const auto& [host, reply] : co_await run_on_attached_hosts(state, request)) {
    if (!reply) {
      result["warnings"].push_back(fmt::format("host={} may still be verifying: {}", host, reply.error().message));
    } else if (reply->value("was_running", Json()) == true) {
      result["cancelled_hosts"].push_back(host);
    }
  }
  co_return result;
}

Task<Result<Json>> run_verification(SourceGroupState& state, AdminRequest request) {
  if (!state.is_source_serving()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the group is failed over, so it has no production volumes to verify");
  }
  if (!state.get_ordering().exists()) co_return make_error(ErrorCode::kWrongNode, "the group is still being created");
  request.arguments[kOperationIdArgument] = std::to_string(request.operation_id);
  std::vector<Task<Result<Json>>> calls;
  const std::set<std::string> hosts = list_active_hosts(*state.get_spec());
  calls.reserve(hosts.size());
  for (const std::string& host : hosts) {
    calls.push_back(
        wait_for_first(fail_on_cancellation(state, request.operation_id), run_host_operation(state, host, request)));
  }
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
  if (!request.has_flag("repair")) {
    if (!mismatches.empty()) {
      result["warnings"].push_back(fmt::format(
          "nothing was changed. If production is correct, run `tidemark verify {0} --repair`; if it is damaged, run "
          "`tidemark rollback {0} --volume VOLUME --at latest`",
          state.leadership.group));
    }
    co_return result;
  }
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
      result["warnings"].push_back(fmt::format(
          "the copies of host={} may not be repaired; run `verify --repair` again: {}", host, repair.error().message));
    }
  }
  co_return result;
}

}  // namespace

Task<Result<Json>> verify_group(SourceGroupState& state, AdminRequest request) {
  if (request.has_flag("cancel")) {
    if (request.has_flag("repair")) co_return make_error(ErrorCode::kInvalidArgument, "--cancel excludes --repair");
    co_return co_await cancel_verification(state, std::move(request));
  }
  if (state.is_verify_cancelled.size() >= kMaximumTrackedVerifyCount) state.is_verify_cancelled.clear();
  Result<Json> result = co_await run_verification(state, request);
  // The request is repeated after a retryable error, even if its client has gone.
  if (result || !is_retryable(result.error())) state.is_verify_cancelled.erase(request.operation_id);
  co_return result;
}

Task<Result<Json>> discard_backlog(SourceGroupState& state, AdminRequest request) {
  CO_RETURN_IF_ERROR(co_await state.commit_command(request, {}));
  Json result{{"group", state.leadership.group}, {"hosts", Json::array()}};
  uint64_t total_bytes = 0;
  for (const auto& [host, reply] : co_await run_on_attached_hosts(state, request)) {
    if (!reply) {
      result["warnings"].push_back(fmt::format("host={} may keep its backlog: {}", host, reply.error().message));
    } else if (const Json bytes = reply->value("discarded_bytes", Json()); bytes.is_number_unsigned() && bytes != 0) {
      result["hosts"].push_back(host);
      total_bytes += bytes.get<uint64_t>();
    }
  }
  result["discarded_bytes"] = total_bytes;
  co_return result;
}

Task<Status> check_volume_is_refused(SourceGroupState& state, std::string volume) {
  CO_ASSIGN_OR_RETURN(const pb::StreamSpec stream, find_volume_stream(state, volume));
  if (co_await state.wait_until(kConnectionTimeout, [&] { return is_reported_as_refused(state, stream); }))
    co_return Status();
  CO_RETURN_IF_ERROR(state.find_connection(stream.host()));
  co_return make_error(ErrorCode::kFailedPrecondition, "volume={} is not refused, so there is nothing to accept",
                       volume);
}

Task<Result<Json>> accept_volume(SourceGroupState& state, AdminRequest request) {
  const std::string name = request.get_argument("volume");
  CO_ASSIGN_OR_RETURN(const pb::StreamSpec stream, find_volume_stream(state, name));
  Json hold_fields = Json::object();
  if (request.get_argument("keep") == "production") {
    CO_RETURN_IF_ERROR(co_await check_volume_is_refused(state, name));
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
  Result<Json> result = co_await run_host_operation(state, stream.host(), request);
  if (has_error_code(result, ErrorCode::kUnsavedContent)) {
    const auto salvage = co_await save_refused_volume(state, stream, request);
    if (!salvage) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "volume={} is not overwritten, because it could not be saved: {}; repeat the command, or "
                           "pass --discard-unreplicated to lose what only its disk holds",
                           name, salvage.error().message);
    }
    if (salvage->saved_bytes() != 0) hold_fields["salvages"].push_back(salvage->salvage_id());
    request.arguments["salvage"] = salvage->salvage_id();
    result = co_await run_host_operation(state, stream.host(), request);
  }
  if (result) result->update(hold_fields);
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
