#include "coordinator/archiving/directory_verifier.h"

#include "archive/archive_location.h"
#include "control/store/keys.h"
#include "coordinator/archiving/group_definition.h"
#include "coordinator/spec_recovery.h"
#include "io/network/cluster_version.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

using Continuity = pb::LogContinuity;

// Another site that writes to the directory commits at least two definitions in this time.
constexpr Duration kObservationDuration = 10s;

bool is_required_for_new_points(const pb::StreamSpec& stream) {
  return is_active(stream) && !stream.is_joining() && !stream.is_excluded();
}

}  // namespace

// Such a record counts as alive until a ping has failed, but has reported no disk.
bool has_started(const ApplianceContext& context, const pb::ApplianceRecord& record) {
  return record.name() == context.config.name || context.membership.find_disk_capacity(record.name());
}

void DirectoryVerifier::apply_report(const pb::StreamArchiveReport& report) {
  Continuity continuity = report.continuity();
  // A primary of 0.6.0 makes no comparison, and writes without permission.
  if (!report.has_continuity() && report.has_position()) continuity.set_state(Continuity::STATE_CONTINUED);
  if (continuity.state() == Continuity::STATE_UNKNOWN) return;
  const bool has_changed = get_stream_state(report.stream_id()) != continuity.state();
  continuities_[report.stream_id()] = std::move(continuity);
  if (has_changed) changed_.notify_all();
}

void DirectoryVerifier::fill_request(pb::ExchangeArchiveState& request) const {
  request.set_is_directory_unverified(!is_verified_);
  for (const auto& [stream_id, continuity] : continuities_) {
    if (may_restart_logs_ && continuity.state() == Continuity::STATE_UNVERIFIABLE)
      request.add_restartable_stream_ids(stream_id);
  }
}

DirectoryVerifier::State DirectoryVerifier::get_stream_state(StreamId stream_id) const {
  const auto entry = continuities_.find(stream_id);
  return entry == continuities_.end() ? Continuity::STATE_UNKNOWN : entry->second.state();
}

bool DirectoryVerifier::has_stream(std::initializer_list<State> states, Scope scope) const {
  const auto spec = group_.store.get_spec();
  return std::ranges::any_of(spec->streams(), [&](const pb::StreamSpec& stream) {
    return (scope == Scope::kAll || is_required_for_new_points(stream)) &&
           std::ranges::count(states, get_stream_state(stream.id())) != 0;
  });
}

bool DirectoryVerifier::has_mismatch() const {
  return has_stream({Continuity::STATE_BEHIND, Continuity::STATE_UNVERIFIABLE, Continuity::STATE_DIVERGED});
}

DirectoryVerifier::State DirectoryVerifier::combine_states(const pb::ArchivedGroup& definition) const {
  const auto spec = group_.store.get_spec();
  // A fork without a new point would hide the newer points of its parent.
  if (has_stream({Continuity::STATE_BEHIND}, Scope::kRequired)) return Continuity::STATE_BEHIND;
  if (has_stream({Continuity::STATE_DIVERGED})) return Continuity::STATE_DIVERGED;
  const Gsn latest_gsn = group_.copies.get_points().find_latest_point().value_or(Point()).gsn;
  const State mismatch =
      latest_gsn > get_last_defined_gsn(definition) ? Continuity::STATE_DIVERGED : Continuity::STATE_BEHIND;
  if (has_stream({Continuity::STATE_BEHIND})) return mismatch;
  if (has_stream({Continuity::STATE_UNVERIFIABLE})) return Continuity::STATE_UNVERIFIABLE;
  if (std::ranges::any_of(spec->streams(), [&](const pb::StreamSpec& stream) {
        return !stream.is_joining() && get_stream_state(stream.id()) == Continuity::STATE_UNKNOWN;
      }))
    return Continuity::STATE_UNKNOWN;
  if (has_stream({Continuity::STATE_CONTINUED}) || definition.layouts().empty()) return Continuity::STATE_CONTINUED;
  // Empty logs prove nothing if the archive's streams have replaced those of the specification.
  const auto is_specified = [&](const auto& volume) { return find_stream(*spec, volume.stream_id()) != nullptr; };
  return std::ranges::all_of(definition.layouts().rbegin()->volumes(), is_specified) ? Continuity::STATE_CONTINUED
                                                                                     : mismatch;
}

