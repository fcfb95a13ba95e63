#include "splitter/restore/restore_round.h"

#include "base/log.h"
#include "base/run_all.h"
#include "protocol/group_spec.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kRestoreRoundRetryDelay = 500ms;
// A storage error that every attempt has returned for this long is permanent.
constexpr Duration kStorageErrorTimeout = 10s;
constexpr Duration kPairedImageTimeout = 8s;
// A backlog that ends within this time is cheaper to send than a new epoch.
constexpr Duration kBacklogCommitTimeout = 2s;

bool is_storage_error(const Error& error) {
  using enum ErrorCode;
  return error.code == kIoError || error.code == kNoSpace || error.code == kCorruption || error.code == kLostData;
}

Status check_epoch_is_open(const StreamWriter& writer, uint64_t epoch) {
  if (writer.is_recording() && writer.get_committed_position().epoch == epoch) return {};
  return make_error(ErrorCode::kUnavailable, "epoch={} ended during the rollback", epoch);
}

// The undo bookmark is fixed before a rollback overwrites, so a remaining backlog has only writes that the operator has
// discarded. A new epoch drops it, and marks its blocks dirty.
Task<> discard_remaining_backlog(Runtime& runtime, Stream& stream) {
  StreamWriter& writer = stream.get_writer();
  const auto has_backlog = [&] { return writer.get_buffered_bytes() != 0 || stream.get_spilled_bytes() != 0; };
  const bool has_ended =
      co_await wait_until(runtime, writer.get_progress_signal(), kBacklogCommitTimeout, [&] { return !has_backlog(); });
  if (has_ended) co_return;
  TIDEMARK_PROBE("splitter_rollback_backlog_discarded");
  spdlog::info("rollback_backlog_discarded stream={:x} buffered_bytes={}", stream.get_id(),
               writer.get_buffered_bytes());
  stream.replace_epoch();
}

// Fails unless the image at `gsn` is readable. If the journal has trimmed it, `remote` reads it from the archive.
Task<Status> locate_paired_image(RemoteVolume& remote, Gsn gsn) {
  auto listing = co_await remote.list_changes(gsn, {}, {0, kBlockBytes});
  if (has_error_code(listing, ErrorCode::kTrimmed)) {
    remote.set_archived_gsn(gsn);
    listing = co_await remote.list_changes(gsn, {}, {0, kBlockBytes});
  }
  CO_RETURN_IF_ERROR(listing);
  co_return Status();
}

}  // namespace

std::string find_storage_refusal(const LocalVolume& volume, const pb::Restore& restore) {
  if (std::string problem = volume.describe_storage_problem(); !problem.empty()) return problem;
  // As a standby, the volume would lose those writes.
  if (!restore.is_switchover() || !volume.get_state().has_foreign_writer()) return "";
  return fmt::format("another program may have written volume={}; run `tidemark verify {} --repair` to replicate that",
                     volume.get_name(), volume.get_state().group().name());
}

RestoreRound::RestoreRound(HostContext& host, const pb::GroupSpec& spec, const std::vector<Stream*>& streams,
                           CopyProgress& progress, FailbackStates& failback_states,
                           std::function<void()> on_report_change)
    : host_(host),
      restore_(spec.restore()),
      generation_(spec.generation()),
      is_before_downtime_(spec.serving_site() == pb::SERVING_SITE_RECOVERY || spec.pairing().is_standby()),
      progress_(progress),
      failback_states_(failback_states),
      on_report_change_(std::move(on_report_change)) {
  if (restore_.kind() == pb::Restore::KIND_ROLLBACK && restore_.phase() == pb::Restore::PHASE_PREPARE &&
      restore_.paired_volumes().empty() && !restore_.is_switchover())
    return;
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      volume_sizes_[volume.id()] = get_volume_size(volume).value_or(0);
      if (is_active(volume) && !is_volume_restored(restore_.volume_ids(), volume.id())) restores_every_volume_ = false;
    }
  }
  remaining_stream_count_ = stream_count_ = streams.size();
  for (Stream* stream : streams) tasks_.spawn(restore_stream(*stream));
}

void RestoreRound::add_to_report(pb::HostReport::RestoreProgress& report) const {
  if (!refusal_.empty()) report.set_refusal(refusal_);
  report.set_failure(failure_);
  if (!problems_.empty()) report.set_problem(problems_.begin()->second);
  report.set_has_unsaved_content(has_unsaved_content_);
  for (const auto& [volume_id, state] : failback_states_) {
    if (state.salvage_id == restore_.salvage_id()) report.set_saved_bytes(report.saved_bytes() + state.saved_bytes);
  }
}

