#include "splitter/local_volume.h"

#include "base/log.h"

namespace tidemark::splitter {
namespace {

VolumeConfig apply_default_state_path(VolumeConfig config) {
  if (config.state_path.empty()) config.state_path = config.path + ".tidemark";
  return config;
}

std::string describe_recovery_copy(const pb::VolumeState& state) {
  if (!state.pending_comparison().has_last_trusted_gsn()) return "The recovery copy is untouched";
  return fmt::format(
      "The points up to point={} are untouched; later ones may hold data of both disks, which a rollback after "
      "`volume accept` discards",
      from_proto(state.pending_comparison().last_trusted_gsn()));
}

}  // namespace

LocalVolume::LocalVolume(Runtime& runtime, VolumeConfig config)
    : config_(apply_default_state_path(std::move(config))),
      file_(runtime, config_.path),
      store_(runtime, config_.state_path),
      evidence_(runtime, file_, store_) {}

Task<Status> LocalVolume::open() {
  const Status opened = co_await file_.open(OpenMode::kExisting);
  if (!opened && !has_error_code(opened, ErrorCode::kNotFound)) co_return opened;
  CO_RETURN_IF_ERROR(co_await store_.load());
  co_await evidence_.open_write_log(config_.state_path + ".writes");
  if (!is_protected()) co_return Status();
  if (get_state().volume_name() != get_name()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "state_path={} belongs to volume={}, not to volume={}; correct the configuration",
                         config_.state_path, get_state().volume_name(), get_name());
  }
  CO_ASSIGN_OR_RETURN(std::string cause, co_await evidence_.find_old_disk_sign());
  if (!cause.empty()) {
    // The evidence stays, so that the refusal ends if the right file comes back.
    refuse(std::move(cause));
    co_return get_state().has_missing_write() ? co_await store_.store() : Status();
  }
  was_stopped_cleanly_ = get_state().has_clean_stop();
  evidence_.note_start();
  co_return co_await store_.store();
}

void LocalVolume::protect(const pb::GroupRecord& group, StreamId stream_id, VolumeId volume_id, uint64_t size_bytes) {
  pb::VolumeState state;
  state.set_volume_name(get_name());
  *state.mutable_group() = group;
  state.set_stream_id(stream_id);
  state.set_volume_id(volume_id);
  state.set_size_bytes(file_.is_open() ? std::min(size_bytes, get_size()) : size_bytes);
  state.set_is_new_to_stream(true);
  store_.reset(std::move(state));
  evidence_.reset_write_log();
}

void LocalVolume::unprotect() {
  refusal_cause_.clear();
  store_.reset({});
}

Task<Status> LocalVolume::grow(uint64_t size_bytes) {
  if (!is_refused()) CO_RETURN_IF_ERROR(co_await run_in_scope(tasks_, file_.grow(size_bytes)));
  get_state().set_size_bytes(size_bytes);
  store_.get_intents().resize(size_bytes);
  co_return Status();
}

Error LocalVolume::get_refusal() const {
  if (!is_protected())
    return {ErrorCode::kNotFound, fmt::format("volume={} has no file at {}", get_name(), config_.path)};
  return {ErrorCode::kFailedPrecondition,
          fmt::format("volume={0} at path={1} is refused as an old or replaced disk: {2}. {3}. Either stop the "
                      "splitter and put the current file back, or run `tidemark volume accept {4} {0} --keep "
                      "recovery` to overwrite the file with the recovery copy, or `--keep production` to replicate "
                      "the file as it is",
                      get_name(), config_.path, refusal_cause_.empty() ? "the file is missing" : refusal_cause_,
                      describe_recovery_copy(get_state()), get_state().group().name())};
}

void LocalVolume::refuse(std::string cause) {
  TIDEMARK_PROBE("splitter_old_disk_refused");
  refusal_cause_ = std::move(cause);
  spdlog::error("volume_refused {}", get_refusal().message);
}

Task<Status> LocalVolume::prepare_replacement() {
  if (refusal_cause_.empty() && !file_.is_open()) refusal_cause_ = "the file was missing";
  if (is_refused()) get_state().set_is_partly_overwritten(true);
  get_state().clear_pending_comparison();
  store_.discard_content_evidence();
  evidence_.reset_write_log();
  CO_RETURN_IF_ERROR(co_await store_.store());
  CO_RETURN_IF_ERROR(co_await file_.open(OpenMode::kCreateIfMissing));
  co_return co_await run_in_scope(tasks_, file_.grow(get_size()));
}

void LocalVolume::accept_content() {
  pb::VolumeState& state = get_state();
  state.clear_state_counter();
  state.clear_history_id();
  state.clear_committed_position();
  state.clear_is_new_to_stream();
  state.clear_must_compare_unmarked_regions();
  state.clear_is_behind_recovery_site();
  state.clear_is_partly_overwritten();
}

Task<Status> LocalVolume::overwrite(LocalWrite write) {
  get_state().set_has_outdated_fingerprints(true);
  // A cancelled restore may have left a write running.
  while (true) {
    if (file_.must_delay_write(write.extent)) {
      co_await file_.get_write_finished_signal().wait();
    } else if (!store_.try_prepare_write(write.extent, write.is_zeros())) {
      CO_RETURN_IF_ERROR(co_await store_.store());
    } else {
      co_return co_await run_in_scope(tasks_, file_.write_in_job(std::move(write)));
    }
  }
}

Task<Status> LocalVolume::record_clean_stop() {
  if (!file_.is_open()) co_return Status();
  // A write or resize that outlived its caller would change the recorded attributes.
  co_await tasks_.wait_until_empty();
  CO_RETURN_IF_ERROR(co_await file_.sync());
  if (!is_protected() || is_refused()) co_return Status();
  CO_RETURN_IF_ERROR(co_await evidence_.note_clean_stop());
  co_return co_await store_.store();
}

}  // namespace tidemark::splitter
