#include "splitter/standby/volume_follower.h"

#include "base/log.h"
#include "nbd/nbd_uri.h"
#include "splitter/restore/volume_failback.h"
#include "splitter/standby/copied_writes.h"

namespace tidemark::splitter {
namespace {

// No signal announces a refusal or a foreign write.
constexpr Duration kFollowerPollInterval = 500ms;
constexpr Duration kFollowerRetryDelay = 500ms;
// For all of a host's volumes in one group; see pb::FollowOrder::is_throttled.
constexpr uint64_t kThrottledBytesPerSecond = 16 * kMebibyte;

// Whether the volume may have writes of a failover that a restore of the journal's site has lost.
bool has_later_generation(const StandbyState& state, const FollowTarget& target) {
  const Gsn newest_gsn = std::max(from_proto(state.applied_gsn()), from_proto(state.target_gsn()));
  return state.paired_stream_id() == target.volume.stream_id() &&
         get_generation(newest_gsn.term) > get_generation(from_proto(target.volume.gsn()).term);
}

}  // namespace

std::optional<FollowTarget> FollowContext::find_target(const std::string& volume_name) const {
  const auto volume = std::ranges::find(order.volumes(), volume_name, &pb::PairedVolume::name);
  if (order.epoch() != pair_epoch || volume == order.volumes().end()) return std::nullopt;
  return FollowTarget{order.follow_id(), *volume};
}

VolumeFollower::VolumeFollower(HostContext& host, FollowContext& context, Stream& stream, StreamVolume& member,
                               bool is_as_handed_over)
    : host_(host),
      context_(context),
      stream_(stream),
      member_(member),
      volume_(member.volume),
      is_as_handed_over_(is_as_handed_over),
      foreign_write_count_(volume_.get_foreign_write_count()) {
  if (volume_.get_state().has_foreign_writer() || volume_.get_trust().get_baseline() == TrustState::kUnknown)
    discard_progress();
  tasks_.spawn(run());
}

Task<> VolumeFollower::run() {
  while (member_.is_member()) {
    const Status status = co_await run_step();
    const std::string problem = status ? "" : status.error().message;
    if (std::exchange(problem_, problem) != problem && !status)
      spdlog::warn("standby_step_failed volume={} error={}", volume_.get_name(), problem);
    if (!status) co_await sleep_for(host_.runtime, kFollowerRetryDelay);
  }
}

Task<Status> VolumeFollower::run_step() {
  if (detect_foreign_write()) discard_progress();
  const std::optional<FollowTarget> target = context_.find_target(volume_.get_name());
  if (context_.activation && has_applied_cut(get_state(), *context_.activation)) {
    if (!has_finished_activation()) co_return co_await store_activation();
  } else if (context_.activation && !volume_.get_state().has_standby()) {
    if (!has_finished_activation()) co_return co_await examine_unknown_disk();
  } else if (!is_overwritable(volume_.get_state()) || volume_.is_refused()) {
    // After an activation, such a disk may hold production's newest writes.
    if (target && !context_.activation) co_return co_await acquire_disk();
  } else if (target && !context_.activation && has_later_generation(get_state(), *target) &&
             std::ranges::count(context_.order.discarded_disk_ids(), disk_id_) == 0) {
    // A repeated failover reuses the lost generation, so the stored target must exceed every generation.
    edit_state().clear_applied_gsn();
    *edit_state().mutable_target_gsn() = to_proto(kMaximumGsn);
    if (from_proto(stored_state_.target_gsn()) != kMaximumGsn) CO_RETURN_IF_ERROR(co_await store_state());
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "standby volume={} at path={} may hold writes of a failover that the journal has lost; copy "
                         "what you need from the disk, and discard it with `standby add --overwrite`",
                         volume_.get_name(), volume_.get_config().path);
  } else if (target) {
    if (!has_applied_target(get_state(), *target) || get_state().applied_size_bytes() < volume_.get_size())
      co_return co_await wait_for_first(copy_target(*target), wait_for_other_target(*target));
    if (!has_applied_target(stored_state_, *target)) co_return co_await store_state();
  }
  problem_.clear();
  co_await wait_for_signal(host_.runtime, context_.changed, kFollowerPollInterval);
  co_return Status();
}

bool VolumeFollower::detect_foreign_write() {
  return std::exchange(foreign_write_count_, volume_.get_foreign_write_count()) != volume_.get_foreign_write_count();
}

void VolumeFollower::discard_progress() {
  is_as_handed_over_ = false;
  stored_state_.Clear();
  if (!volume_.get_state().has_standby()) return;
  edit_state().clear_applied_gsn();
  edit_state().clear_activated_epoch();
}

Status VolumeFollower::check_writable() const {
  if (!member_.is_member())
    return make_error(ErrorCode::kFailedPrecondition, "volume={} has left its group", volume_.get_name());
  if (volume_.is_refused()) return std::unexpected(volume_.get_refusal());
  return {};
}

