#include "coordinator/commands/deletion_plans.h"

#include "control/image_record.h"
#include "coordinator/archiving/archive_operations.h"
#include "coordinator/commands/arguments.h"
#include "coordinator/commands/export_clients.h"
#include "coordinator/commands/group_operations.h"
#include "coordinator/commands/images.h"
#include "coordinator/commands/volume_operations.h"
#include "coordinator/pairing/paired_settings.h"
#include "coordinator/pairing/standby_commands.h"
#include "coordinator/points/bookmarks.h"
#include "coordinator/points/pending_bookmarks.h"
#include "coordinator/retention/settings_loss.h"
#include "coordinator/workflows/salvage_images.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kStandbyDeletionCheckTimeout = 5s;

// In pb::CoordinatorState::elapsed_us.
Duration get_hold_end(const pb::BookmarkRecord& bookmark) {
  return bookmark.is_held_indefinitely() ? Duration::max() : Duration(bookmark.hold_end_us());
}

bool is_held(const GroupStore& store, const pb::BookmarkRecord& bookmark) {
  return get_hold_end(bookmark) > store.get_elapsed_time();
}

// Whether another bookmark holds the same image for at least as long.
bool has_other_hold(const GroupStore& store, const pb::BookmarkRecord& bookmark) {
  return std::ranges::any_of(store.list_bookmarks(), [&](const Bookmark& other) {
    return other->name() != bookmark.name() && get_hold_end(*other) >= get_hold_end(bookmark) &&
           from_proto(other->point().gsn()) == from_proto(bookmark.point().gsn()) &&
           std::ranges::equal(other->excluded_hosts(), bookmark.excluded_hosts());
  });
}

bool is_trimmed(const pb::Retention& retention, const pb::Point& point) {
  return from_proto(point.gsn()) < from_proto(retention.trim_point());
}

}  // namespace

Task<Result<CommandPlan>> describe_group_update_plan(JournaledGroup& group, const PairedDirection& paired,
                                                     AdminRequest request) {
  pb::GroupSpec spec = *group.store.get_spec();
  CO_ASSIGN_OR_RETURN(*spec.mutable_settings(), parse_settings(request, spec.settings()));
  CO_RETURN_IF_ERROR(
      check_lock_allows_settings(*group.store.get_spec(), spec.settings(), group.runtime.get_wall_time()));
  const Status paired_status = co_await check_settings_keep_paired_history(group, paired, spec.settings());
  if (!has_error_code(paired_status, ErrorCode::kUnsavedContent)) CO_RETURN_IF_ERROR(paired_status);
  CommandPlan plan;
  for (const Status& status : {check_settings_keep_history(group, spec), paired_status}) {
    if (!status) plan.consequences.push_back(status.error().message);
  }
  plan.needs_confirmation = !plan.consequences.empty();
  if (!plan.needs_confirmation) plan.consequences.emplace_back("The new settings delete no point now.");
  if (const std::string url = group.store.get_spec()->settings().archive().url();
      !url.empty() && url != spec.settings().archive().url()) {
    plan.consequences.push_back(
        fmt::format("This detaches archive {}. Its objects stay and no longer expire, and only `archive export` and "
                    "`archive import` reach its points.",
                    url));
    plan.needs_confirmation |= spec.settings().archive().url().empty();
  }
  co_return plan;
}

Task<Result<CommandPlan>> describe_bookmark_deletion_plan(StoredGroup& group, AdminRequest request) {
  const std::string name = request.get_argument("name");
  const Bookmark bookmark = group.store.get_bookmark(name);
  const auto state = group.store.get_state();
  const pb::PendingBookmark* pending = find_pending_bookmark(*state, name);
  if (!bookmark.exists() && pending == nullptr)
    co_return make_error(ErrorCode::kNotFound, "bookmark={} does not exist in group={}", name, group.get_name());
  CO_RETURN_IF_ERROR(check_bookmark_can_be_deleted(group, name));
  if (!bookmark.exists()) {
    const bool is_waiting = pending->failure().empty();
    co_return CommandPlan{.consequences = {fmt::format("This deletes the {} bookmark {} of group {}.",
                                                       is_waiting ? "pending" : "failed", name, group.get_name())},
                          .needs_confirmation = is_waiting && pending->hold_us() > 0};
  }
  CommandPlan plan{.consequences = {fmt::format("This deletes bookmark {} of group {}.", name, group.get_name())},
                   .needs_confirmation = is_held(group.store, *bookmark) && !has_other_hold(group.store, *bookmark)};
  const Point point = from_proto(bookmark->point());
  if (bookmark->has_final_cut() && !has_other_hold(group.store, *bookmark) &&
      find_pin(*group.store.get_retention(), get_bookmark_pin_id(name)) != nullptr) {
    plan.needs_confirmation = true;
    plan.consequences.push_back(
        fmt::format("No other bookmark holds point {} ({}) as long. Its acknowledged writes are in no other point, and "
                    "are lost for good with its last bookmark.",
                    point.gsn, format_time(point.time)));
    co_return plan;
  }
  if (!plan.needs_confirmation) co_return plan;
  plan.consequences.push_back(
      fmt::format("No other bookmark holds point {} ({}) as long.", point.gsn, format_time(point.time)));
  if (bookmark->has_final_cut()) {
    plan.consequences.emplace_back(
        "That point has acknowledged writes that no other has, and is lost for good at once.");
  } else if (is_trimmed(*group.store.get_retention(), bookmark->point())) {
    plan.consequences.emplace_back(
        "Trimming has passed that point, so without a hold it can be lost for good at once.");
  } else {
    plan.consequences.emplace_back("Without a hold, that point can be lost for good when trimming passes it.");
  }
  co_return plan;
}