Task<> RestoreRound::restore_stream(Stream& stream) {
  StreamWriter& writer = stream.get_writer();
  std::optional<MonotonicTime> failure_deadline;
  while (true) {
    Status status;
    if (restore_.kind() == pb::Restore::KIND_FAILBACK) {
      status = co_await fail_back_stream(writer);
    } else if (restore_.is_switchover()) {
      status = co_await check_storage(writer);
    } else if (restore_.phase() == pb::Restore::PHASE_PREPARE) {
      status = co_await check_paired_images(writer);
    } else {
      status = co_await roll_back_stream(stream);
    }
    if (status) break;
    const std::string& message = status.error().message;
    if (std::exchange(problems_[stream.get_id()], message) != message) {
      spdlog::warn("restore_step_failed stream={:x} error={}", stream.get_id(), message);
      on_report_change_();
    }
    const MonotonicTime now = host_.runtime.get_monotonic_time();
    // This direction's coordinator does not notice the loss of the other one's point.
    const bool is_image_lost = !restore_.paired_volumes().empty() && status.error().code == ErrorCode::kTrimmed;
    if (!is_storage_error(status.error()) && !is_image_lost) {
      failure_deadline.reset();
    } else if (!failure_deadline) {
      failure_deadline = now + kStorageErrorTimeout;
    } else if (now >= *failure_deadline) {
      failure_ = message;
      on_report_change_();
    }
    if (!refusal_.empty() || !failure_.empty() || has_unsaved_content_) co_return;
    TIDEMARK_PROBE("splitter_restore_step_repeated");
    co_await sleep_for(host_.runtime, kRestoreRoundRetryDelay);
  }
  problems_.erase(stream.get_id());
  if (--remaining_stream_count_ != 0) co_return;
  spdlog::info("restore_round_finished round={} phase={}", restore_.round(), pb::Restore::Phase_Name(restore_.phase()));
  on_report_change_();
}

const pb::PairedVolume* RestoreRound::find_paired_image(const StreamVolume& member) const {
  const auto image = std::ranges::find(restore_.paired_volumes(), member.volume.get_name(), &pb::PairedVolume::name);
  return image == restore_.paired_volumes().end() ? nullptr : &*image;
}

// The periodic inspection may have preceded another program's last write.
Task<Status> RestoreRound::check_storage(StreamWriter& writer) {
  for (StreamVolume* member : std::vector(writer.list_volumes())) {
    co_await member->volume.inspect_storage();
    std::string refusal = find_storage_refusal(member->volume, restore_);
    if (refusal.empty()) continue;
    refusal_ = std::move(refusal);
    co_return make_error(ErrorCode::kFailedPrecondition, "{}", refusal_);
  }
  co_return Status();
}

Task<Status> RestoreRound::check_paired_images(StreamWriter& writer) {
  for (const StreamVolume* member : std::vector(writer.list_volumes())) {
    const pb::PairedVolume* image = find_paired_image(*member);
    if (image == nullptr) continue;
    RemoteVolume remote(host_, *image);
    const Status status = co_await run_with_timeout(host_.runtime, kPairedImageTimeout,
                                                    locate_paired_image(remote, from_proto(image->gsn())));
    if (status) continue;
    refusal_ = fmt::format("volume={} cannot be read from the other direction's journal: {}", image->name(),
                           status.error().message);
    co_return status;
  }
  co_return Status();
}

// The revert record is committed only after the volumes are durable. So after a crash, the blocks that may still differ
// are those changed since the target, which the recovery site lists, and the marked regions.
Task<Status> RestoreRound::roll_back_stream(Stream& stream) {
  StreamWriter& writer = stream.get_writer();
  while (!writer.is_recording()) co_await writer.get_progress_signal().wait();
  // A new epoch applies to all of the host's streams, so it would cost the other volumes of a partial rollback points.
  if (restores_every_volume_) co_await discard_remaining_backlog(host_.runtime, stream);
  while (!writer.has_open_epoch()) co_await writer.get_progress_signal().wait();
  const uint64_t epoch = writer.get_committed_position().epoch;
  CO_ASSIGN_OR_RETURN(const bool has_backlog, co_await wait_for_backlog(writer));
  ScanSlots slots(ImageCopier::kVisitorCount);
  std::vector<Task<Status>> copies;
  for (StreamVolume* member : writer.list_volumes()) {
    if (is_volume_restored(restore_.volume_ids(), member->id))
      copies.push_back(roll_back_volume(*member, slots, has_backlog));
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(copies)));
  // No stream's image changes before all of the host's volumes have been copied.
  co_await wait_for_other_streams(writer.get_stream_id());
  // A revert record applies to every volume of the stream. The blocks of only some are resynced instead, which in
  // synchronous mode must precede their next write.
  if (restore_.volume_ids().empty()) {
    CO_RETURN_IF_ERROR(co_await commit_revert(writer, epoch));
  } else if (!writer.get_acknowledgements()->is_asynchronous()) {
    CO_RETURN_IF_ERROR(co_await stream.resync_restored_blocks());
    CO_RETURN_IF_ERROR(check_epoch_is_open(writer, epoch));
  }
  std::vector<Task<Status>> stores;
  for (StreamVolume* member : writer.list_volumes()) {
    if (is_volume_restored(restore_.volume_ids(), member->id))
      stores.push_back(member->volume.finish_rollback(restore_.id(), writer.get_committed_gsn()));
  }
  co_return co_await run_all(std::move(stores));
}