Task<Status> VolumeFollower::store_state() {
  CO_RETURN_IF_ERROR(co_await volume_.get_store().persist_state());
  stored_state_ = get_state();
  context_.on_progress();
  co_return Status();
}

Task<Status> VolumeFollower::store_activation() {
  const uint32_t pair_epoch = context_.pair_epoch;
  co_await volume_.inspect_storage();
  if (!member_.is_member() || volume_.get_foreign_write_count() != foreign_write_count_) co_return Status();
  edit_state().set_activated_epoch(pair_epoch);
  co_return co_await store_state();
}

// The volume has lost its state since it reported the cut. If it has data, that may be production's, and the old-disk
// checks decide. They need the other site, so a blank disk is refused here.
Task<Status> VolumeFollower::examine_unknown_disk() {
  CO_ASSIGN_OR_RETURN(const bool is_blank, co_await is_volume_blank(volume_));
  if (is_blank && member_.is_member()) edit_state().set_content(StandbyState::CONTENT_UNSAVED);
  has_unknown_data_ = !is_blank;
  context_.on_progress();
  co_return Status();
}

Task<Status> VolumeFollower::check_overwrite_is_permitted() {
  const pb::VolumeState& state = volume_.get_state();
  if (!state.has_standby() && volume_.get_clients().export_count != 0) {
    co_return make_error(ErrorCode::kFailedPrecondition, "standby volume={} has a client; disconnect it",
                         volume_.get_name());
  }
  // A disk that contradicts its own state file may be an unrelated one. A new membership has no such evidence.
  const bool is_same_disk = volume_.has_passed_examination() || volume_.get_trust().get_baseline() == TrustState::kNew;
  const bool has_unsaved_writes = state.has_standby() && !is_overwritable(state);
  if ((is_overwritable(state) && is_same_disk && volume_.get_file().is_open()) ||
      (std::ranges::count(context_.order.discarded_disk_ids(), disk_id_) > 0 && !has_unsaved_writes)) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const bool is_blank, co_await is_volume_blank(volume_));
  if (is_blank) co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition, "standby volume={} at path={} {} `standby add --overwrite`",
                       volume_.get_name(), volume_.get_config().path,
                       has_unsaved_writes
                           ? "may hold production writes that no journal has; to discard them, run "
                             "`standby remove` and then"
                           : "holds data that is not known to be a copy of the volume; to discard it, run");
}

Task<Status> VolumeFollower::acquire_disk() {
  CO_RETURN_IF_ERROR(co_await check_overwrite_is_permitted());
  if (!member_.is_member() || context_.activation) co_return Status();
  discard_progress();
  edit_state().set_content(StandbyState::CONTENT_COPY);
  edit_state().set_group(volume_.get_state().group().name());
  if (!volume_.is_refused()) co_return Status();

  TIDEMARK_PROBE("splitter_standby_disk_replaced");
  spdlog::warn("standby_disk_replaced volume={} cause={}", volume_.get_name(), volume_.get_trust().get_refusal_cause());
  // The stream's checks in progress apply to the previous content.
  if (!stream_.is_blocked()) stream_.replace_epoch();
  member_.writer.mark_unverified(member_, ExtentSet({0, volume_.get_size()}), pb::GAP_REASON_SWITCHOVER);
  CO_RETURN_IF_ERROR(co_await volume_.prepare_replacement());
  // The volume supersedes every record of its stream, whose copies may be unreachable.
  CO_RETURN_IF_ERROR(co_await volume_.finish_replacement(kMaximumGsn, volume_.get_state().group().generation()));
  stream_.retry_blocked_epoch();
  co_return Status();
}

Task<Status> VolumeFollower::wait_for_other_target(FollowTarget target) {
  // A new coordinator has no order at first.
  while (context_.find_target(volume_.get_name()).value_or(target).has_same_image(target))
    co_await context_.changed.wait();
  co_return Status();
}