bool DirectoryVerifier::is_copy_of_writer(const pb::ArchivedGroup& definition) const {
  std::vector<pb::ApplianceRecord> appliances = group_.appliance.membership.list_appliances();
  std::erase_if(appliances, [&](const pb::ApplianceRecord& record) { return !has_started(group_.appliance, record); });
  const auto is_listed_machine = [&](const auto& record) { return may_list_machine(definition, record.machine_id()); };
  const auto is_listed_directory = [&](const pb::ApplianceRecord& record) {
    return record.data_directory_id() == 0 || definition.data_directory_ids().empty() ||
           std::ranges::count(definition.data_directory_ids(), record.data_directory_id()) != 0;
  };
  // An empty disk has another identifier too, but continues no log.
  return std::ranges::none_of(appliances, is_listed_machine) ||
         (has_stream({Continuity::STATE_CONTINUED}) && std::ranges::none_of(appliances, is_listed_directory));
}

bool DirectoryVerifier::mark_verified() {
  observation_.reset();
  may_restart_logs_ = has_no_writer_ = false;
  if (!std::exchange(is_verified_, true)) changed_.notify_all();
  return true;
}

Task<Result<bool>> DirectoryVerifier::verify_directory(archive::Archive opened, const DefinitionLog& log) {
  const uint64_t group_id = group_.store.get_group_id();
  if (log.get_sequence_number() == 0 && !is_verified_) CO_RETURN_IF_ERROR(co_await replace_deleted_directory(opened));
  State state = combine_states(log.get_definition());
  // A copy of a stopped deployment continues the logs just like the original, which may start later.
  const bool is_copy = !is_verified_ && is_copy_of_writer(log.get_definition());
  if (is_copy && (state == Continuity::STATE_CONTINUED || state == Continuity::STATE_UNVERIFIABLE))
    state = Continuity::STATE_DIVERGED;
  if (state == Continuity::STATE_CONTINUED || (state == Continuity::STATE_UNKNOWN && is_verified_))
    co_return mark_verified();
  is_verified_ = false;
  if (has_stream({Continuity::STATE_BEHIND, Continuity::STATE_DIVERGED}, Scope::kRequired))
    CO_RETURN_IF_ERROR(co_await fence_restored_exports(group_, log.get_definition().spec()));
  if (!observation_ || observation_->state != state) {
    observation_.reset();
    may_restart_logs_ = false;
    std::optional<ArchivedGroups> directories;
    if (state != Continuity::STATE_UNKNOWN) {
      CO_ASSIGN_OR_RETURN(directories, co_await list_archived_groups(opened, group_id));
      // An unverifiable log is no evidence of a restore, so the current directory can be that of a drill.
      if (state != Continuity::STATE_UNVERIFIABLE) CO_RETURN_IF_ERROR(co_await adopt_current_directory(*directories));
    }
    observation_ = {state, group_.runtime.get_monotonic_time(), log.get_sequence_number(), std::move(directories)};
  }
  const bool is_observed = group_.runtime.get_monotonic_time() >= observation_->start_time + kObservationDuration;
  const bool is_quiet = !has_other_writer(observation_->definition_number, log.get_sequence_number());
  if (state == Continuity::STATE_UNKNOWN) {
    // A stream without a primary must not keep the others from being archived.
    const bool has_proof = has_stream({Continuity::STATE_CONTINUED}) || log.get_sequence_number() == 0;
    if (is_observed && is_quiet && has_proof && !is_copy) co_return mark_verified();
    if (!is_quiet) observation_.reset();
    co_return false;
  }
  if (is_observed) has_no_writer_ = is_quiet && state != Continuity::STATE_UNVERIFIABLE;
  if (state == Continuity::STATE_BEHIND) {
    if (is_observed) observation_.reset();
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "it has points that this site's journal lacks, as after a restore from a backup; uploads "
                         "resume in a new directory once the group has a new point");
  }
  // Once the group has a fork, this site may have adopted the directory, or may have missed its replacement.
  const bool has_fork =
      std::ranges::any_of(observation_->directories.value().definitions, &pb::ArchivedGroup::has_fork);
  if (is_observed && state == Continuity::STATE_UNVERIFIABLE && is_quiet && !has_fork) {
    if (!std::exchange(may_restart_logs_, true)) changed_.notify_all();
    co_return false;
  }
  if (is_observed) CO_RETURN_IF_ERROR(co_await fork_directory(log));
  co_return make_error(ErrorCode::kFailedPrecondition, "{}; uploads resume within {}, after a check for another writer",
                       is_copy ? "other machines or data directories have written it"
                               : "this site's journal does not continue the archived history",
                       format_duration(2 * kObservationDuration));
}

