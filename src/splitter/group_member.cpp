#include "splitter/group_member.h"

#include <google/protobuf/util/message_differencer.h>

#include "base/log.h"
#include "base/run_all.h"
#include "protocol/group_spec.h"
#include "protocol/sync_mode.h"

namespace tidemark::splitter {
namespace {

using google::protobuf::util::MessageDifferencer;

constexpr Duration kStoreRetryDelay = 200ms;
constexpr Duration kStoreTimeout = 1s;
// A client that has just closed its connection may still be counted.
constexpr Duration kClientDisconnectGrace = 1s;
constexpr Duration kDrainPollInterval = 5ms;
constexpr Duration kDrainTimeout = 15s;
constexpr Duration kDrainSilenceTimeout = 2500ms;
// A stop measures for this long whether the spill would drain within kDrainTimeout.
constexpr Duration kDrainSampleTime = 1s;
constexpr Duration kBacklogStoreTimeout = 15s;
// For each of the final checkpoints and the detached record.
constexpr Duration kStopStorageTimeout = 5s;

// Returns an empty list if one of `records` restores every volume.
std::vector<VolumeId> list_restored_volume_ids(std::initializer_list<const pb::GroupRecord*> records) {
  std::vector<VolumeId> volume_ids;
  for (const pb::GroupRecord* record : records) {
    if (record->restore_id() == 0) continue;
    if (record->restored_volume_ids().empty()) return {};
    std::ranges::copy(record->restored_volume_ids(), std::back_inserter(volume_ids));
  }
  return volume_ids;
}

bool has_active_write(const StreamVolume* member) { return member->volume.active_write_count != 0; }

// No point includes the stream, and no report of this process has let the recovery site admit it.
bool is_before_admission(const StreamWriter& writer) { return writer.is_joining() && !writer.has_committed_range(); }

// Later points require an admitted stream, so it must be replicating, with every restriction of `record` stored.
bool is_admissible(const StreamWriter& writer, const pb::GroupRecord& record) {
  return writer.is_recording() && writer.has_committed_range() &&
         std::ranges::all_of(writer.list_volumes(), [&record](const StreamVolume* member) {
           return (get_restrictions(record) & ~member->stored_restrictions) == 0;
         });
}

Task<Status> run_final_checkpoints(Runtime& runtime, const std::vector<Stream*>& streams) {
  std::vector<Task<Status>> checkpoints;
  checkpoints.reserve(streams.size());
  for (Stream* stream : streams) checkpoints.push_back(stream->get_checkpointer().run_final_checkpoints());
  return run_with_timeout(runtime, kStopStorageTimeout, run_all(std::move(checkpoints)));
}

Task<> store_backlogs(Runtime& runtime, std::vector<Stream*> streams) {
  std::vector<Task<Status>> stores;
  stores.reserve(streams.size());
  for (Stream* stream : streams) stores.push_back(stream->store_backlog());
  const Status status = co_await run_with_timeout(runtime, kBacklogStoreTimeout, run_all(std::move(stores)));
  if (!status) spdlog::warn("backlog_not_stored error={}", status.error().message);
}

uint64_t count_spilled_bytes(const std::vector<Stream*>& streams) {
  uint64_t total_bytes = 0;
  for (const Stream* stream : streams) total_bytes += stream->get_spilled_bytes();
  return total_bytes;
}

pb::HostReport::Spill build_spill_report(const HostContext& host) {
  pb::HostReport::Spill report;
  const uint64_t buffer_bytes = host.buffer.get_drop_threshold_bytes();
  report.set_capacity_bytes(host.spill_store.get_capacity_bytes());
  report.set_free_bytes(host.spill_store.get_free_bytes() + buffer_bytes -
                        std::min(buffer_bytes, host.buffer.get_used_bytes()));
  report.set_bytes_per_second(host.spill_store.get_written_bytes_per_second());
  report.set_problem(host.spill_store.describe_problem());
  return report;
}

Task<Status> store_volume_record(LocalVolume& volume, uint64_t version) {
  CO_RETURN_IF_ERROR(co_await volume.get_store().persist_state());
  if (StreamVolume* member = volume.membership; member != nullptr && member->stored_record_version < version) {
    member->stored_record_version = version;
    const pb::GroupRecord& record = volume.get_state().group();
    if (record.version() == version) member->stored_restrictions = get_restrictions(record);
  }
  co_return Status();
}

Task<Status> wait_for_any_copy(Runtime& runtime, std::function<bool()> has_copy) {
  co_await sleep_for(runtime, kStoreTimeout);
  while (!has_copy()) co_await sleep_for(runtime, kStoreRetryDelay);
  co_return make_error(ErrorCode::kTimeout, "a state file was not stored within timeout_ms={}", kStoreTimeout / 1ms);
}

bool is_skipped(const pb::Restore& restore, StreamId stream_id) {
  return std::ranges::count(restore.skipped_stream_ids(), stream_id) != 0;
}

}  // namespace

GroupMember::GroupMember(HostContext& host, pb::GroupRecord record, Callbacks callbacks)
    : host_(host),
      on_report_change_(std::move(callbacks.on_report_change)),
      context_{.pipeline = GrantPipeline(host, record.name()),
               .on_epoch_superseded = std::move(callbacks.on_epoch_superseded)},
      record_(record),
      stored_record_(std::move(record)),
      start_time_(host.runtime.get_monotonic_time()) {
  update_admission();
}

std::vector<Stream*> GroupMember::list_streams() const {
  std::vector<Stream*> streams;
  streams.reserve(streams_.size());
  for (const auto& [stream_id, stream] : streams_) streams.push_back(stream.get());
  return streams;
}

std::vector<StreamVolume*> GroupMember::list_volumes() const {
  std::vector<StreamVolume*> members;
  for (const auto& [stream_id, stream] : streams_) {
    std::ranges::copy(stream->get_writer().list_volumes(), std::back_inserter(members));
  }
  return members;
}

Stream& GroupMember::find_or_create_stream(StreamId stream_id) {
  std::unique_ptr<Stream>& stream = streams_[stream_id];
  if (!stream) stream = std::make_unique<Stream>(host_, context_, stream_id, record_);
  return *stream;
}

void GroupMember::set_coordinator(const std::string& address) {
  context_.pipeline.set_coordinator(address);
  role_.set_coordinator(address);
}

void GroupMember::adopt_volume(LocalVolume& volume) {
  adopt_record(volume.get_state().group());
  const pb::GroupRecord& volume_record = volume.get_state().group();
  const VolumeId volume_id = volume.get_state().volume_id();
  for (pb::GroupRecord* record : {&record_, &stored_record_}) {
    if (record->restore_id() == volume_record.restore_id() &&
        is_volume_restored(volume_record.restored_volume_ids(), volume_id) &&
        !is_volume_restored(record->restored_volume_ids(), volume_id)) {
      record->add_restored_volume_ids(volume_id);
    }
  }
  context_.restored_volume_ids = list_restored_volume_ids({&record_, &stored_record_});
  find_or_create_stream(volume.get_state().stream_id()).add_volume(volume);
  for (StreamVolume* member : list_volumes()) role_.adopt_volume(member->volume);
  propagate_asynchronous_mode();
  disk_set_id_ = host_.runtime.generate_random();
  has_changed_volumes_ = true;
  on_report_change_();
}

// A volume that has missed the change is served in that mode before any assignment.
void GroupMember::propagate_asynchronous_mode() {
  if (stored_record_.mode() != pb::MODE_ASYNC) return;
  for (StreamVolume* member : list_volumes()) {
    if (member->volume.get_state().group().mode_revision() >= stored_record_.mode_revision()) continue;
    pb::GroupRecord record = member->volume.get_state().group();
    record.set_mode(pb::MODE_ASYNC);
    record.set_mode_revision(stored_record_.mode_revision());
    record.set_session_revision(stored_record_.session_revision());
    member->stored_restrictions &= get_restrictions(record);
    member->volume.get_store().set_group_record(std::move(record));
    member->volume.get_trust().finish_repair();
  }
}

// If `record` follows the applied specification, that is from a restored source etcd, and must neither repeat nor
// abandon a restore.
void GroupMember::adopt_later_spec_revision(const pb::GroupRecord& record) {
  if (record.minimum_spec_revision() <= std::max(record_.minimum_spec_revision(), applied_spec_revision_)) return;
  record_.set_minimum_spec_revision(record.minimum_spec_revision());
  record_.set_is_quiesced(record.is_quiesced());
  record_.set_restore_id(record.restore_id());
  *record_.mutable_restored_volume_ids() = record.restored_volume_ids();
  restore_round_.reset();
  restore_.Clear();
  for (Stream* stream : list_streams()) stream->get_writer().set_suspended(record.restore_id() != 0);
  update_admission();
}

// A volume that is opened late can know more than the others.
void GroupMember::adopt_record(const pb::GroupRecord& record) {
  if (epoch_ != 0) adopt_later_spec_revision(record);
  if (get_record_rank(record) <= get_record_rank(record_)) return;
  if (epoch_ != 0) {
    if (record.is_fenced()) fence(record.generation());
    return;
  }
  const uint64_t version = std::max(record.version(), record_.version()) + 1;
  const pb::GroupRecord previous = std::exchange(record_, record);
  if (previous.restore_id() == record.restore_id())
    *record_.mutable_restored_volume_ids() = previous.restored_volume_ids();
  stored_record_ = record_;
  record_.set_version(version);
  for (Stream* stream : list_streams()) {
    stream->get_writer().set_mode(record.mode(), record.mode_revision(), get_session_revision(record));
    stream->get_writer().get_acknowledgements()->hold_until_session();
    stream->get_writer().set_suspended(record.restore_id() != 0);
    stream->get_writer().set_standby(record.is_standby());
  }
  update_admission();
}

void GroupMember::detach_volume(LocalVolume& volume) {
  // What a restore has found out about the previous file does not apply to the next one.
  restore_round_.reset();
  failback_states_.erase(volume.membership->id);
  role_.remove_volume(*volume.membership);
  streams_.at(volume.membership->writer.get_stream_id())->detach_volume(*volume.membership);
  has_changed_volumes_ = true;
}

Status GroupMember::check_spec_revision(uint64_t spec_revision) const {
  if (spec_revision >= record_.minimum_spec_revision()) return {};
  return make_error(ErrorCode::kUnavailable, "spec_revision={} of group={} precedes minimum_spec_revision={}",
                    spec_revision, record_.name(), record_.minimum_spec_revision());
}

Status GroupMember::check_stream_ownership(const google::protobuf::RepeatedField<uint64_t>& foreign_stream_ids) const {
  for (const StreamVolume* member : list_volumes()) {
    if (std::ranges::count(foreign_stream_ids, member->writer.get_stream_id()) == 0) continue;
    return std::unexpected(member->volume.describe_foreign_state());
  }
  return {};
}

Task<Status> GroupMember::apply_assignment(pb::Assignment assignment, uint64_t epoch, uint64_t minimum_stream_epoch) {
  const pb::GroupSpec& spec = assignment.spec();
  has_changed_volumes_ = false;
  epoch_ = epoch;
  CO_RETURN_IF_ERROR(check_stream_ownership(assignment.foreign_stream_ids()));
  update_ordering(assignment);
  if (const Status status = check_spec_revision(spec.revision()); !status) {
    CO_RETURN_IF_ERROR(co_await apply_ordering_only());
    co_return status;
  }
  update_role(assignment);
  update_record(spec);
  remove_unassigned_streams(spec);
  Status completeness;
  bool has_incomplete_joining_stream = false;
  for (const pb::StreamSpec& stream_spec : spec.streams()) {
    if (!is_active(stream_spec) || stream_spec.host() != host_.config.name) continue;
    Status status = co_await find_or_create_stream(stream_spec.id()).apply_spec(stream_spec, record_);
    if (!status && stream_spec.is_joining()) has_incomplete_joining_stream = true;
    if (!status && !stream_spec.is_joining()) completeness = std::move(status);
  }
  has_incomplete_joining_stream_ = has_incomplete_joining_stream;
  CO_RETURN_IF_ERROR(check_spec_revision(spec.revision()));  // A volume may have been opened meanwhile.
  update_restore_intent(spec);
  update_admission();
  CO_RETURN_IF_ERROR(co_await store_record());
  if (has_changed_volumes_) co_return make_error(ErrorCode::kUnavailable, "a volume was opened meanwhile");

  start_streams(assignment, minimum_stream_epoch);
  update_restore_round(spec);
  role_.start_followers(list_streams());
  is_attached_ = true;
  has_applied_spec_ = true;
  applied_spec_revision_ = spec.revision();
  applied_mode_revision_ = record_.mode_revision();
  update_admission();
  if (restore_.id() != record_.restore_id()) co_return make_error(ErrorCode::kUnavailable, "{}", restore_refusal_);
  co_return completeness;
}

// The source etcd is older than the host's record. Production continues until the current specification arrives.
Task<Status> GroupMember::apply_ordering_only() {
  CO_RETURN_IF_ERROR(co_await store_record());
  for (Stream* stream : list_streams()) {
    stream->apply_settings(record_, stream->get_writer().is_paused(), stream->get_writer().is_suspended());
  }
  is_attached_ = true;
  applied_mode_revision_ = record_.mode_revision();
  update_admission();
  co_return Status();
}

void GroupMember::update_ordering(const pb::Assignment& assignment) {
  if (assignment.mode_revision() >= record_.mode_revision()) {
    record_.set_mode(record_.overrides_mode() ? pb::MODE_ASYNC : assignment.mode());
    record_.set_mode_revision(assignment.mode_revision());
    record_.set_session_revision(assignment.session_revision());
  }
  record_.set_restart_count(std::max(record_.restart_count(), assignment.restart_count()));
  // An older specification is from a restored etcd, which needs this record to repeat the abort.
  if (assignment.spec().revision() >= record_.aborted_spec_revision())
    record_.set_aborted_spec_revision(assignment.is_write_stop_aborted() ? assignment.spec().revision() : 0);
  record_.set_is_detached(false);
}

void GroupMember::update_role(const pb::Assignment& assignment) {
  const bool has_finished_failback = restore_.kind() == pb::Restore::KIND_FAILBACK &&
                                     restore_.phase() == pb::Restore::PHASE_OVERWRITE && restore_round_ &&
                                     restore_round_->is_done();
  role_.apply_assignment(assignment, list_streams(), has_finished_failback);
  if (record_.is_standby() && restore_.is_switchover()) begin_restore_generation();
  if (record_.takeover_id() == 0) return;
  restore_round_.reset();
  stop_replication();
}

void GroupMember::update_record(const pb::GroupSpec& spec) {
  const bool is_served_here = spec.serving_site() == pb::SERVING_SITE_SOURCE;
  const auto is_new = [this](const pb::StreamSpec& stream) {
    return is_active(stream) && !streams_.contains(stream.id());
  };
  // Other revisions are not recorded, because each record is stored in the state file of every volume.
  if (record_.host().empty() || std::ranges::any_of(spec.streams(), is_new) || spec.has_restore() ||
      record_.restore_id() != 0 || spec.is_quiesced() != record_.is_quiesced() ||
      spec.generation() != record_.generation() || is_served_here == record_.is_fenced()) {
    record_.set_minimum_spec_revision(spec.revision());
  }
  record_.set_host(host_.config.name);
  record_.set_machine_id(host_.config.machine_id);
  record_.set_is_quiesced(spec.is_quiesced());
  if (spec.generation() < record_.generation()) return;
  // A host can miss a whole failover and failback; its epoch and term have ended all the same.
  if (!is_served_here || spec.generation() > record_.generation()) stop_replication();
  if (!is_served_here && !record_.is_fenced()) {
    TIDEMARK_PROBE("splitter_fenced_by_assignment");
    spdlog::warn("group_fenced group={} generation={}", record_.name(), spec.generation());
  }
  record_.set_generation(spec.generation());
  record_.set_is_fenced(!is_served_here);
  update_admission();
}

void GroupMember::remove_unassigned_streams(const pb::GroupSpec& spec) {
  for (Stream* stream : list_streams()) {
    const pb::StreamSpec* stream_spec = find_stream(spec, stream->get_id());
    if (stream_spec != nullptr && is_active(*stream_spec)) continue;
    restore_round_.reset();
    role_.remove_stream(*stream);
    stream->confirm_rollback(stream_spec);
    stream->release_volumes();
    streams_.erase(stream->get_id());
  }
}

void GroupMember::release_volumes() { remove_unassigned_streams({}); }

void GroupMember::fence(uint32_t generation) {
  if (generation <= record_.generation()) return;
  TIDEMARK_PROBE("splitter_fenced_by_recovery_site");
  spdlog::warn("group_fenced group={} generation={}", record_.name(), generation);
  record_.set_generation(generation);
  record_.set_is_fenced(true);
  stop_replication();
  update_admission();
  tasks_.spawn(store_record_until_durable());
}

void GroupMember::refuse_as_duplicate(const std::string& message) {
  if (is_duplicate()) return;
  spdlog::error("duplicate_splitter_refused group={} error={}", record_.name(), message);
  duplicate_refusal_ = Error{ErrorCode::kPermissionDenied, message};
  restore_round_.reset();
  stop_replication();
  update_admission();
}

void GroupMember::set_awaiting_acceptance(bool is_awaiting) {
  if (std::exchange(is_awaiting_acceptance_, is_awaiting) || !is_awaiting) return;
  spdlog::error(
      "machine_not_accepted group={}: writes wait; if the host has moved here, run `tidemark host accept {} {}`",
      record_.name(), host_.config.name, host_.config.machine_id);
  restore_round_.reset();
  stop_replication();
  update_admission();
}

void GroupMember::stop_replication() {
  context_.pipeline.stop();
  for (Stream* stream : list_streams()) stream->close_epoch();
}

// One volume's failed or hung state file does not delay a change that only permits writes.
Task<Status> GroupMember::store_record() {
  if (!MessageDifferencer::Equals(record_, stored_record_) && !MessageDifferencer::Equals(record_, storing_record_)) {
    record_.set_version(record_.version() + 1);
    record_.set_epoch(std::max(record_.epoch(), epoch_));
  }
  const pb::GroupRecord record = storing_record_ = record_;
  const auto is_restored = [&record](const StreamVolume* member) {
    return record.restore_id() != 0 && is_volume_restored(record.restored_volume_ids(), member->id);
  };
  const bool has_other_stream =
      !std::ranges::all_of(list_streams(), [](Stream* stream) { return is_before_admission(stream->get_writer()); });
  const auto is_stored_in_background = [&](const StreamVolume* member) {
    return has_other_stream && is_before_admission(member->writer) && !is_restored(member);
  };
  std::vector<Task<Status>> stores;
  for (StreamVolume* member : list_volumes()) {
    if (member->stored_record_version == record.version()) continue;
    member->volume.get_store().set_group_record(make_volume_record(record, member->id));
    member->stored_restrictions &= get_restrictions(record);
    if (!is_stored_in_background(member))
      stores.push_back(run_in_scope(tasks_, store_volume_record(member->volume, record.version())));
  }
  const auto has_record = [&record](const StreamVolume* member) {
    return member->stored_record_version >= record.version();
  };
  const auto has_copy = [&] {
    return std::ranges::any_of(list_volumes(), [&](StreamVolume* member) {
      return has_record(member) && !member->volume.get_store().is_memory_only();
    });
  };
  const Status status = co_await wait_for_first(run_all(std::move(stores)), wait_for_any_copy(host_.runtime, has_copy));
  // A start may find only this volume, and a restore could not overwrite it.
  const auto needs_record = [&](const StreamVolume* member) {
    const bool lacks_restriction = (get_restrictions(record) & ~member->stored_restrictions) != 0;
    return !has_record(member) && !is_stored_in_background(member) && (is_restored(member) || lacks_restriction);
  };
  if (!status && (!has_copy() || std::ranges::any_of(list_volumes(), needs_record))) co_return status;
  if (record.version() >= stored_record_.version()) stored_record_ = record;
  if (!std::ranges::all_of(list_volumes(), has_record) && store_retries_.is_empty())
    store_retries_.spawn(retry_record_stores());
  co_return Status();
}

// Each state in memory has the record already.
Task<> GroupMember::retry_record_stores() {
  for (bool is_complete = false; !is_complete;) {
    co_await sleep_for(host_.runtime, kStoreRetryDelay);
    std::vector<Task<Status>> stores;
    for (const StreamVolume* member : list_volumes()) {
      // Otherwise it was adopted since, and the next assignment stores it.
      const uint64_t version = stored_record_.version();
      if (member->stored_record_version != version &&
          MessageDifferencer::Equals(member->volume.get_state().group(),
                                     make_volume_record(stored_record_, member->id))) {
        stores.push_back(store_volume_record(member->volume, version));
      }
    }
    is_complete = stores.empty();
    std::ignore = co_await run_all(std::move(stores));
  }
}

Task<Status> GroupMember::store_detachment() {
  record_.set_is_detached(true);
  while (true) {
    const Status status = co_await store_record();
    if (!has_error_code(status, ErrorCode::kTimeout)) co_return status;
  }
}

Task<> GroupMember::store_record_until_durable() {
  while (!co_await store_record()) co_await sleep_for(host_.runtime, kStoreRetryDelay);
}

void GroupMember::update_admission() {
  context_.restore_refusal.reset();
  if (record_.restore_id() != 0 || stored_record_.restore_id() != 0) {
    context_.restore_refusal =
        Error{ErrorCode::kFailedPrecondition,
              fmt::format("group={} is being restored; connect again when the rollback or failback "
                          "has finished",
                          record_.name())};
  }
  context_.restored_volume_ids = list_restored_volume_ids({&record_, &stored_record_});
  const auto is_standby = [](Stream* stream) { return stream->get_writer().is_standby(); };
  if (record_.is_standby() || stored_record_.is_standby() || std::ranges::any_of(list_streams(), is_standby)) {
    context_.restore_refusal =
        Error{ErrorCode::kFailedPrecondition,
              fmt::format("host={} is a standby of group={}, and serves its volumes only after `tidemark switchover`",
                          host_.config.name, record_.name())};
    context_.restored_volume_ids.clear();
  }
  context_.fence_refusal = duplicate_refusal_;
  const bool has_taken_over = record_.takeover_id() != 0 && stored_record_.takeover_id() != 0;
  if (!has_taken_over && (record_.is_fenced() || stored_record_.is_fenced())) {
    context_.fence_refusal =
        Error{ErrorCode::kPermissionDenied,
              fmt::format("group={} has failed over, so its production volumes are read-only until "
                          "`tidemark failback`",
                          record_.name())};
  }
  if (context_.fence_refusal) {
    for (Stream* stream : list_streams()) stream->get_writer().fail_pending_writes(*context_.fence_refusal);
  }
  const bool needs_attachment = stored_record_.is_detached() || stored_record_.mode() != pb::MODE_ASYNC;
  context_.is_holding_writes = is_awaiting_acceptance_ ||
                               (!has_taken_over && (record_.is_quiesced() || stored_record_.is_quiesced())) ||
                               (!is_attached_ && needs_attachment);
  host_.changed.notify_all();
}

void GroupMember::start_streams(const pb::Assignment& assignment, uint64_t minimum_stream_epoch) {
  const pb::GroupSettings& settings = assignment.spec().settings();
  if (host_.config.compression_stage == CompressionStage::kSplitter) {
    context_.codec = settings.uses_zstd() ? Codec::kZstd : Codec::kLz4;
  }
  const bool may_replicate =
      !record_.is_fenced() && record_.takeover_id() == 0 && get_generation(epoch_) == record_.generation();
  const bool is_overwriting = record_.restore_id() != 0 && restore_.phase() != pb::Restore::PHASE_PREPARE;
  if (may_replicate) context_.pipeline.start(assignment);
  for (Stream* stream : list_streams()) {
    stream->apply_settings(record_, settings.is_paused(), is_overwriting && !is_skipped(restore_, stream->get_id()));
    if (assignment.mode_revision() == record_.mode_revision()) {
      stream->get_writer().get_acknowledgements()->set_awaits_sessions(assignment.awaits_sessions());
    }
    if (may_replicate) stream->open_epoch(epoch_, minimum_stream_epoch);
  }
}

std::vector<Stream*> GroupMember::list_restored_streams(const pb::Restore& restore) const {
  std::vector<Stream*> streams = list_streams();
  std::erase_if(streams, [&restore](const Stream* stream) { return is_skipped(restore, stream->get_id()); });
  return streams;
}

std::vector<StreamVolume*> GroupMember::list_restored_volumes(const pb::Restore& restore) const {
  std::vector<StreamVolume*> members = list_volumes();
  std::erase_if(members, [&restore](const StreamVolume* member) {
    return !is_volume_restored(restore.volume_ids(), member->id);
  });
  return members;
}

std::string GroupMember::find_restore_refusal(const pb::Restore& restore) const {
  if (record_.is_standby()) return "it has not finished the switchover";
  for (Stream* stream : list_restored_streams(restore)) {
    if (stream->has_missing_volume()) return stream->find_recording_error();
  }
  for (const StreamVolume* member : list_restored_volumes(restore)) {
    const Status status = member->volume.check_device_presence();
    if (!status && restore.id() != record_.restore_id()) return status.error().message;
  }
  // A fenced client can no longer write, so a failback disconnects it instead.
  if (restore.kind() == pb::Restore::KIND_FAILBACK || restore.phase() != pb::Restore::PHASE_PREPARE) return "";
  for (const StreamVolume* member : list_restored_volumes(restore)) {
    const LocalVolume& volume = member->volume;
    if (volume.is_refused()) return volume.get_refusal().message;
    if (std::string refusal = find_storage_refusal(volume, restore); !refusal.empty()) return refusal;
    std::string refusal =
        volume.get_clients().find_rollback_refusal(restore.caller_processes(), restore.forgets_clients());
    if (!refusal.empty()) return refusal;
  }
  return "";
}

void GroupMember::update_restore_intent(const pb::GroupSpec& spec) {
  const bool ignores_restore = record_.takeover_id() != 0 || list_restored_streams(spec.restore()).empty();
  const pb::Restore restore = ignores_restore ? pb::Restore() : spec.restore();
  if (restore_round_ && !restore_round_->is_for(restore)) restore_round_.reset();
  if (restore.id() != restore_.id()) {
    failback_states_.clear();
    restore_start_time_ = host_.runtime.get_monotonic_time();
    restore_progress_ = {};
  }
  if (restore.discards_unsaved_content()) {
    const bool is_discardable = std::ranges::count(restore.discarded_disk_set_ids(), disk_set_id_) != 0;
    for (const StreamVolume* member : list_volumes()) failback_states_[member->id].is_discardable = is_discardable;
  }
  restore_ = restore;
  restore_refusal_ = restore.id() == 0 ? "" : find_restore_refusal(restore);
  *record_.mutable_restored_volume_ids() = restore.volume_ids();
  const bool is_failback = restore.kind() == pb::Restore::KIND_FAILBACK;
  // The host has confirmed such a rollback earlier, although the state files that say so may not be open yet.
  const bool is_confirmed = !is_failback && restore.phase() != pb::Restore::PHASE_PREPARE;
  if (restore.id() != record_.restore_id())
    record_.set_restore_id(is_confirmed || restore_refusal_.empty() ? restore.id() : 0);
  // A rollback that is still being prepared can be cancelled, and has then changed nothing.
  if (record_.restore_id() == 0 || (!is_failback && restore.phase() == pb::Restore::PHASE_PREPARE)) return;
  begin_restore_generation();
}

void GroupMember::begin_restore_generation() {
  for (StreamVolume* member : list_restored_volumes(restore_)) {
    VolumeClients& clients = member->volume.get_clients();
    if (clients.get_restore_generation() == restore_.id()) continue;
    if (member->volume.is_refused()) clients.assume_remote_client_if_unrecorded();
    if (restore_.forgets_clients()) clients.forget_lost_clients();
    clients.begin_restore_generation(restore_.id());
    if (restore_.is_switchover()) clients.forget_stale_callers(restore_.caller_processes());
  }
}

void GroupMember::update_restore_round(const pb::GroupSpec& spec) {
  for (StreamVolume* member : list_restored_volumes(restore_))
    member->volume.get_clients().forget_stale_callers(restore_.caller_processes());
  if (record_.restore_id() == 0 || restore_round_ || !restore_refusal_.empty()) return;
  spdlog::info("restore_round_started group={} round={} phase={}", record_.name(), restore_.round(),
               pb::Restore::Phase_Name(restore_.phase()));
  restore_round_.emplace(host_, spec, list_restored_streams(restore_), restore_progress_, failback_states_,
                         on_report_change_);
}

void GroupMember::report_restore(pb::HostReport& report) const {
  pb::HostReport::RestoreProgress& progress = *report.mutable_restore();
  progress.set_id(restore_.id());
  progress.set_round(restore_.round());
  progress.set_is_done(restore_round_ && restore_round_->is_done() &&
                       std::ranges::none_of(list_restored_volumes(restore_), has_active_write));
  if (host_.runtime.get_monotonic_time() >= restore_start_time_ + kClientDisconnectGrace) {
    progress.set_refusal(restore_refusal_);
  }
  progress.set_transferred_bytes(restore_progress_.transferred_bytes);
  progress.set_remaining_bytes(restore_progress_.remaining_bytes);
  if (restore_round_) restore_round_->add_to_report(progress);
}

void GroupMember::report_role(pb::HostReport& report) const {
  report.set_active_pair_epoch(stored_record_.active_pair_epoch());
  report.set_takeover_id(stored_record_.takeover_id());
  report.set_takeover_refusal(role_.find_takeover_refusal(list_streams()));
  std::optional<MonotonicTime> last_write_time;
  for (Stream* stream : list_streams())
    last_write_time = std::max(last_write_time, stream->get_writer().get_last_write_time());
  if (last_write_time) report.set_last_write_age_us((host_.runtime.get_monotonic_time() - *last_write_time).count());
}

bool GroupMember::has_started() const {
  return is_attached_ && (record_.is_fenced() || record_.takeover_id() != 0 ||
                          std::ranges::all_of(list_streams(), &Stream::has_checked_epoch));
}

bool GroupMember::has_active_writes() const { return std::ranges::any_of(list_volumes(), has_active_write); }

pb::HostReport GroupMember::build_report() {
  if (!record_.is_quiesced() || !has_active_writes()) reported_spec_revision_ = applied_spec_revision_;
  pb::HostReport report;
  report.set_spec_revision(reported_spec_revision_);
  report.set_minimum_spec_revision(record_.minimum_spec_revision());
  report.set_mode_revision(applied_mode_revision_);
  report.set_disk_set_id(disk_set_id_);
  *report.mutable_spill() = build_spill_report(host_);
  const MonotonicTime now = host_.runtime.get_monotonic_time();
  MonotonicTime oldest_write_time = context_.lag.get_oldest_write_time().value_or(now);
  for (Stream* stream : list_streams()) {
    pb::HostReport::Stream& stream_report = *report.add_streams() = stream->build_report();
    if (stream_report.state() == pb::STREAM_STATE_REPLICATING && stream->get_writer().is_joining() &&
        !is_admissible(stream->get_writer(), record_)) {
      stream_report.set_state(pb::STREAM_STATE_INITIALIZING);
    }
    oldest_write_time = std::min(oldest_write_time, stream->get_writer().get_unprotected_time());
  }
  // A fenced host's writes never reach a point, and its coordinator may not know of the failover yet.
  report.set_is_lag_unknown(record_.is_fenced() || oldest_write_time == kUnknownWriteTime);
  if (!record_.is_fenced()) report.set_lag_us((now - std::max(oldest_write_time, start_time_)).count());
  if (restore_.id() != 0) report_restore(report);
  report_role(report);
  report.set_certificate_expiry_time_us(to_microseconds(host_.runtime.get_network().get_certificate_expiry_time()));
  return report;
}

Task<bool> GroupMember::wait_while_committing(std::function<bool()> is_finished) {
  const MonotonicTime deadline = host_.runtime.get_monotonic_time() + kDrainTimeout;
  MonotonicTime silence_deadline;
  std::optional<uint64_t> previous_sequence_sum;
  while (!is_finished()) {
    const MonotonicTime now = host_.runtime.get_monotonic_time();
    uint64_t sequence_sum = 0;
    for (Stream* stream : list_streams()) sequence_sum += stream->get_writer().get_committed_position().sequence;
    if (std::exchange(previous_sequence_sum, sequence_sum) != sequence_sum)
      silence_deadline = now + kDrainSilenceTimeout;
    if (now >= std::min(deadline, silence_deadline)) co_return false;
    co_await sleep_for(host_.runtime, kDrainPollInterval);
  }
  co_return true;
}

Task<> GroupMember::drain() {
  role_.stop_followers();
  const auto is_settled = [](Stream* stream) {
    const StreamWriter& writer = stream->get_writer();
    if (std::ranges::any_of(writer.list_volumes(), has_active_write)) return false;
    if (is_before_admission(writer) || writer.is_standby()) return true;
    const bool can_open_range =
        writer.is_recording() && !writer.is_paused() && !writer.is_suspended() && !writer.is_incomplete();
    return can_open_range ? writer.is_drained() : writer.get_buffered_bytes() == 0;
  };
  // The next process sends the rest, and clients wait until it runs.
  const MonotonicTime start_time = host_.runtime.get_monotonic_time();
  const auto initial_bytes = static_cast<double>(count_spilled_bytes(list_streams()));
  const auto is_spill_too_large = [&] {
    const Duration elapsed = host_.runtime.get_monotonic_time() - start_time;
    const double scheduled_bytes = initial_bytes * (1 - to_seconds(elapsed) / to_seconds(kDrainTimeout));
    return elapsed >= kDrainSampleTime && static_cast<double>(count_spilled_bytes(list_streams())) > scheduled_bytes;
  };
  co_await wait_while_committing(
      [&] { return std::ranges::all_of(list_streams(), is_settled) || is_spill_too_large(); });
}

Task<std::optional<pb::DetachHost>> GroupMember::stop(bool may_detach) {
  restore_round_.reset();
  context_.pipeline.stop();
  pb::DetachHost request;
  std::vector<Stream*> streams;
  for (Stream* stream : list_streams()) {
    StreamWriter& writer = stream->get_writer();
    stream->get_tasks().cancel_all();
    writer.get_acknowledgements()->fail(UINT64_MAX, {ErrorCode::kUnavailable, "the splitter is stopping"});
    for (const StreamVolume* member : writer.list_volumes()) {
      if (!member->mismatched.is_empty())
        (*request.mutable_mismatch_bytes())[stream->get_id()] += member->mismatched.get_total_bytes();
    }
    if (writer.is_joining() && !writer.is_drained()) {
      request.add_undrained_stream_ids(stream->get_id());
      undrained_streams_.push_back(stream);
    } else {
      streams.push_back(stream);
    }
  }
  // A write that hung storage still holds is never acknowledged, so no point needs it.
  may_detach = may_detach && is_attached_ && record_.restore_id() == 0 &&
               std::ranges::all_of(streams, [](Stream* stream) { return stream->get_writer().is_drained(); });
  if (may_detach) {
    for (Stream* stream : streams) stream->get_writer().seal_batch();
    may_detach = co_await wait_while_committing([&streams] {
      return std::ranges::none_of(streams,
                                  [](Stream* stream) { return stream->get_writer().has_uncommitted_batches(); });
    });
  }
  co_await store_backlogs(host_.runtime, list_streams());  // It marks the blocks of uncommitted records dirty.
  if (record_.restore_id() != 0) co_return std::nullopt;
  // A checkpoint that is late only keeps its volume's marks.
  const Status status = co_await run_final_checkpoints(host_.runtime, streams);
  if (!may_detach || (!status && !has_error_code(status, ErrorCode::kTimeout))) co_return std::nullopt;
  if (!co_await run_with_timeout(host_.runtime, kStopStorageTimeout, store_detachment())) co_return std::nullopt;
  *request.mutable_highest_gsn() = to_proto(context_.pipeline.get_highest_gsn());
  co_return request;
}

Task<> GroupMember::checkpoint_undrained_streams() {
  if (record_.restore_id() != 0 || undrained_streams_.empty()) co_return;
  std::ignore = co_await run_final_checkpoints(host_.runtime, undrained_streams_);
}

}  // namespace tidemark::splitter
