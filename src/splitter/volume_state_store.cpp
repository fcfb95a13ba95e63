#include "splitter/volume_state_store.h"

#include "base/log.h"
#include "protocol/gsn.h"

namespace tidemark::splitter {

VolumeStateStore::VolumeStateStore(Runtime& runtime, const std::string& path)
    : runtime_(runtime),
      file_(std::make_shared<StateFile>(runtime.get_file_system(), path)),
      evidence_(1),
      commit_([this] { return write_state(); }) {}

Task<Result<bool>> VolumeStateStore::load() {
  CO_ASSIGN_OR_RETURN(LoadedState loaded, co_await run_job(runtime_, [file = file_] { return file->load(); }));
  if (!loaded.state) co_return false;
  state_ = std::move(*loaded.state);
  if (loaded.has_invalid_slot) {
    TIDEMARK_PROBE("splitter_state_slot_invalid");
    spdlog::warn("state_slot_invalid volume={}", state_.volume_name());
    state_.clear_marked_regions();
    state_.clear_clean_stop();
    state_.clear_fingerprints();
    state_.clear_has_durable_data();
  }
  intents_.load(state_);
  add_content_evidence();
  co_return true;
}

void VolumeStateStore::reset(pb::VolumeState state) {
  state_ = std::move(state);
  intents_.load(state_);
  add_content_evidence();
}

bool VolumeStateStore::try_prepare_write(Extent extent, bool is_zeros) {
  if (!state_.has_group()) return true;
  const bool is_marked = intents_.mark(extent);
  const auto is_overwritten = [extent](Extent fingerprint) { return fingerprint.overlaps(extent); };
  bool refutes_evidence = false;
  for (ContentEvidence& evidence : evidence_) {
    std::vector<Extent>& intact = evidence.intact_fingerprints;
    if ((is_zeros && evidence.has_durable_data) || (!intact.empty() && std::ranges::all_of(intact, is_overwritten))) {
      refutes_evidence = true;
    } else {
      std::erase_if(intact, is_overwritten);
    }
  }
  if (refutes_evidence && (!state_.fingerprints().empty() || (is_zeros && state_.has_durable_data()))) {
    TIDEMARK_PROBE("splitter_write_waits_for_fingerprint_removal");
    state_.clear_fingerprints();
    if (is_zeros) state_.clear_has_durable_data();
    add_content_evidence();
  }
  return is_marked && !refutes_evidence;
}

void VolumeStateStore::set_fingerprints(const std::vector<pb::VolumeState::Fingerprint>& fingerprints) {
  state_.mutable_fingerprints()->Assign(fingerprints.begin(), fingerprints.end());
  state_.set_has_durable_data(true);
  add_content_evidence();
}

void VolumeStateStore::discard_content_evidence() {
  state_.clear_clean_stop();
  state_.clear_fingerprints();
  state_.clear_has_durable_data();
  add_content_evidence();
}

void VolumeStateStore::add_content_evidence() {
  ContentEvidence evidence{.version = evidence_.back().version + 1, .has_durable_data = state_.has_durable_data()};
  for (const auto& fingerprint : state_.fingerprints()) {
    evidence.intact_fingerprints.push_back(from_proto(fingerprint.extent()));
  }
  evidence_.push_back(std::move(evidence));
}

Task<Status> VolumeStateStore::write_state() {
  intents_.save(state_);
  const uint64_t version = evidence_.back().version;
  CO_RETURN_IF_ERROR(co_await run_job(runtime_, [file = file_, state = state_] { return file->store(state); }));
  intents_.confirm_save();
  std::erase_if(evidence_, [version](const ContentEvidence& evidence) { return evidence.version < version; });
  co_return Status();
}

}  // namespace tidemark::splitter
