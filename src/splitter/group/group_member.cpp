#include "splitter/group/group_member.h"

#include "base/log.h"
#include "io/system/machine_id.h"
#include "protocol/group_spec.h"
#include "protocol/sync_mode.h"
#include "splitter/group/replication_report.h"
#include "splitter/standby/mode_override.h"

namespace tidemark::splitter {

GroupMember::GroupMember(HostContext& host, pb::GroupRecord record, Callbacks callbacks)
    : host_(host),
      on_report_change_(std::move(callbacks.on_report_change)),
      record_(std::move(record)),
      streams_(host, {.pipeline = pipeline_, .lag = lag_, .send_horizon = send_horizon_, .admission = admission_},
               {.on_epoch_recorded = [this](uint64_t epoch) { recorded_epoch_ = epoch; },
                .on_epoch_superseded = std::move(callbacks.on_epoch_superseded)}) {
  update_admission();
}

void GroupMember::set_coordinator(const std::string& address) {
  pipeline_.set_coordinator(address);
  role_.set_coordinator(address);
}

void GroupMember::adopt_volume(LocalVolume& volume) {
  adopt_record(volume.get_state().group());
  record_store_.merge_restored_volume(volume);
  admission_.update_restored_volume_ids(record_, record_store_.get_stored_record());
  streams_.find_or_create_stream(volume.get_state().stream_id(), record_).add_volume(volume);
  for (StreamVolume* member : list_volumes()) role_.adopt_volume(member->volume);
  record_store_.propagate_asynchronous_mode();
  disk_set_id_ = host_.runtime.generate_random();
  has_changed_volumes_ = true;
  on_report_change_();
}

// If `record` follows the applied specification, that is from a restored source etcd, and must neither repeat nor
// abandon a restore.
void GroupMember::adopt_later_spec_revision(const pb::GroupRecord& record) {
  if (record.minimum_spec_revision() <= std::max(record_.minimum_spec_revision(), applied_spec_revision_)) return;
  record_.set_minimum_spec_revision(record.minimum_spec_revision());
  record_.set_is_quiesced(record.is_quiesced());
  record_.set_restore_id(record.restore_id());
  *record_.mutable_restored_volume_ids() = record.restored_volume_ids();
  restore_.discard_assignment();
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
  record_store_.replace_record(record);
  for (Stream* stream : list_streams()) {
    stream->get_writer().set_mode(record.mode(), record.mode_revision(), get_session_revision(record));
    stream->get_writer().get_acknowledgements()->hold_until_session();
    stream->get_writer().set_suspended(record.restore_id() != 0);
    stream->get_writer().set_standby(record.is_standby());
  }
  update_admission();
}

void GroupMember::detach_volume(LocalVolume& volume) {
  restore_.remove_volume(volume.membership->id);
  role_.remove_volume(*volume.membership);
  streams_.get_stream(volume.membership->writer.get_stream_id()).detach_volume(*volume.membership);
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
  record_store_.set_epoch(epoch);
  CO_RETURN_IF_ERROR(check_stream_ownership(assignment.foreign_stream_ids()));
  update_ordering(assignment);
  for (const Status& status : std::vector{check_spec_revision(spec.revision()), role_.check_spec(spec)}) {
    if (status) continue;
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
    Status status = co_await streams_.find_or_create_stream(stream_spec.id(), record_)
                        .apply_spec(stream_spec, record_, spec.restore().reclaimed_volume_id());
    if (!status && stream_spec.is_joining()) has_incomplete_joining_stream = true;
    if (!status && !stream_spec.is_joining()) completeness = std::move(status);
  }
  has_incomplete_joining_stream_ = has_incomplete_joining_stream;
  CO_RETURN_IF_ERROR(check_spec_revision(spec.revision()));  // A volume may have been opened meanwhile.
  restore_.update_intent(spec, disk_set_id_);
  update_admission();
  CO_RETURN_IF_ERROR(co_await record_store_.store_record());
  // The gap would otherwise begin at the last watermark, which is up to an idle interval old.
  if (restore_.keeps_ranges_open() && !spec.restore().keeps_ranges_open()) co_await pipeline_.extend_ranges();
  if (has_changed_volumes_) co_return make_error(ErrorCode::kUnavailable, "a volume was opened meanwhile");

  start_streams(assignment, minimum_stream_epoch);
  if (!role_.is_overwriting_suspended()) restore_.update_round(spec);
  role_.start_followers(list_streams());
  is_attached_ = true;
  has_applied_spec_ = true;
  applied_spec_revision_ = spec.revision();
  applied_mode_revision_ = record_.mode_revision();
  update_admission();
  CO_RETURN_IF_ERROR(restore_.check_intent());
  co_return completeness;
}

// The source etcd is older than the host's record. Production continues until the current specification arrives.
Task<Status> GroupMember::apply_ordering_only() {
  CO_RETURN_IF_ERROR(co_await record_store_.store_record());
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
    record_.set_mode_revision(assignment.mode_revision());
    set_group_mode(record_, assignment.mode());
    record_.set_session_revision(assignment.session_revision());
  }
  record_.set_restart_count(std::max(record_.restart_count(), assignment.restart_count()));
  // An older specification is from a restored etcd, which needs this record to repeat the abort.
  if (assignment.spec().revision() >= record_.aborted_spec_revision())
    record_.set_aborted_spec_revision(assignment.is_write_stop_aborted() ? assignment.spec().revision() : 0);
  record_.set_is_detached(false);
}

