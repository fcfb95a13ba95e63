#include "coordinator/archiving/archive_operations.h"

#include "archive/stream_upkeep.h"
#include "base/scope_exit.h"
#include "coordinator/archiving/archive_status.h"
#include "coordinator/archiving/archived_history.h"
#include "coordinator/archiving/group_archiver.h"
#include "coordinator/archiving/group_definition.h"
#include "coordinator/commands/arguments.h"
#include "coordinator/pairing/paired_settings.h"
#include "coordinator/retention/kept_points.h"
#include "protocol/group_lock.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kObjectLockTimeout = 30s;
constexpr Duration kArchivePollInterval = 200ms;
constexpr Duration kScrubFailureTimeout = 30s;

Result<WallTime> parse_lock_end_time(const AdminRequest& request, WallTime now) {
  ASSIGN_OR_RETURN(const Duration duration, parse_duration_argument(request, "for", {}));
  return std::chrono::ceil<std::chrono::seconds>(now + duration);
}

std::vector<std::string> list_lock_warnings(const pb::GroupSettings& settings) {
  if (archive::has_lockable_archive(settings)) return {};
  return {settings.archive().url().empty() ? "The group has no archive, so only commands are guarded: new writes still "
                                             "displace old points, and root on the appliances can delete the history."
                                           : "The archive is a directory, so only commands are guarded: whoever can "
                                             "write to it can still delete its files."};
}

// Adds the imported directories and the fork's parents, which the site only reads, to the result of its own.
Task<Result<Json>> finish_scrub(RestorableGroup& group, ArchiveUpkeepState state) {
  CO_ASSIGN_OR_RETURN(const auto history, co_await ArchivedHistory::load_history(group, {}));
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> messages, co_await history->list_inherited_damage());
  const uint64_t damage_count = state.damaged_span_count + messages.size();
  Json result{{"group", group.get_name()},
              {"ok", damage_count == 0},
              {"bytes", state.stored_bytes},
              {"damage_count", damage_count}};
  if (damage_count != 0) result["damage"] = state.damage.empty() ? messages.front() : state.damage;
  co_return result;
}

}  // namespace

Task<Result<CommandPlan>> describe_lock_plan(RestorableGroup& group, AdminRequest request) {
  const WallTime now = group.runtime.get_wall_time();
  CO_ASSIGN_OR_RETURN(const WallTime end_time, parse_lock_end_time(request, now));
  pb::GroupSettings settings = group.store.get_spec()->settings();
  CO_RETURN_IF_ERROR(extend_group_lock(*settings.mutable_lock(), now, end_time));
  CommandPlan plan{{fmt::format("Until {}, nobody can delete group {}, lower its limits, release its holds or detach "
                                "its archive. This cannot be undone.",
                                format_time(end_time), group.get_name())},
                   list_lock_warnings(settings)};
  if (archive::has_lockable_archive(settings)) {
    plan.consequences.push_back(
        fmt::format("Until then the store also keeps, and charges for, the archive's {} and everything that is added, "
                    "whatever the retention.",
                    format_size(combine_archive_reports(group).stored_bytes)));
  }
  co_return plan;
}

