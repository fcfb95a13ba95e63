#include "splitter/restore_round.h"

#include "base/log.h"
#include "base/run_all.h"
#include "splitter/saved_writes.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kRetryDelay = 500ms;

}  // namespace

RestoreRound::RestoreRound(HostContext& host, pb::Restore restore, uint32_t generation,
                           const std::vector<Stream*>& streams, CopyProgress& progress, std::function<void()> on_done)
    : host_(host),
      restore_(std::move(restore)),
      generation_(generation),
      progress_(progress),
      on_done_(std::move(on_done)),
      remaining_stream_count_(restore_.phase() == pb::Restore::PHASE_PREPARE ? 0 : streams.size()) {
  if (is_done()) return;
  for (Stream* stream : streams) tasks_.spawn(restore_stream(*stream));
}

Task<> RestoreRound::restore_stream(Stream& stream) {
  StreamWriter& writer = stream.get_writer();
  std::string logged_error;
  while (true) {
    Status status;
    if (restore_.kind() == pb::Restore::KIND_ROLLBACK) {
      status = co_await roll_back_stream(writer);
    } else {
      status = co_await fail_back_stream(writer);
    }
    if (status) break;
    TIDEMARK_PROBE("splitter_restore_step_repeated");
    if (std::exchange(logged_error, status.error().message) != status.error().message) {
      spdlog::warn("restore_step_failed stream={:x} error={}", stream.get_id(), logged_error);
    }
    co_await sleep_for(host_.runtime, kRetryDelay);
  }
  if (--remaining_stream_count_ == 0) on_done_();
}

// The revert record is committed only after the volumes are durable. So after a crash, the blocks that may still differ
// are those changed since the target, which the recovery site lists, and the marked regions.
Task<Status> RestoreRound::roll_back_stream(StreamWriter& writer) {
  while (!writer.is_recording()) co_await writer.get_progress_signal().wait();
  const uint64_t epoch = writer.get_committed_position().epoch;
  CO_RETURN_IF_ERROR(co_await writer.wait_for_commit());
  ScanSlots slots(ImageCopier::kVisitorCount);
  std::vector<Task<Status>> copies;
  for (StreamVolume* member : writer.list_volumes()) copies.push_back(roll_back_volume(*member, slots));
  CO_RETURN_IF_ERROR(co_await run_all(std::move(copies)));
  if (!writer.is_recording() || writer.get_committed_position().epoch != epoch) {
    co_return make_error(ErrorCode::kUnavailable, "epoch={} ended during the rollback", epoch);
  }
  // If the rollback is abandoned from here on, the revert may or may not be committed.
  for (StreamVolume* member : writer.list_volumes()) {
    writer.mark_unverified(*member, member->volume.get_store().get_intents().get_marked_extents(),
                           pb::GAP_REASON_ROLLBACK);
  }
  writer.add_revert_record(get_target(writer));
  CO_RETURN_IF_ERROR(co_await writer.wait_for_commit());
  writer.note_restored(pb::GAP_REASON_ROLLBACK);
  co_return Status();
}

Task<Status> RestoreRound::roll_back_volume(StreamVolume& member, ScanSlots& slots) {
  const Gsn target = get_target(member.writer);
  VolumeComparer comparer(host_, member, slots);
  ImageCopier copier(comparer, target, progress_);
  if (!member.is_clean()) {
    for (const Extent range : member.volume.get_store().get_intents().get_marked_extents().list_extents()) {
      CO_RETURN_IF_ERROR(co_await copier.copy_range(range));
    }
  }
  CO_RETURN_IF_ERROR(co_await copier.copy_changes(target, kMaximumGsn));
  co_return co_await member.volume.get_file().sync();
}

Task<Status> RestoreRound::fail_back_stream(StreamWriter& writer) {
  ScanSlots slots(ImageCopier::kVisitorCount);
  std::vector<Task<Status>> copies;
  for (StreamVolume* member : writer.list_volumes()) copies.push_back(fail_back_volume(*member, slots));
  CO_RETURN_IF_ERROR(co_await run_all(std::move(copies)));
  if (restore_.phase() == pb::Restore::PHASE_OVERWRITE) writer.note_restored(pb::GAP_REASON_FAILBACK);
  co_return Status();
}

// The first round compares the whole volume, so it also works on an old, empty or missing file. Later rounds copy what
// has changed at the recovery site since.
Task<Status> RestoreRound::fail_back_volume(StreamVolume& member, ScanSlots& slots) {
  LocalVolume& volume = member.volume;
  const Gsn target = get_target(member.writer);
  VolumeComparer comparer(host_, member, slots);
  CO_RETURN_IF_ERROR(co_await save_writes(comparer));

  pb::VolumeState::Failback failback = volume.get_state().failback();
  const bool is_first_round = failback.restore_id() != restore_.id() || volume.is_refused();
  ImageCopier copier(comparer, target, progress_);
  if (is_first_round) {
    volume.get_state().mutable_failback()->clear_restore_id();
    CO_RETURN_IF_ERROR(co_await volume.prepare_replacement());
    CO_RETURN_IF_ERROR(co_await copier.copy_volume());
  } else if (from_proto(failback.copied_gsn()) != target) {
    CO_RETURN_IF_ERROR(co_await copier.copy_changes(from_proto(failback.copied_gsn()), target));
  }
  CO_RETURN_IF_ERROR(co_await volume.get_file().sync());
  if (!member.is_member()) co_return Status();

  failback.set_restore_id(restore_.id());
  *failback.mutable_copied_gsn() = to_proto(target);
  *volume.get_state().mutable_failback() = std::move(failback);
  volume.accept_content();
  volume.end_refusal();
  if (restore_.phase() == pb::Restore::PHASE_OVERWRITE) {
    volume.get_state().set_generation(generation_);
    volume.get_store().get_intents().unmark_all();
  }
  co_return co_await volume.get_store().store();
}

Task<Status> RestoreRound::save_writes(VolumeComparer& comparer) {
  LocalVolume& volume = comparer.get_member().volume;
  if (volume.get_state().failback().has_saved_writes()) co_return Status();
  Result<std::string> path;
  if (volume.get_file().is_open()) {
    CO_ASSIGN_OR_RETURN(const bool has_data, co_await volume.get_file().has_data({0, volume.get_size()}));
    const std::string path_prefix =
        fmt::format("{}.unreplicated-{:016x}", volume.get_config().state_path, restore_.id());
    // Every record of the volume's own generation precedes this GSN, and the failover's revert follows it.
    const Gsn generation_end{get_generation_base(volume.get_state().generation() + 1), 0};
    const Gsn target = get_target(comparer.get_member().writer);
    if (has_data)
      path = co_await save_unreplicated_writes(host_, comparer, std::min(generation_end, target), path_prefix);
    if (has_error_code(path, ErrorCode::kTrimmed)) {
      path = co_await save_unreplicated_writes(host_, comparer, target, path_prefix);
    }
  }
  CO_RETURN_IF_ERROR(path);
  if (!path->empty()) spdlog::warn("unreplicated_writes_saved volume={} path={}", volume.get_name(), *path);
  volume.get_state().mutable_failback()->set_has_saved_writes(true);
  volume.get_state().mutable_failback()->set_saved_path(*path);
  co_return co_await volume.get_store().store();
}

}  // namespace tidemark::splitter
