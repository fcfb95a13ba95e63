#include "splitter/host_operations.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "splitter/image_copier.h"
#include "splitter/verifier.h"

namespace tidemark::splitter {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaximumListedMismatchCount = 1000;

Task<Result<std::string>> verify_streams(HostContext& host, std::vector<Stream*> streams) {
  for (const Stream* stream : streams) {
    const std::string blocker = stream->find_blocker();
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

// Returns the number of bytes that were transferred. The stream records nothing while one of its volumes is refused, so
// its newest image does not change during the copy.
Task<Result<uint64_t>> accept_volume(HostContext& host, Stream& stream, StreamVolume& member, bool keeps_recovery) {
  LocalVolume& volume = member.volume;
  volume.is_being_accepted = true;
  const ScopeExit finish([&volume] { volume.is_being_accepted = false; });
  if (!keeps_recovery) CO_RETURN_IF_ERROR(co_await volume.get_file().open(OpenMode::kExisting));
  member.writer.mark_unverified(member, ExtentSet({0, volume.get_size()}), pb::GAP_REASON_HOST_RESTART);
  CO_RETURN_IF_ERROR(co_await volume.prepare_replacement());
  CopyProgress progress;
  if (keeps_recovery) {
    ScanSlots slots(ImageCopier::kVisitorCount);
    VolumeComparer comparer(host, member, slots);
    ImageCopier copier(comparer, kMaximumGsn, progress);
    CO_RETURN_IF_ERROR(co_await copier.copy_volume());
    CO_RETURN_IF_ERROR(co_await volume.get_file().sync());
    // The whole volume is still unverified, so nothing is lost, and the copied blocks are not sent back.
    member.dirty.clear();
  }
  ++volume.export_generation;
  volume.accept_content();
  // A write that was acknowledged earlier would be in a volume that the next start refuses again.
  CO_RETURN_IF_ERROR(co_await volume.get_store().store());
  volume.end_refusal();
  spdlog::info("volume_accepted volume={} keep={}", volume.get_name(), keeps_recovery ? "recovery" : "production");
  stream.retry_blocked_epoch();
  co_return progress.transferred_bytes;
}

Status check_acceptable(const Stream& stream, const LocalVolume& volume) {
  const auto refuse = [&volume](std::string_view cause) {
    return make_error(ErrorCode::kFailedPrecondition, "volume={} {}", volume.get_name(), cause);
  };
  if (!volume.is_refused()) return refuse("is not refused, so there is nothing to accept");
  if (volume.is_being_accepted) return refuse("is already being accepted");
  if (volume.get_state().group().is_fenced()) return refuse("belongs to a failed-over group; failback overwrites it");
  if (!stream.is_blocked()) return refuse("has not reached the recovery site yet; try again when the link is up");
  return {};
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
  return make_error(ErrorCode::kNotFound, "host={} has no volume={} in this group", host.config.name, name);
}

// Extends a file, or checks the size of a block device. The volume keeps its size until the specification changes.
Task<Result<std::string>> reserve_capacity(HostContext& host, std::vector<Stream*> streams, Json arguments) {
  const std::string name = get_argument(arguments, "volume");
  CO_ASSIGN_OR_RETURN(const uint64_t size_bytes, parse_size(get_argument(arguments, "size")));
  CO_RETURN_IF_ERROR(find_volume_stream(host, streams, name));
  LocalVolume& volume = *host.find_volume(name);
  if (volume.is_refused()) co_return std::unexpected(volume.get_refusal());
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
  const LocalVolume* volume = host.find_volume(name);
  CO_RETURN_IF_ERROR(check_acceptable(*stream, *volume));
  CO_ASSIGN_OR_RETURN(const uint64_t transferred_bytes,
                      co_await run_in_scope(stream->get_tasks(),
                                            accept_volume(host, *stream, *volume->membership, keep == "recovery")));
  co_return Json{{"volume", name}, {"keep", keep}, {"bytes_transferred", transferred_bytes}}.dump();
}

}  // namespace

Task<Result<std::string>> run_host_operation(HostContext& host, std::vector<Stream*> streams,
                                             pb::RunHostOperation request) {
  if (request.operation() == "verify") co_return co_await verify_streams(host, std::move(streams));
  if (request.operation() == "verify.repair") {
    for (Stream* stream : streams) repair_mismatches(stream->get_writer());
    co_return Json::object().dump();
  }
  const Json arguments = Json::parse(request.arguments_json(), nullptr, false);
  if (request.operation() == "volume.grow") co_return co_await reserve_capacity(host, std::move(streams), arguments);
  if (request.operation() == "volume.accept") co_return co_await run_accept(host, std::move(streams), arguments);
  co_return make_error(ErrorCode::kInvalidArgument, "host={} does not know operation={}", host.config.name,
                       request.operation());
}

}  // namespace tidemark::splitter
