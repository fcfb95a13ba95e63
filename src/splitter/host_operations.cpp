#include "splitter/host_operations.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/run_all.h"
#include "nbd/export_request.h"
#include "splitter/client_listing.h"
#include "splitter/restore/volume_acceptance.h"
#include "splitter/resync/mismatches.h"

namespace tidemark::splitter {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaximumListedMismatchCount = 1000;

Task<Result<std::string>> verify_streams(std::vector<Stream*> streams, std::string operation_id, bool is_paced) {
  for (const Stream* stream : streams) {
    const std::string blocker = stream->find_recording_error();
    if (!blocker.empty()) co_return make_error(ErrorCode::kFailedPrecondition, "{}", blocker);
  }
  std::vector<Task<Result<Verifier::Outcome>>> tasks;
  tasks.reserve(streams.size());
  for (Stream* stream : streams) {
    tasks.push_back(run_in_scope(stream->get_tasks(), stream->get_verifier().verify_volumes(operation_id, is_paced)));
  }
  Json mismatches = Json::array();
  uint64_t compared_bytes = 0;
  for (const Result<Verifier::Outcome>& result : co_await wait_for_all(std::move(tasks))) {
    CO_RETURN_IF_ERROR(result);
    compared_bytes += result->compared_bytes;
    for (const auto& [key, extents] : result->mismatches) {
      const auto& [volume, appliance] = key;
      for (const Extent extent : extents.list_extents()) {
        if (mismatches.size() == kMaximumListedMismatchCount) break;
        mismatches.push_back(
            {{"volume", volume}, {"offset", extent.offset}, {"length", extent.length}, {"appliance", appliance}});
      }
    }
  }
  co_return Json{{"mismatches", std::move(mismatches)}, {"compared_bytes", compared_bytes}}.dump();
}

std::string get_argument(const Json& arguments, const char* name) {
  return arguments.contains(name) && arguments[name].is_string() ? arguments[name].get<std::string>() : "";
}

Result<Stream*> find_volume_stream(HostContext& host, const std::vector<Stream*>& streams, const std::string& name) {
  const LocalVolume* volume = host.find_volume(name);
  const auto stream = std::ranges::find_if(streams, [volume](Stream* candidate) {
    return volume != nullptr && volume->membership != nullptr &&
           &volume->membership->writer == &candidate->get_writer();
  });
  if (stream != streams.end()) return *stream;
  if (const auto error = host.open_errors.find(name); error != host.open_errors.end()) {
    return make_error(ErrorCode::kFailedPrecondition, "{}", error->second.message);
  }
  return make_error(ErrorCode::kNotFound, "host={} has no volume={} in this group", host.config.name, name);
}

// Extends a file, or checks the size of a block device. The volume keeps its size until the specification changes.
Task<Result<std::string>> reserve_capacity(HostContext& host, std::vector<Stream*> streams, Json arguments) {
  const std::string name = get_argument(arguments, "volume");
  CO_ASSIGN_OR_RETURN(const uint64_t size_bytes, parse_size(get_argument(arguments, "size")));
  CO_RETURN_IF_ERROR(find_volume_stream(host, streams, name));
  LocalVolume& volume = *host.find_volume(name);
  if (volume.is_refused()) co_return std::unexpected(volume.get_refusal());
  CO_RETURN_IF_ERROR(co_await volume.check_paths());
  CO_RETURN_IF_ERROR(co_await run_in_scope(volume.get_tasks(), volume.get_file().grow(size_bytes)));
  co_return Json::object().dump();
}

Task<Result<std::string>> run_accept(HostContext& host, std::vector<Stream*> streams, Json arguments) {
  const std::string name = get_argument(arguments, "volume");
  const std::string keep = get_argument(arguments, "keep");
  if (keep != "production" && keep != "recovery") {
    co_return make_error(ErrorCode::kInvalidArgument, R"(keep="{}" must be "production" or "recovery")", keep);
  }
  CO_ASSIGN_OR_RETURN(Stream* const stream, find_volume_stream(host, streams, name));
  StreamVolume& member = *host.find_volume(name)->membership;
  AcceptanceOptions options{.keeps_recovery = keep == "recovery",
                            .salvage_id = get_argument(arguments, "salvage"),
                            .discards_content = get_argument(arguments, "discard_unreplicated") == "true"};
  if (arguments.contains("image_gsn")) {
    CO_ASSIGN_OR_RETURN(options.image_gsn, parse_gsn(get_argument(arguments, "image_gsn")));
  }
  CO_ASSIGN_OR_RETURN(Json result,
                      co_await run_in_scope(stream->get_tasks(), accept_volume(host, *stream, member, options)));
  VolumeClients::CallerKeys callers;
  for (const Json& key : arguments.value("caller_processes", Json::array())) {
    if (key.is_string()) callers.Add(key.get<std::string>());
  }
  host.find_volume(name)->get_clients().forget_stale_callers(callers);
  if (get_argument(arguments, "forget_clients") == "true") host.find_volume(name)->get_clients().forget_lost_clients();
  if (const auto clients = list_unconfirmed_clients(host.config, *host.find_volume(name), /*is_restore_pending=*/false);
      !clients.empty()) {
    result["warnings"].push_back(
        fmt::format("volume={} is read-only for NBD clients without a generation, because a client ({}) may have "
                    "cached its earlier content; stop it and {}",
                    name, clients.front(), describe_client_removal(name)));
  }
  result.update({{"volume", name}, {"keep", keep}});
  co_return result.dump();
}

Task<Result<std::string>> run_save(HostContext& host, std::vector<Stream*> streams, Json arguments) {
  const std::string name = get_argument(arguments, "volume");
  CO_ASSIGN_OR_RETURN(Stream* const stream, find_volume_stream(host, streams, name));
  CO_ASSIGN_OR_RETURN(const Gsn base_gsn, parse_gsn(get_argument(arguments, "base_gsn")));
  CO_ASSIGN_OR_RETURN(
      const uint64_t saved_bytes,
      co_await run_in_scope(stream->get_tasks(), save_refused_volume(host, *stream, *host.find_volume(name)->membership,
                                                                     get_argument(arguments, "salvage"), base_gsn)));
  co_return Json{{"saved_bytes", saved_bytes}}.dump();
}

}  // namespace