Task<Result<CommandPlan>> describe_salvage_deletion_plan(StoredGroup& group, AdminRequest request) {
  CO_RETURN_IF_ERROR(group.check_unlocked("deleting a salvage image"));
  CO_RETURN_IF_ERROR(check_salvage_deletion(group, request.get_argument("salvage")));
  co_return CommandPlan{
      {fmt::format("This deletes salvage image {} of group {}. The writes that only it holds are lost for good.",
                   request.get_argument("salvage"), group.get_name())}};
}

Task<Result<CommandPlan>> describe_volume_removal_plan(ReplicatedGroup& group, AdminRequest request) {
  CO_RETURN_IF_ERROR(check_lock_allows_removal(group, request.get_argument("volume")));
  const std::string name = request.get_argument("volume");
  if (is_volume_failed_over(*group.store.get_spec(), name)) {
    CO_RETURN_IF_ERROR(co_await plan_failed_over_removal(group, name));
  } else {
    GroupDraft discarded_draft = group.store.create_draft();
    CO_RETURN_IF_ERROR(check_volume_removal(group.source, discarded_draft, name));
  }
  CommandPlan plan{
      {fmt::format(
           "New writes to volume {} will not be protected, and its history ends when the older points are trimmed.",
           name),
       "Until then, test images of those points have it, but a rollback or failover omits it."}};
  if (group.store.get_spec()->serving_site() != pb::SERVING_SITE_SOURCE)
    plan.consequences.emplace_back("The recovery site stops serving it, and no failback returns its writes.");
  co_return plan;
}

Task<Result<CommandPlan>> describe_group_deletion_plan(StoredGroup& group, AdminRequest /*request*/) {
  CO_RETURN_IF_ERROR(group.check_unlocked("deleting it"));
  const auto images = group.store.list_images();
  CommandPlan plan{
      {fmt::format("This deletes group {} at the recovery site: its replica, all points, {} held bookmarks, {} test "
                   "images and {} salvage images.",
                   group.get_name(),
                   std::ranges::count_if(group.store.list_bookmarks(),
                                         [&](const Bookmark& bookmark) { return is_held(group.store, *bookmark); }),
                   std::ranges::count_if(images, [](const auto& image) { return !image->has_salvage(); }),
                   std::ranges::count_if(images, [](const auto& image) { return has_saved_data(*image); })),
       "The production volumes keep their data and are no longer protected."}};
  if (group.store.get_spec()->has_pairing())
    plan.consequences.emplace_back(
        "The journal of the standby hosts, at the source site, is deleted too, with its own points, bookmarks and "
        "images.");
  if (group.store.get_spec()->serving_site() != pb::SERVING_SITE_SOURCE)
    plan.warnings.emplace_back("Everything written at the recovery site since the failover is lost.");
  if (group.store.get_spec()->has_restore())
    plan.warnings.emplace_back("A restore is in progress, so the production volumes may stay partly overwritten.");
  co_return plan;
}

Task<Result<ClientList>> list_group_deletion_clients(StoredGroup& group, AdminRequest /*request*/) {
  CO_RETURN_IF_ERROR(group.check_unlocked("deleting it"));
  // `force` overrides this refusal too, so a refusal that names only clients must not hide it.
  CO_RETURN_IF_ERROR(check_group_can_be_deleted(group.appliance.mirror, *group.store.get_spec()));
  if (const auto spec = group.store.get_spec(); spec->has_pairing() && !spec->pairing().is_standby()) {
    // After a timeout, the deletion itself repeats this check.
    const Result<bool> result = co_await run_with_timeout(
        group.runtime, kStandbyDeletionCheckTimeout,
        delete_standby_direction(group.appliance, *spec, /*is_forced=*/false, /*is_dry_run=*/true));
    if (has_error_code(result, ErrorCode::kFailedPrecondition)) CO_RETURN_IF_ERROR(result);
  }
  co_return co_await list_group_image_clients(group.appliance, group.get_name());
}

Task<Result<CommandPlan>> describe_image_closing_plan(ApplianceContext& appliance, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const auto image, co_await read_closable_image(appliance, request));
  CommandPlan plan{
      .consequences = {fmt::format("This closes image {} and discards what was written to it.", image->id())},
      .needs_confirmation = false};
  const auto retention = appliance.mirror.get_value<pb::Retention>(kRetentionPrefix + image->group());
  if (get_underlying_salvage_id(image->id()).empty() && is_trimmed(*retention, image->point()))
    plan.warnings.emplace_back("Trimming has passed its point, which stays offered only if it is held or kept.");
  co_return plan;
}

Task<Result<ClientList>> list_image_clients(ApplianceContext& appliance, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const auto image, co_await read_closable_image(appliance, request));
  // The requests to a revoked image fail already.
  if (image->is_revoked()) co_return ClientList();
  std::vector<std::string> export_prefixes{get_image_export_name(image->id(), "")};
  co_return co_await list_export_clients(appliance, std::move(export_prefixes));
}

}  // namespace tidemark::coordinator
