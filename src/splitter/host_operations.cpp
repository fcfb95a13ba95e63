#include "splitter/host_operations.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/run_all.h"
#include "splitter/restore/volume_acceptance.h"
#include "splitter/resync/verifier.h"

namespace tidemark::splitter {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaximumListedMismatchCount = 1000;

Task<Result<std::string>> verify_streams(HostContext& host, std::vector<Stream*> streams) {
  for (const Stream* stream : streams) {
    const std::string blocker = stream->find_recording_error();
    if (!blocker.empty()) co_return make_error(ErrorCode::kFailedPrecondition, "{}", blocker);
  }
  std::vector<Task<Result<VerifyResult>>> tasks;
  tasks.reserve(streams.size());
  for (Stream* stream : streams) {
    tasks.push_back(run_in_scope(stream->get_tasks(), verify_stream(host, stream->get_writer())));
  }
  Json mismatches = Json::array();
  uint64_t compared_bytes = 0;
  for (const Result<VerifyResult>& result : co_await wait_for_all(std::move(tasks))) {
    CO_RETURN_IF_ERROR(result);
    compared_bytes += result->compared_bytes;
    for (const VerifyMismatch& mismatch : result->mismatches) {
      if (mismatches.size() == kMaximumListedMismatchCount) break;
      mismatches.push_back({{"volume", mismatch.volume},
                            {"offset", mismatch.extent.offset},
                            {"length", mismatch.extent.length},
                            {"appliance", mismatch.appliance}});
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
  std::optional<Gsn> image_gsn;
  if (arguments.contains("image_gsn")) {
    CO_ASSIGN_OR_RETURN(image_gsn, parse_gsn(get_argument(arguments, "image_gsn")));
  }
  CO_ASSIGN_OR_RETURN(
      Json result,
      co_await run_in_scope(stream->get_tasks(), accept_volume(host, *stream, member, keep == "recovery", image_gsn)));
  VolumeClients::CallerKeys callers;
  for (const Json& key : arguments.value("caller_processes", Json::array())) {
    if (key.is_string()) callers.Add(key.get<std::string>());
  }
  host.find_volume(name)->get_clients().forget_stale_callers(callers);
  result.update({{"volume", name}, {"keep", keep}});
  co_return result.dump();
}

}  // namespace

Task<Result<std::string>> run_host_operation(HostContext& host, std::vector<Stream*> streams,
                                             pb::RunHostOperation request) {
  if (request.operation() == "verify") co_return co_await verify_streams(host, std::move(streams));
  if (request.operation() == "verify.repair") {
    std::vector<Task<Status>> stores;
    for (Stream* stream : streams) {
      repair_mismatches(stream->get_writer());
      stores.push_back(store_states(stream->get_writer().list_volumes()));
    }
    CO_RETURN_IF_ERROR(co_await run_all(std::move(stores)));
    co_return Json::object().dump();
  }
  const Json arguments = Json::parse(request.arguments_json(), nullptr, false);
  if (request.operation() == "volume.grow") co_return co_await reserve_capacity(host, std::move(streams), arguments);
  if (request.operation() == "volume.accept") co_return co_await run_accept(host, std::move(streams), arguments);
  co_return make_error(ErrorCode::kInvalidArgument, "host={} does not know operation={}", host.config.name,
                       request.operation());
}

}  // namespace tidemark::splitter