Task<Status> DirectoryVerifier::replace_deleted_directory(archive::Archive opened) {
  const uint64_t group_id = group_.store.get_group_id();
  CO_ASSIGN_OR_RETURN(const ArchivedGroups directories, co_await list_archived_groups(opened, group_id));
  const pb::ArchivedGroup* current = find_current_definition(directories, group_id);
  const bool is_new_fork =
      current != nullptr && location_.directory_id() != 0 &&
      find_predecessor(group_.store.get_spec()->archive_fork(), archive::get_directory_id(*current)) != nullptr;
  // Only the deletion of its parent has made a drill's fork current.
  if (is_new_fork || (current != nullptr && has_forked_beside_writer(*current))) co_return Status();
  co_return co_await adopt_current_directory(directories);
}

Task<Status> DirectoryVerifier::adopt_current_directory(const ArchivedGroups& directories) {
  const pb::ArchivedGroup* current = find_current_definition(directories, group_.store.get_group_id());
  if (current == nullptr || archive::get_directory_id(*current) == archive::get_directory_id(location_))
    co_return Status();
  co_return co_await change_directory([&](pb::GroupSpec& spec) { adopt_directory(spec, *current); });
}

Task<Status> DirectoryVerifier::fork_directory(const DefinitionLog& log) {
  ForkRequest request{.last_defined_gsn = get_last_defined_gsn(log.get_definition()),
                      .journal_gsn = group_.copies.get_points().find_newest_label().value_or(Point()).gsn,
                      .has_other_writer = has_other_writer(observation_->definition_number, log.get_sequence_number())};
  for (const auto& [stream_id, continuity] : continuities_) request.continuities.push_back(continuity);
  request.fork = build_fork(location_, observation_->directories.value(), group_.runtime.generate_random());
  const Status status = co_await change_directory([&](pb::GroupSpec& spec) { fork_archive(spec, request); });
  if (group_.store.get_spec()->archive_fork().directory_id() == request.fork.directory_id()) {
    TIDEMARK_PROBE("archive_forked");
    group_.record_event(
        "archive_forked",
        fmt::format("the journal does not continue the archived history id={}{}, so the group now writes to id={}",
                    format_id(archive::get_directory_id(location_)),
                    request.has_other_writer ? ", to which another site writes" : "",
                    format_id(request.fork.directory_id())));
  }
  co_return status;
}

Task<Status> DirectoryVerifier::change_directory(std::function<void(pb::GroupSpec&)> change) {
  if (group_.runtime.get_cluster_version().get_storage_version() < kArchiveForkClusterVersion) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "this site's journal does not continue the archived history, and a new directory needs "
                         "cluster_version={}; run `upgrade finalize`, or give the group another archive URL",
                         kArchiveForkClusterVersion);
  }
  CO_RETURN_IF_ERROR(co_await group_.store.commit_change_with_timeout([&](GroupDraft& draft) -> Status {
    if (archive::is_same_location(archive::get_own_location(*draft.spec), location_)) change(draft.spec.edit_value());
    return {};
  }));
  co_return make_error(ErrorCode::kStaleEpoch, "the group has another directory in archive={}", location_.url());
}

}  // namespace tidemark::coordinator
