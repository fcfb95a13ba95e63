#include "coordinator/archiving/retired_streams.h"

#include "archive/directory_passes.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

bool is_never_needed(const std::string& /*key*/) { return false; }

}  // namespace

Task<Status> confirm_archive_leadership(StoredGroup& group) {
  ControlMirror& mirror = group.appliance.mirror;
  const Transaction::Condition& guard = group.store.get_leadership_guard();
  if (co_await mirror.synchronize() && mirror.get_key_revision(guard.key) == guard.revision) co_return Status();
  co_return make_error(ErrorCode::kStaleEpoch, "the coordinator may have been replaced");
}

Task<bool> RetiredStreams::maintain_streams(std::set<StreamId> defined_ids,
                                            std::optional<archive::RetainedPoints> points) {
  std::set<StreamId> retired_ids = std::move(defined_ids);
  std::erase_if(retired_ids, [&](StreamId id) { return find_stream(*group_.store.get_spec(), id) != nullptr; });
  auto& reports = progress_.retired_streams;
  const auto is_unused = [&](const auto& entry) { return !retired_ids.contains(entry.first); };
  std::erase_if(open_streams_, is_unused);
  std::erase_if(reports, is_unused);
  for (const StreamId stream_id : retired_ids) reports.try_emplace(stream_id);
  bool has_more_work = false;
  for (const StreamId stream_id : retired_ids) {
    const Result<bool> result = co_await maintain_stream(stream_id, points);
    has_more_work |= result.value_or(false);
    if (has_error_code(result, ErrorCode::kStaleEpoch)) {
      open_streams_.erase(stream_id);
    } else {
      reports[stream_id].set_problem(result ? "" : result.error().message);
    }
  }
  co_return has_more_work;
}

Task<Result<bool>> RetiredStreams::maintain_stream(StreamId stream_id, std::optional<archive::RetainedPoints> points) {
  const pb::GroupSettings settings = group_.store.get_spec()->settings();
  if (!open_streams_.contains(stream_id)) {
    CO_RETURN_IF_ERROR(co_await confirm_archive_leadership(group_));
    const std::string directory = archive::get_stream_directory(directory_id_, stream_id);
    const WallTime lock_end_time = archive::get_object_lock(settings, group_.runtime.get_wall_time()).end_time;
    CO_ASSIGN_OR_RETURN(auto writer,
                        co_await archive::StreamWriter::open_stream(archive_, directory, {}, lock_end_time));
    open_streams_.try_emplace(stream_id, archive_, std::move(writer));
    TIDEMARK_PROBE("archive_retired_stream_opened");
  }
  archive::StreamUpkeep& upkeep = open_streams_.at(stream_id).upkeep;
  CO_RETURN_IF_ERROR(co_await upkeep.extend_lock(settings));
  CO_RETURN_IF_ERROR(co_await upkeep.expire_objects(settings, std::move(points)));
  const Result<bool> has_more_work = co_await upkeep.get_scrubber().run_next_step(progress_.scrub_id);
  upkeep.fill_report(progress_.retired_streams[stream_id]);
  co_return has_more_work;
}

Task<Result<uint64_t>> RetiredStreams::delete_unused_streams(std::set<StreamId> defined_ids, WallTime lock_start_time) {
  CO_ASSIGN_OR_RETURN(const ObjectListing listing,
                      co_await list_all_objects(*archive_.store, archive::get_streams_directory(directory_id_)));
  CO_RETURN_IF_ERROR(co_await confirm_archive_leadership(group_));
  std::set<std::string> unused(listing.subdirectories.begin(), listing.subdirectories.end());
  const auto spec = group_.store.get_spec();
  for (const pb::StreamSpec& stream : spec->streams()) defined_ids.insert(stream.id());
  for (const StreamId stream_id : defined_ids) unused.erase(archive::get_stream_directory(directory_id_, stream_id));
  const std::set<std::string> previously_unused = std::exchange(unused_directories_, unused);
  uint64_t total_refused_bytes = 0;
  for (const std::string& directory : unused) {
    if (!previously_unused.contains(directory)) continue;
    for (const auto& subdirectory :
         {archive::get_manifest_directory(directory), archive::get_object_directory(directory)}) {
      CO_ASSIGN_OR_RETURN(
          const uint64_t refused_bytes,
          co_await archive::delete_unneeded_objects(*archive_.store, subdirectory, is_never_needed, lock_start_time));
      total_refused_bytes += refused_bytes;
    }
  }
  co_return total_refused_bytes;
}

}  // namespace tidemark::coordinator