Task<Result<Json>> lock_group(RestorableGroup& group, const PairedDirection& paired, AdminRequest request) {
  Runtime& runtime = group.runtime;
  CO_ASSIGN_OR_RETURN(const WallTime end_time, parse_lock_end_time(request, runtime.get_wall_time()));
  pb::GroupSettings settings = group.store.get_spec()->settings();
  CO_RETURN_IF_ERROR(extend_group_lock(*settings.mutable_lock(), runtime.get_wall_time(), end_time));
  const bool locks_objects = archive::has_lockable_archive(settings);
  if (locks_objects) CO_RETURN_IF_ERROR(co_await prepare_archive(group.appliance, settings));
  CO_RETURN_IF_ERROR(co_await group.store.commit_command(request, [&](GroupDraft& draft) -> Status {
    if (draft.spec->settings().archive().url() != settings.archive().url())
      return make_error(ErrorCode::kFailedPrecondition, "the archive of group={} has changed; repeat the command",
                        group.get_name());
    advance_settings_revision(draft.spec.edit_value());
    return extend_group_lock(*draft.spec.edit_value().mutable_settings()->mutable_lock(), runtime.get_wall_time(),
                             end_time);
  }));
  const auto are_objects_locked = [&] { return get_archive_locked_until(group, paired) >= end_time; };
  const MonotonicTime deadline =
      runtime.get_monotonic_time() + std::min(kObjectLockTimeout, end_time - runtime.get_wall_time());
  while (locks_objects && !are_objects_locked() && runtime.get_monotonic_time() < deadline)
    co_await sleep_for(runtime, kArchivePollInterval);
  Json result{{"group", group.get_name()},
              {"locked_until", format_time(end_time)},
              {"objects_locked", are_objects_locked()},
              {"warnings", list_lock_warnings(settings)}};
  if (locks_objects && !are_objects_locked()) {
    result["warnings"].push_back(
        "The archive's existing objects are still being locked. That is complete when archive.locked_until in `group "
        "status` has the deadline.");
  }
  if (!co_await wait_for_paired_lock(group, paired, end_time)) {
    result["warnings"].push_back(
        "The journal at the source site has not confirmed the lock. Its history is locked once the sites are "
        "connected.");
  }
  co_return result;
}

Status check_lock_allows_settings(const pb::GroupSpec& spec, const pb::GroupSettings& settings, WallTime now) {
  const pb::GroupSettings& current = spec.settings();
  pb::GroupSpec next = spec;
  *next.mutable_settings() = settings;
  const auto changes = std::to_array<std::pair<bool, const char*>>({
      {settings.retention_us() < current.retention_us(), "lowering retention"},
      {settings.journal_size_bytes() < current.journal_size_bytes(), "lowering journal_size"},
      {get_thinned_size_bytes(next) < get_thinned_size_bytes(spec), "lowering thinned_size"},
      {settings.journal_copies() < current.journal_copies(), "lowering journal_copies"},
      {!current.archive().url().empty() && settings.archive().url() != current.archive().url(),
       "detaching or replacing its archive"},
      {!current.archive().url().empty() && get_archive_retention(settings) < get_archive_retention(current),
       "lowering archive_retention"},
  });
  for (const auto& [is_made, action] : changes) {
    if (is_made) RETURN_IF_ERROR(check_group_is_unlocked(spec, now, action));
  }
  return {};
}

Task<Result<Json>> scrub_archive(RestorableGroup& group, ArchiveProgress& progress, AdminRequest /*request*/) {
  Runtime& runtime = group.runtime;
  const std::string url = group.store.get_spec()->settings().archive().url();
  if (url.empty()) co_return make_error(ErrorCode::kFailedPrecondition, "group={} has no archive", group.get_name());
  while (progress.url != group.store.get_spec()->settings().archive().url())
    co_await sleep_for(runtime, kArchivePollInterval);
  const uint64_t scrub_id = progress.scrub_id = runtime.generate_random() | 1;
  const ScopeExit end_request([&] {
    if (progress.scrub_id == scrub_id) progress.scrub_id = 0;
  });
  MonotonicTime working_time = runtime.get_monotonic_time();
  while (progress.scrub_id == scrub_id && progress.url == url) {
    const ArchiveUpkeepState state = combine_archive_reports(group);
    if (state.is_requested_scrub_complete) co_return co_await finish_scrub(group, state);
    if (state.problem.empty()) working_time = runtime.get_monotonic_time();
    if (runtime.get_monotonic_time() > working_time + kScrubFailureTimeout)
      co_return make_error(ErrorCode::kFailedPrecondition, "archive={} cannot be scrubbed: {}", url, state.problem);
    co_await sleep_for(runtime, kArchivePollInterval);
  }
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "another `archive scrub` or a change of the URL has replaced the scrub of archive={}", url);
}

}  // namespace tidemark::coordinator