void GroupMember::update_role(const pb::Assignment& assignment) {
  role_.apply_assignment(assignment, list_streams());
  if (record_.is_standby() && restore_.is_switchover()) restore_.begin_restore_generation();
  if (record_.takeover_id() != 0 || role_.is_overwriting_suspended()) restore_.cancel_round();
  if (record_.takeover_id() != 0) stop_replication();
}

void GroupMember::update_record(const pb::GroupSpec& spec) {
  const bool is_served_here = spec.serving_site() == pb::SERVING_SITE_SOURCE;
  const auto is_new = [this](const pb::StreamSpec& stream) {
    return is_active(stream) && !streams_.has_stream(stream.id());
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
  record_.set_is_paired(spec.has_pairing());
  record_.set_replacement_generation(spec.history().replacement_generation());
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
    restore_.cancel_round();
    role_.remove_stream(*stream);
    stream->confirm_rollback(stream_spec);
    stream->release_volumes();
    streams_.remove_stream(stream->get_id());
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
  record_store_.store_record_in_background();
}

void GroupMember::refuse_as_duplicate(const std::string& message) {
  if (is_duplicate()) return;
  spdlog::error("duplicate_splitter_refused group={} error={}", record_.name(), message);
  duplicate_refusal_ = Error{ErrorCode::kPermissionDenied, message};
  restore_.cancel_round();
  stop_replication();
  update_admission();
}

void GroupMember::set_awaiting_acceptance(bool is_awaiting) {
  if (std::exchange(is_awaiting_acceptance_, is_awaiting) || !is_awaiting) return;
  spdlog::error(
      "machine_not_accepted group={}: writes wait; if the host has moved here, run `tidemark host accept {} {}`",
      record_.name(), host_.config.name, host_.config.machine_id);
  restore_.cancel_round();
  stop_replication();
  update_admission();
}

bool GroupMember::has_machine_changed() const {
  const std::string& stored_id = record_store_.get_stored_record().machine_id();
  return !stored_id.empty() && !may_be_same_machine(stored_id, host_.config.machine_id);
}

void GroupMember::stop_replication() {
  pipeline_.stop();
  for (Stream* stream : list_streams()) stream->close_epoch();
}

void GroupMember::update_admission() {
  const auto is_standby = [](Stream* stream) { return stream->get_writer().is_standby(); };
  admission_.update_restrictions(record_, record_store_.get_stored_record(),
                                 {.host_name = host_.config.name,
                                  .duplicate_refusal = duplicate_refusal_,
                                  .is_attached = is_attached_,
                                  .is_awaiting_acceptance = is_awaiting_acceptance_,
                                  .has_machine_changed = has_machine_changed(),
                                  .has_standby_stream = std::ranges::any_of(list_streams(), is_standby)});
  if (const std::optional<Error>& refusal = admission_.get_fence_refusal()) {
    for (Stream* stream : list_streams()) stream->get_writer().fail_pending_writes(*refusal);
  }
  host_.changed.notify_all();
}

void GroupMember::start_streams(const pb::Assignment& assignment, uint64_t minimum_stream_epoch) {
  const pb::GroupSettings& settings = assignment.spec().settings();
  if (host_.config.compression_stage == CompressionStage::kSplitter) {
    const Codec codec = settings.uses_zstd() ? Codec::kZstd : Codec::kLz4;
    for (Stream* stream : list_streams()) stream->get_writer().set_codec(codec);
  }
  const bool may_replicate =
      !record_.is_fenced() && record_.takeover_id() == 0 && get_generation(epoch_) == record_.generation();
  if (may_replicate) pipeline_.start(assignment);
  for (Stream* stream : list_streams()) {
    stream->apply_settings(record_, settings.is_paused(), restore_.is_overwriting_stream(stream->get_id()),
                           assignment.spec().restore().keeps_ranges_open());
    if (assignment.mode_revision() == record_.mode_revision()) {
      stream->get_writer().get_acknowledgements()->set_awaits_sessions(assignment.awaits_sessions());
    }
    stream->set_detached_coverage(assignment.detached_coverage());
    if (may_replicate) stream->open_epoch(epoch_, minimum_stream_epoch);
  }
}

bool GroupMember::has_started() const {
  return is_attached_ && (record_.is_fenced() || record_.takeover_id() != 0 ||
                          std::ranges::all_of(list_streams(), &Stream::has_checked_epoch));
}

pb::HostReport GroupMember::build_report() {
  if (!record_.is_quiesced() || std::ranges::none_of(list_volumes(), &StreamVolume::has_active_write))
    reported_spec_revision_ = applied_spec_revision_;
  pb::HostReport report = build_replication_report(host_, streams_, record_, lag_, start_time_);
  report.set_spec_revision(reported_spec_revision_);
  report.set_minimum_spec_revision(record_.minimum_spec_revision());
  if (!record_.is_fenced() && !record_.is_standby()) report.set_served_generation(record_.generation());
  if (record_.is_fenced() && record_.takeover_id() == 0) report.set_fenced_generation(record_.generation());
  report.set_generation(record_.generation());
  report.set_replacement_generation(record_.replacement_generation());
  report.set_mode_revision(applied_mode_revision_);
  report.set_disk_set_id(disk_set_id_);
  restore_.add_to_report(report);
  report.set_active_pair_epoch(record_store_.get_stored_record().active_pair_epoch());
  report.set_takeover_id(record_store_.get_stored_record().takeover_id());
  report.set_prepared_takeover_id(role_.get_proposed_takeover_id());
  report.set_takeover_refusal(role_.find_takeover_refusal(list_streams()));
  report.set_certificate_expiry_time_us(to_microseconds(host_.runtime.get_network().get_certificate_expiry_time()));
  return report;
}

Task<> GroupMember::drain_streams() {
  role_.stop_followers();
  co_await shutdown_.drain_streams();
}

Task<std::optional<pb::DetachHost>> GroupMember::stop_streams(bool may_detach) {
  restore_.cancel_round();
  pipeline_.stop();
  co_return co_await shutdown_.stop_streams(may_detach && is_attached_);
}

}  // namespace tidemark::splitter