// The backlog of a host that keeps other volumes is sent after the rollback, and the restored blocks follow it.
Task<Result<bool>> RestoreRound::wait_for_backlog(StreamWriter& writer) {
  const bool may_keep_backlog = !restores_every_volume_ && writer.get_acknowledgements()->is_asynchronous();
  Task<Status> commit = writer.wait_for_commit();
  if (may_keep_backlog) commit = run_with_timeout(host_.runtime, kBacklogCommitTimeout, std::move(commit));
  const Status status = co_await std::move(commit);
  if (status) co_return false;
  if (status.error().code != ErrorCode::kTimeout) co_return std::unexpected(status.error());
  spdlog::info("rollback_backlog_kept stream={:x} buffered_bytes={}", writer.get_stream_id(),
               writer.get_buffered_bytes());
  co_return true;
}

Task<> RestoreRound::wait_for_other_streams(StreamId stream_id) {
  copied_stream_ids_.insert(stream_id);
  stream_copied_.notify_all();
  while (copied_stream_ids_.size() < stream_count_) co_await stream_copied_.wait();
}

Task<Status> RestoreRound::commit_revert(StreamWriter& writer, uint64_t epoch) {
  CO_RETURN_IF_ERROR(check_epoch_is_open(writer, epoch));
  // The overwritten blocks stay dirty until the commit, so an abandoned rollback needs no other marks.
  writer.add_revert_record(get_target(writer));
  CO_RETURN_IF_ERROR(co_await writer.wait_for_commit());
  writer.note_restored(pb::GAP_REASON_ROLLBACK);
  co_return Status();
}

Task<Status> RestoreRound::roll_back_volume(StreamVolume& member, ScanSlots& slots, bool has_backlog) {
  if (const pb::PairedVolume* source = find_paired_image(member)) {
    // No journal lists the changes between the two directions' images.
    const Gsn gsn = from_proto(source->gsn());
    VolumeComparer comparer(host_, member, slots, *source);
    CO_RETURN_IF_ERROR(co_await locate_paired_image(comparer.get_remote(), gsn));
    ImageCopier copier(comparer, gsn, progress_);
    CO_RETURN_IF_ERROR(co_await copier.copy_volume());
  } else {
    CO_RETURN_IF_ERROR(co_await copy_changes_since_target(member, slots, has_backlog));
  }
  member.mismatched = {};
  co_return co_await member.volume.get_file().sync();
}

Task<Status> RestoreRound::copy_changes_since_target(StreamVolume& member, ScanSlots& slots, bool has_backlog) {
  // The periodic inspection may have preceded another program's last write.
  co_await member.volume.inspect_storage();
  const Gsn target = get_target(member.writer);
  VolumeComparer comparer(host_, member, slots);
  if (restore_.cut().is_archived()) comparer.get_remote().set_archived_gsn(target, restore_.cut().archived_point());
  ImageCopier copier(comparer, target, progress_);
  ExtentSet marked;
  if (has_backlog || !member.is_clean()) marked = member.volume.get_store().get_intents().get_marked_extents();
  // No record or mark names the blocks that another program has written.
  if (member.volume.get_state().has_foreign_writer()) marked = ExtentSet({0, member.volume.get_size()});
  co_return co_await copier.copy_changes(std::move(marked), target, kMaximumGsn);
}

Task<Status> RestoreRound::fail_back_stream(StreamWriter& writer) {
  ScanSlots slots(ImageCopier::kVisitorCount);
  slots.is_paced = is_before_downtime_;
  std::vector<Task<Status>> copies;
  for (StreamVolume* member : writer.list_volumes()) copies.push_back(fail_back_volume(*member, slots));
  CO_RETURN_IF_ERROR(co_await run_all(std::move(copies)));
  if (restore_.phase() == pb::Restore::PHASE_OVERWRITE) writer.note_restored(pb::GAP_REASON_FAILBACK);
  co_return Status();
}

Task<Status> RestoreRound::fail_back_volume(StreamVolume& member, ScanSlots& slots) {
  Status status = co_await check_volume_capacity(member.volume, volume_sizes_[member.id]);
  if (has_error_code(status, ErrorCode::kFailedPrecondition)) refusal_ = status.error().message;
  if (!status || restore_.phase() == pb::Restore::PHASE_PREPARE) co_return status;

  VolumeFailback failback(host_, restore_, member, slots, failback_states_[member.id], progress_);
  status = co_await failback.run_round(generation_);
  if (has_error_code(status, ErrorCode::kUnsavedContent)) has_unsaved_content_ = true;
  if (has_error_code(status, ErrorCode::kLostData)) refusal_ = status.error().message;
  if (has_error_code(status, ErrorCode::kNoSpace) && restore_.phase() == pb::Restore::PHASE_SAVE) {
    refusal_ = fmt::format("volume={} cannot be saved: {}", member.volume.get_name(), status.error().message);
  }
  co_return status;
}

}  // namespace tidemark::splitter
