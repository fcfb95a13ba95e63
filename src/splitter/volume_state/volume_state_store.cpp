#include "splitter/volume_state/volume_state_store.h"

#include "base/log.h"
#include "io/execution/worker_pool.h"
#include "protocol/gsn.h"
#include "protocol/repeated_field.h"

namespace tidemark::splitter {
namespace {

constexpr size_t kMaximumSpareCount = 12;
// They have stayed intact longest, so they are the least likely to be overwritten.
constexpr size_t kOldestSpareCount = 4;

// An executor for run_job.
struct ForegroundExecutor {
  void submit_job(Callback job, Callback on_complete) {
    runtime.submit_foreground_job(std::move(job), std::move(on_complete));
  }

  Runtime& runtime;
};

}  // namespace

VolumeStateStore::VolumeStateStore(Runtime& runtime, const std::string& path, std::shared_ptr<IntentPolicy> policy)
    : runtime_(runtime),
      file_(std::make_shared<StateFile>(runtime.get_file_system(), path, /*is_exclusive=*/true)),
      intents_(std::move(policy)),
      evidence_(1),
      commit_([this] { return write_state(); }),
      mark_commit_([this] { return append_marks(); }, StateFile::kMaximumAppendCount) {}

Task<Status> VolumeStateStore::load() {
  CO_ASSIGN_OR_RETURN(LoadedState loaded, co_await run_job(runtime_, [file = file_] { return file->load(); }));
  state_ = loaded.state.value_or(pb::VolumeState());
  handle_ = file_->get_file();
  has_loaded_invalid_slot_ = loaded.has_invalid_slot;
  may_claim_synced_writes_ = state_.syncs_every_write();
  if (loaded.has_invalid_slot) state_.clear_syncs_every_write();  // The damaged slot may have withdrawn it.
  intents_.load(state_, loaded.sectors);
  // This also finds a sector with its previous content, and a lost one of a file without formatted_log_bytes.
  const uint64_t expected_bytes = state_.clean_stop().digested_bytes();
  const bool lacks_marks = intents_.get_marked_extents().get_total_bytes() < expected_bytes;
  if (loaded.has_invalid_slot || loaded.has_invalid_sector || lacks_marks) {
    TIDEMARK_PROBE("splitter_state_slot_invalid");
    spdlog::warn("state_slot_invalid volume={}", state_.volume_name());
    state_.clear_marked_regions();
    intents_.load(state_, std::move(loaded.sectors));
  }
  add_content_evidence();
  co_return Status();
}

Task<> VolumeStateStore::close() {
  std::shared_ptr<StateFile> file = std::exchange(file_, nullptr);
  std::ignore = co_await commit_.wait_for_started_round();
  co_await wait_for_appends();
  intents_.unmark_all();  // They would count against the host's budget for good.
  co_await run_job(runtime_, [file = std::move(file), handle = std::exchange(handle_, nullptr)]() mutable {
    const WorkerPool::BlockingRegion region;
    file.reset();
    handle.reset();
    return true;
  });
}

void VolumeStateStore::reset(pb::VolumeState state) {
  if (state_.has_clients()) *state.mutable_clients() = state_.clients();
  state.set_syncs_every_write(state_.syncs_every_write());
  state.set_deferred_log_id(state_.deferred_log_id());
  // The write log then shows to which disk the deferred writes belong.
  if (state.deferred_log_id() != 0) state.set_write_log_id(state_.write_log_id());
  state_ = std::move(state);
  spare_fingerprints_.clear();
  intents_.reset(state_);
  add_content_evidence();
}

void VolumeStateStore::set_group_record(pb::GroupRecord record) {
  if (record.mode() == pb::MODE_ASYNC && state_.group().mode() != pb::MODE_ASYNC) {
    ContentEvidence next = evidence_.back();
    ++next.version;
    for (ContentEvidence& evidence : evidence_) evidence.has_outdated_mode = true;
    evidence_.push_back(std::move(next));
  }
  *state_.mutable_group() = std::move(record);
}

void VolumeStateStore::finish_checkpoint_sync() {
  intents_.finish_checkpoint_sync();
  throttle_end_time_ = MonotonicTime::min();
  throttle_ended_.notify_all();
}

bool VolumeStateStore::ContentEvidence::is_invalidated_by(Extent extent, bool is_zeros) const {
  if (has_outdated_mode || (is_zeros && has_durable_data)) return true;
  const auto overwritten_count =
      std::ranges::count_if(intact_fingerprints, [extent](Extent block) { return block.overlaps(extent); });
  return overwritten_count != 0 && (must_match_all || overwritten_count == std::ssize(intact_fingerprints));
}

WriteReadiness VolumeStateStore::prepare_write(Extent extent, bool is_zeros) {
  if (!state_.has_group()) {
    // The file has the evidence of the previous membership until the unprotected state is stored.
    return check_stored_evidence(extent, is_zeros) ? WriteReadiness::kReady : WriteReadiness::kBlocked;
  }
  WriteReadiness readiness = WriteReadiness::kReady;
  if (!intents_.mark_write(extent)) {
    const Duration delay = intents_.take_delay();
    readiness = WriteReadiness::kBlocked;
    if (delay != 0us) throttle_end_time_ = std::max(throttle_end_time_, runtime_.get_monotonic_time()) + delay;
  } else if (intents_.has_unsaved_chunks()) {
    mark_commit_.request_round();
  }
  std::erase_if(spare_fingerprints_, [extent](const auto& spare) { return spare.first.overlaps(extent); });
  if (evidence_.back().is_invalidated_by(extent, is_zeros)) invalidate_fingerprints(extent, is_zeros);
  return check_stored_evidence(extent, is_zeros) ? readiness : WriteReadiness::kBlocked;
}

bool VolumeStateStore::check_stored_evidence(Extent extent, bool is_zeros) {
  bool stays_valid = true;
  for (ContentEvidence& evidence : evidence_) {
    if (evidence.is_invalidated_by(extent, is_zeros)) {
      stays_valid = false;
    } else {
      std::erase_if(evidence.intact_fingerprints, [extent](Extent block) { return block.overlaps(extent); });
    }
  }
  return stays_valid;
}

Task<Status> VolumeStateStore::wait_for_readiness() {
  const MonotonicTime end_time = throttle_end_time_;
  const bool is_evidence_stored = evidence_.size() == 1;
  CO_RETURN_IF_ERROR(co_await (is_evidence_stored ? persist_marks() : persist_state()));
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (std::min(end_time, throttle_end_time_) > now) co_await wait_for_signal(runtime_, throttle_ended_, end_time - now);
  co_return Status();
}

Task<Status> VolumeStateStore::persist_marks() {
  if (intents_.has_unsaved_marks()) co_await sleep_for(runtime_, 0us);  // Collects the marks of this turn.
  if (intents_.has_unsaved_marks()) co_return co_await mark_commit_.run_round();
  if (intents_.is_appending_marks()) co_return co_await mark_commit_.wait_for_started_round();
  if (intents_.is_saving_marks()) co_return co_await commit_.wait_for_started_round();
  co_return Status();
}

Task<Status> VolumeStateStore::append_marks() {
  if (!intents_.has_unsaved_marks() && !intents_.has_unsaved_chunks()) co_return Status();
  if (!file_ || is_memory_only_ || appendable_sector_count_ == 0 ||
      !intents_.can_append_marks(appendable_sector_count_)) {
    co_return co_await persist_state();
  }
  if (intents_.is_appending_marks()) TIDEMARK_PROBE("splitter_mark_appends_overlap");
  const WriteIntents::PendingAppend append = intents_.begin_append();
  ForegroundExecutor executor{runtime_};
  const Status status = co_await run_job(executor, [file = file_, sectors = append.sectors] {
    const WorkerPool::BlockingRegion region;
    return file->append_sectors(sectors);
  });
  if (!status) intents_.fold_extent_log();
  intents_.finish_append(append);
  append_finished_.notify_all();
  co_return status ? status : co_await persist_state();
}

Task<> VolumeStateStore::wait_for_appends() {
  while (intents_.is_appending_marks()) co_await append_finished_.wait();
}

void VolumeStateStore::invalidate_fingerprints(Extent extent, bool is_zeros) {
  TIDEMARK_PROBE("splitter_write_waits_for_fingerprint_removal");
  auto& fingerprints = *state_.mutable_fingerprints();
  erase_elements(fingerprints, [&](const pb::VolumeState::Fingerprint& fingerprint) {
    const Extent block = from_proto(fingerprint.extent());
    return block.overlaps(extent) || fingerprint.hash().empty() ||
           std::ranges::count(evidence_.back().intact_fingerprints, block) == 0;
  });
  state_.clear_must_match_every_fingerprint();
  if (fingerprints.empty() && has_spare_fingerprints()) {
    fingerprints.Add(std::move(spare_fingerprints_.back().second));
    spare_fingerprints_.pop_back();
  }
  if (fingerprints.empty()) state_.set_has_outdated_fingerprints(true);
  if (is_zeros) state_.clear_has_durable_data();
  add_content_evidence();
}

void VolumeStateStore::set_fingerprints(const std::vector<pb::VolumeState::Fingerprint>& fingerprints,
                                        bool must_match_all) {
  const bool has_data =
      std::ranges::any_of(fingerprints, [](const auto& fingerprint) { return !fingerprint.hash().empty(); });
  // A blank disk matches blocks of zeros, so they do not replace the intact fingerprints of data.
  erase_elements(*state_.mutable_fingerprints(), [&](const pb::VolumeState::Fingerprint& previous) {
    const bool is_intact = std::ranges::count(evidence_.back().intact_fingerprints, from_proto(previous.extent())) != 0;
    if (is_intact && has_data) add_spare_fingerprint(previous);
    return has_data || previous.hash().empty() || !is_intact;
  });
  state_.mutable_fingerprints()->Add(fingerprints.begin(), fingerprints.end());
  state_.set_must_match_every_fingerprint(must_match_all);
  if (has_data) state_.set_has_durable_data(true);
  add_content_evidence();
}

void VolumeStateStore::add_spare_fingerprint(pb::VolumeState::Fingerprint fingerprint) {
  if (fingerprint.hash().empty()) return;
  if (spare_fingerprints_.size() == kMaximumSpareCount) {
    spare_fingerprints_.erase(spare_fingerprints_.begin() + kOldestSpareCount);
  }
  const Extent block = from_proto(fingerprint.extent());
  spare_fingerprints_.emplace_back(block, std::move(fingerprint));
}

void VolumeStateStore::discard_content_evidence() {
  spare_fingerprints_.clear();
  state_.clear_missing_write();
  state_.clear_clean_stop();
  state_.clear_fingerprints();
  state_.clear_has_durable_data();
  state_.set_has_outdated_fingerprints(true);
  add_content_evidence();
}

void VolumeStateStore::add_content_evidence() {
  ContentEvidence evidence{.version = evidence_.back().version + 1,
                           .must_match_all = state_.must_match_every_fingerprint(),
                           .has_durable_data = state_.has_durable_data()};
  for (const auto& fingerprint : state_.fingerprints()) {
    evidence.intact_fingerprints.push_back(from_proto(fingerprint.extent()));
  }
  evidence_.push_back(std::move(evidence));
}

Task<Status> VolumeStateStore::write_state() {
  appendable_sector_count_ = 0;
  co_await wait_for_appends();
  if (!file_) co_return make_error(ErrorCode::kUnavailable, "volume={} was opened again", state_.volume_name());
  const std::vector<IndexedSector> sectors = intents_.save(state_);
  const uint64_t version = evidence_.back().version;
  if (is_memory_only_) {
    // The sectors would never be written.
    if (!sectors.empty()) intents_.fold_extent_log();
    intents_.cancel_save();
    co_return Status();
  }
  is_storing_ = true;
  const bool claims_synced_writes = state_.syncs_every_write();
  may_claim_synced_writes_ |= claims_synced_writes;
  Status status;
  std::tie(status, handle_) = co_await run_job(runtime_, [file = file_, state = state_, sectors] {
    const WorkerPool::BlockingRegion region;
    Status stored = file->store(state, sectors);
    return std::pair(std::move(stored), file->get_file());
  });
  is_storing_ = false;
  if (!status) intents_.cancel_save();
  if (!status && !sectors.empty()) {
    intents_.fold_extent_log();
    co_return co_await write_state();
  }
  CO_RETURN_IF_ERROR(status);
  may_claim_synced_writes_ = claims_synced_writes;
  intents_.confirm_save();
  if (file_) appendable_sector_count_ = file_->get_appendable_sector_count();
  std::erase_if(evidence_, [version](const ContentEvidence& evidence) { return evidence.version < version; });
  co_return Status();
}

}  // namespace tidemark::splitter