Task<Result<std::string>> run_host_operation(HostContext& host, std::vector<Stream*> streams,
                                             pb::RunHostOperation request) {
  if (request.operation() == "verify.cancel") {
    bool was_running = false;
    for (Stream* stream : streams) was_running |= stream->get_verifier().cancel_passes();
    co_return Json{{"was_running", was_running}}.dump();
  }
  if (request.operation() == "verify.repair") {
    std::vector<Task<Status>> stores;
    for (Stream* stream : streams) {
      repair_mismatches(stream->get_writer());
      stores.push_back(store_states(stream->get_writer().list_volumes()));
    }
    CO_RETURN_IF_ERROR(co_await run_all(std::move(stores)));
    co_return Json::object().dump();
  }
  if (request.operation() == "group.discard_backlog") {
    uint64_t discarded_bytes = 0;
    for (Stream* stream : streams) {
      discarded_bytes += stream->get_spilled_bytes();
      stream->discard_spill({ErrorCode::kUnavailable, "an operator ran `group discard-backlog`"});
    }
    co_return Json{{"discarded_bytes", discarded_bytes}}.dump();
  }
  const Json arguments = Json::parse(request.arguments_json(), nullptr, false);
  if (request.operation() == "verify") {
    co_return co_await verify_streams(std::move(streams), get_argument(arguments, "operation_id"),
                                      get_argument(arguments, "unpaced") != "true");
  }
  if (request.operation() == "volume.grow") co_return co_await reserve_capacity(host, std::move(streams), arguments);
  if (request.operation() == "volume.save") co_return co_await run_save(host, std::move(streams), arguments);
  if (request.operation() == "volume.accept") co_return co_await run_accept(host, std::move(streams), arguments);
  co_return make_error(ErrorCode::kInvalidArgument, "host={} does not know operation={}", host.config.name,
                       request.operation());
}

}  // namespace tidemark::splitter
