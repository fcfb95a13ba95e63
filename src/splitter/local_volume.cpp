#include "splitter/local_volume.h"

#include "base/log.h"
#include "splitter/resync/dirty_blocks.h"
#include "splitter/standby/standby_state.h"
#include "splitter/volume_state/replaced_blocks.h"

namespace tidemark::splitter {
namespace {

VolumeConfig apply_default_state_path(VolumeConfig config) {
  if (config.state_path.empty()) config.state_path = config.path + ".tidemark";
  return config;
}

}  // namespace

LocalVolume::LocalVolume(Runtime& runtime, VolumeConfig config, std::string host, std::string runtime_directory,
                         const std::string& data_directory, std::shared_ptr<IntentPolicy> policy)
    : runtime_(runtime),
      config_(apply_default_state_path(std::move(config))),
      host_(std::move(host)),
      runtime_directory_(std::move(runtime_directory)),
      file_(runtime, config_.path),
      store_(runtime, config_.state_path, std::move(policy)),
      remote_client_record_(runtime, fmt::format("{}/remote-clients/{}", data_directory, config_.name)),
      evidence_(runtime, file_, store_),
      trust_(store_.get_state()) {}

Task<> LocalVolume::close() {
  is_closed_ = true;
  // Clients that reconnect reach the volume that replaces this one.
  clients_.get_connections().close_connections();
  co_await file_.close();
  cache_probe_.reset();
  co_await store_.close();
}

Task<> LocalVolume::store_state_in_background() {
  const Status status = co_await store_.persist_state();
  if (!status) spdlog::error("state_store_failed volume={} error={}", get_name(), status.error().message);
}

void LocalVolume::update_required_size() {
  if (file_.is_open()) file_.get_handle()->require_size(std::min(get_size(), file_.get_attributes().size_bytes));
}

void LocalVolume::change_sync_policy(bool syncs_every_write) {
  syncs_every_write_ = syncs_every_write;
  ++sync_policy_change_count_;
  if (syncs_every_write) {
    tasks_.spawn(record_synced_writes(sync_policy_change_count_));
  } else if (get_state().syncs_every_write()) {
    get_state().clear_syncs_every_write();
    tasks_.spawn(store_state_in_background());
  }
}

Task<> LocalVolume::record_synced_writes(uint64_t policy_change_count) {
  if (!file_.is_open()) co_return;
  const Status synced = co_await file_.sync();
  if (!synced || policy_change_count != sync_policy_change_count_) co_return;
  get_state().set_syncs_every_write(true);
  if (has_state()) co_await store_state_in_background();
}

void LocalVolume::recover_backlog() {
  WriteLog& log = file_.get_write_log();
  ExtentSet backlog = store_.get_intents().get_marked_extents();
  if (const std::optional<ExtentSet> uncommitted = log.list_uncommitted_extents()) {
    TIDEMARK_PROBE("splitter_uncommitted_extents_recovered");
    ExtentSet committed = backlog;
    for (const Extent extent : uncommitted->list_extents()) committed.remove(expand_to_blocks(extent));
    backlog.remove(committed);
  }
  UncommittedExtents& ring = log.get_uncommitted_extents();
  ring.restart(runtime_.generate_random());
  const UncommittedExtents::Position first = ring.get_position();
  for (const Extent extent : backlog.list_extents()) ring.append_extent(extent);
  log.set_first_uncommitted(first);
  recovered_backlog_ = std::move(backlog);
}

ExtentSet LocalVolume::take_initial_backlog() {
  return recovered_backlog_ ? *std::exchange(recovered_backlog_, {}) : store_.get_intents().get_marked_extents();
}

void LocalVolume::mark_backlog(Extent extent) {
  backlog_binding.clear_has_every_write();
  file_.get_write_log().get_uncommitted_extents().append_extent(extent);
  store_.get_intents().mark_backlog(extent);
}

void LocalVolume::protect(const pb::GroupRecord& group, StreamId stream_id, VolumeId volume_id, uint64_t size_bytes) {
  // Clients may have cached the content of another disk, or of a restore generation that a lost state file named.
  if (!has_state() || trust_.get_state() == TrustState::kRefused) {
    clients_.begin_restore_generation(runtime_.generate_random());
  }
  get_state().clear_deferred_log_id();
  pb::VolumeState state = trust_.protect();
  state.set_volume_name(get_name());
  state.set_is_block_device(file_.get_attributes().is_block_device);
  *state.mutable_group() = group;
  if (group.is_standby() && get_state().standby().group() == group.name())
    *state.mutable_standby() = get_state().standby();
  state.set_stream_id(stream_id);
  state.set_volume_id(volume_id);
  state.set_size_bytes(file_.is_open() ? std::min(size_bytes, get_size()) : size_bytes);
  store_.reset(std::move(state));
  evidence_.reset_write_log();
  recover_backlog();
  update_required_size();
}

uint32_t LocalVolume::get_sector_bytes() const {
  if (!is_protected() && config_.sector_bytes != 0) return config_.sector_bytes;
  return has_state() ? get_state().sector_bytes() : file_.get_attributes().sector_bytes;
}

void LocalVolume::unprotect() {
  backlog_binding.Clear();
  is_evidence_discard_pending_ = false;
  set_sync_policy(config_.is_write_through);
  const uint32_t sector_bytes = get_sector_bytes();
  if (get_state().has_standby()) trust_.refuse_standby_copy();
  pb::VolumeState state = trust_.unprotect(file_.is_open());
  if (is_overwritable(get_state())) {
    state.mutable_standby()->set_content(StandbyState::CONTENT_COPY);
    state.mutable_standby()->set_group(get_state().standby().group());
  }
  state.set_sector_bytes(sector_bytes);
  state.set_stream_id(get_state().stream_id());
  state.set_volume_id(get_state().volume_id());
  store_.reset(std::move(state));
  log_refusal();
  tasks_.spawn(store_state_in_background());
}

Task<Status> LocalVolume::grow(uint64_t size_bytes) {
  if (!is_refused()) CO_RETURN_IF_ERROR(co_await run_in_scope(tasks_, file_.grow(size_bytes)));
  get_state().set_size_bytes(size_bytes);
  store_.get_intents().resize(size_bytes);
  update_required_size();
  co_return Status();
}

Task<Status> LocalVolume::prepare_replacement() {
  const Semaphore::Reservation lock = co_await replacement_mutex_.acquire();
  CO_RETURN_IF_ERROR(co_await check_paths());
  if (!is_protected()) co_return make_error(ErrorCode::kFailedPrecondition, "volume={} has left its group", get_name());
  CO_RETURN_IF_ERROR(check_device_presence());
  if (trust_.get_state() != TrustState::kRefused && !file_.is_open()) trust_.refuse("the file was missing");
  trust_.finish_repair();
  // The refusal must outlast the evidence that caused it.
  if (is_refused() && trust_.begin_overwrite()) is_overwrite_durable_ = false;
  is_evidence_discard_pending_ = true;
  if (is_refused()) discard_replaced_evidence();
  get_state().clear_deferred_log_id();
  backlog_binding.Clear();
  store_.set_memory_only(false);
  CO_RETURN_IF_ERROR(co_await store_.persist_state());
  if (!file_.is_open()) file_.get_cache_record().clear_loss();
  CO_RETURN_IF_ERROR(co_await file_.open(OpenMode::kCreateIfMissing));
  CO_RETURN_IF_ERROR(co_await run_in_scope(tasks_, file_.grow(get_size())));
  update_required_size();
  co_return Status();
}

void LocalVolume::discard_replaced_evidence() {
  if (!std::exchange(is_evidence_discard_pending_, false)) return;
  store_.discard_content_evidence();
  evidence_.reset_write_log();
  recover_backlog();
}

Task<Status> LocalVolume::finish_replacement(Gsn gsn, uint32_t generation) {
  discard_replaced_evidence();
  CO_RETURN_IF_ERROR(co_await evidence_.finish_fingerprints());
  CO_RETURN_IF_ERROR(co_await check_paths());
  if (!is_protected()) co_return make_error(ErrorCode::kFailedPrecondition, "volume={} has left its group", get_name());
  // A write that was acknowledged earlier would be in a volume that the next start refuses again.
  is_admission_pending_ = is_refused();
  const ScopeExit restore_refusal([this] {
    if (!std::exchange(is_admission_pending_, false) || !is_protected()) return;
    if (trust_.begin_overwrite()) is_overwrite_durable_ = false;
    trust_.abandon_overwrite();
  });
  trust_.finish_replacement(gsn, generation);
  clear_cache_loss(get_state());
  const Status status = co_await store_.persist_state();
  is_admission_pending_ = !status;
  co_return status;
}

Task<Status> LocalVolume::overwrite(LocalWrite write) {
  if (!trust_.is_awaiting_repair()) {
    if (trust_.begin_overwrite() || is_evidence_discard_pending_) is_overwrite_durable_ = false;
    discard_replaced_evidence();
    if (!is_overwrite_durable_) CO_RETURN_IF_ERROR(co_await store_.persist_state());
    is_overwrite_durable_ = true;
  }
  CO_RETURN_IF_ERROR(co_await mark_and_write(write));
  evidence_.note_write(write);
  co_return Status();
}

Task<Status> LocalVolume::finish_rollback(uint64_t restore_id, Gsn committed_gsn) {
  CO_RETURN_IF_ERROR(co_await evidence_.finish_fingerprints());
  trust_.finish_rollback(restore_id, committed_gsn);
  co_return co_await store_.persist_state();
}

Task<Status> LocalVolume::mark_and_write(LocalWrite write) {
  evidence_.note_overwrite();
  const StreamId stream_id = get_state().stream_id();
  const VolumeId volume_id = get_state().volume_id();
  // A removal from the group during a wait admits client writes, which `write` must not overwrite.
  while (is_protected() && get_state().stream_id() == stream_id && get_state().volume_id() == volume_id) {
    // A cancelled restore may have left a write running.
    if (file_.must_delay_write(write)) {
      co_await file_.get_write_finished_signal().wait();
    } else if (store_.prepare_write(write.extent, write.is_zeros()) != WriteReadiness::kReady) {
      CO_RETURN_IF_ERROR(co_await store_.wait_for_readiness());
    } else {
      co_return co_await file_.write(std::move(write));
    }
  }
  co_return make_error(ErrorCode::kFailedPrecondition, "volume={} has left its group", get_name());
}

Task<Status> LocalVolume::record_clean_stop() {
  if (!file_.is_open() || is_closed_) co_return Status();
  // A write or resize that outlived its caller would change the recorded attributes.
  co_await tasks_.wait_until_empty();
  co_await file_.wait_for_current_writes();
  const Status synced = co_await file_.sync();
  co_await inspect_storage();
  co_await tasks_.wait_until_empty();
  CO_RETURN_IF_ERROR(synced);
  if (is_protected() && !is_refused()) {
    CO_RETURN_IF_ERROR(co_await evidence_.note_clean_stop());
    *get_state().mutable_clean_stop()->mutable_backlog() = backlog_binding;
  } else if (!is_protected() && has_state() && !is_refused() && clients_.get_remote_run_id() != 0) {
    // Without a group, the next start does not learn that this stop was clean.
    if (const auto token = clients_.begin_remote_sync()) clients_.note_remote_sync(*token);
  } else {
    co_return Status();
  }
  co_return co_await store_.persist_state();
}

}  // namespace tidemark::splitter