Task<Status> VolumeFollower::copy_target(FollowTarget target) {
  disk_id_ = host_.runtime.generate_random();
  co_await volume_.get_file().wait_for_current_writes();  // Of a cancelled copy.
  CO_RETURN_IF_ERROR(check_writable());
  // This direction's specification follows later, and only while the other site is up.
  if (volume_.get_size() < target.volume.size_bytes())
    CO_RETURN_IF_ERROR(co_await stream_.grow_volume(member_, target.volume.size_bytes()));
  CO_RETURN_IF_ERROR(check_writable());

  const uint64_t size_bytes = volume_.get_size();
  const uint64_t known_bytes = std::min(get_state().applied_size_bytes(), size_bytes);
  const std::optional<Gsn> base_gsn = begin_copy(edit_state(), target, is_as_handed_over_);
  is_target_stored_ = false;
  VolumeComparer comparer(host_, member_, context_.slots, target.volume);
  ImageCopier copier(comparer, from_proto(target.volume.gsn()), progress_,
                     std::bind_front(&VolumeFollower::write_blocks, this));
  if (base_gsn) {
    CO_RETURN_IF_ERROR(co_await copier.copy_changes_without_comparison(*base_gsn));
    CO_RETURN_IF_ERROR(co_await copier.copy_ranges(ExtentSet({known_bytes, size_bytes - known_bytes})));
  } else {
    TIDEMARK_PROBE("splitter_standby_volume_compared");
    spdlog::info("standby_comparison_started volume={} gsn={}", volume_.get_name(), from_proto(target.volume.gsn()));
    CO_RETURN_IF_ERROR(co_await copier.copy_volume());
  }
  CO_RETURN_IF_ERROR(co_await volume_.get_file().sync());
  co_await volume_.inspect_storage();
  CO_RETURN_IF_ERROR(check_writable());
  if (const std::string problem = volume_.describe_storage_problem(); !problem.empty())
    co_return make_error(ErrorCode::kUnavailable, "{}", problem);
  if (volume_.get_foreign_write_count() != foreign_write_count_) co_return Status();
  finish_copy(edit_state(), size_bytes);
  co_return co_await store_state();
}

Task<> VolumeFollower::wait_for_throttle(const std::vector<LocalWrite>& writes) {
  const MonotonicTime now = host_.runtime.get_monotonic_time();
  context_.throttle_end_time = std::max(context_.throttle_end_time, now);
  for (const LocalWrite& write : writes)
    context_.throttle_end_time += Duration(write.data.size() * Duration(1s).count() / kThrottledBytesPerSecond);
  co_await wait_until(host_.runtime, context_.changed, context_.throttle_end_time - now,
                      [this] { return !context_.order.is_throttled(); });
}

Task<Status> VolumeFollower::write_blocks(std::vector<LocalWrite> writes) {
  if (context_.order.is_throttled()) co_await wait_for_throttle(writes);
  CO_RETURN_IF_ERROR(check_writable());
  if (!is_target_stored_) {
    edit_state().set_content(StandbyState::CONTENT_COPY);
    // One store then has the target and the marks.
    for (const LocalWrite& write : writes) volume_.get_store().get_intents().mark_write(write.extent);
    CO_RETURN_IF_ERROR(co_await volume_.get_store().persist_state());
    is_target_stored_ = true;
  }
  co_return co_await execute_copied_writes(volume_, std::move(writes), [this] { return check_writable(); });
}

bool VolumeFollower::has_finished_activation() const {
  if (!context_.activation) return false;
  if (!volume_.get_state().has_standby()) return has_unknown_data_ || volume_.is_refused();
  if (has_applied_cut(get_state(), *context_.activation)) return stored_state_.activated_epoch() == context_.pair_epoch;
  const bool lacks_source = context_.pairing.id() == 0 || (context_.order.epoch() == context_.pair_epoch &&
                                                           !context_.find_target(volume_.get_name()));
  return lacks_source || volume_.is_refused() || !is_overwritable(volume_.get_state());
}

bool VolumeFollower::is_seeded() const {
  return is_exact_image(get_state()) && is_exact_image(stored_state_) &&
         from_proto(stored_state_.applied_gsn()) == from_proto(get_state().applied_gsn()) &&
         volume_.get_trust().get_state() == TrustState::kKnown && member_.writer.has_committed_every_block();
}

pb::FollowPairedJournal::Volume VolumeFollower::build_report() const {
  pb::FollowPairedJournal::Volume report;
  report.set_name(volume_.get_name());
  report.set_disk_id(disk_id_);
  report.set_nbd_uri(format_nbd_uri(host_.config.nbd_address, volume_.get_name()));
  if (stored_state_.has_applied_gsn() && !volume_.is_refused() &&
      volume_.get_foreign_write_count() == foreign_write_count_) {
    report.set_follow_id(stored_state_.follow_id());
    report.set_paired_volume_id(stored_state_.paired_volume_id());
    *report.mutable_applied_gsn() = stored_state_.applied_gsn();
    if (is_seeded()) *report.mutable_seeded_gsn() = to_proto(member_.writer.get_committed_gsn());
  }
  uint64_t unseeded_bytes =
      member_.dirty.get_total_bytes() + member_.unverified.get_total_bytes() + member_.buffered_bytes;
  if (volume_.get_trust().get_state() != TrustState::kKnown) {
    const uint64_t compared_bytes = volume_.get_state().trust().comparison().compared_bytes();
    unseeded_bytes += volume_.get_size() - std::min(volume_.get_size(), compared_bytes);
  }
  report.set_unseeded_bytes(std::min(unseeded_bytes, volume_.get_size()));
  report.set_remaining_bytes(progress_.remaining_bytes);
  report.set_transferred_bytes(progress_.transferred_bytes);
  report.set_problem(problem_);
  if (problem_.empty() && get_state().has_target_gsn())
    report.set_problem(host_.paired_journal.get_stream(get_state().paired_stream_id()).get_problem());
  return report;
}

}  // namespace tidemark::splitter
