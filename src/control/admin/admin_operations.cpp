#include "control/admin/admin_operations.h"

#include <algorithm>
#include <array>

namespace tidemark {
namespace {

constexpr auto kEitherSite = std::nullopt;
constexpr auto kSource = Site::kSource;
constexpr auto kRecovery = Site::kRecovery;
constexpr auto kAny = OperationTarget::kAnyAppliance;
constexpr auto kCoordinator = OperationTarget::kGroupCoordinator;
constexpr bool kDestructive = true;
constexpr bool kCommutative = true;
constexpr bool kAmbiguousDirection = true;

constexpr auto kOperations = std::to_array<AdminOperation>({
    {"group.list", "GET", "/v1/groups", kEitherSite, kAny, "site?", "List the groups with their status"},
    {"group.status", "GET", "/v1/groups/{group}", kEitherSite, kCoordinator, "site?", "Show a group's status"},
    {kDefinitionOperation, "GET", "/v1/groups/{group}/definition", kRecovery, kCoordinator, "",
     "Show a group's volumes and settings as the arguments of group.create"},
    {kPreparationOperation, "POST", "/v1/groups/{group}/prepare", kRecovery, kAny, "volumes[] archive?",
     "Check that the hosts of volumes are registered, and initialize the archive; the group need not exist"},
    {"group.create", "POST", "/v1/groups", kRecovery, kAny,
     "group volumes[] mode? journal_size? thinned_size? retention? journal_copies? lag_limit? bandwidth_limit? "
     "compression? archive? archive_retention?",
     "Create a group; a volume is HOST:VOLUME, or HOST for all of its unprotected volumes"},
    {"group.update", "PATCH", "/v1/groups/{group}", kRecovery, kCoordinator,
     "journal_size? thinned_size? retention? journal_copies? lag_limit? bandwidth_limit? compression? archive? "
     "archive_retention? keep_history! dry_run! yes!",
     "Change a group's settings"},
    {"group.delete", "DELETE", "/v1/groups/{group}", kRecovery, kCoordinator, "dry_run! force!",
     "Delete a group and its history", kDestructive},
    {"group.lock", "POST", "/v1/groups/{group}/lock", kRecovery, kCoordinator, "for dry_run! yes!",
     "Forbid shortening or deleting a group's history until a deadline"},
    {"group.pause", "POST", "/v1/groups/{group}/pause", kRecovery, kCoordinator, "", "Pause replication"},
    {"group.resume", "POST", "/v1/groups/{group}/resume", kRecovery, kCoordinator, "", "Resume replication"},
    {"group.set_mode", "POST", "/v1/groups/{group}/mode", kSource, kCoordinator,
     "mode stopped_hosts[]? timeout? operation_id?", "Switch between synchronous and asynchronous mode"},
    {"group.unblock", "POST", "/v1/groups/{group}/unblock", kSource, kCoordinator, "operation_id? dry_run!",
     "Resume production that an interrupted planned failover blocks", kDestructive},
    {"group.discard_backlog", "POST", "/v1/groups/{group}/discard-backlog", kSource, kCoordinator,
     "operation_id? dry_run!", "Replace the hosts' spilled writes with a resync", kDestructive},
    {"volume.add", "POST", "/v1/groups/{group}/volumes", kRecovery, kCoordinator, "volumes[]",
     "Add volumes and wait until they are protected"},
    {"volume.grow", "POST", "/v1/groups/{group}/volumes/{volume}/grow", kRecovery, kCoordinator, "size",
     "Grow a volume"},
    {"volume.remove", "DELETE", "/v1/groups/{group}/volumes/{volume}", kRecovery, kCoordinator, "dry_run!",
     "Stop protecting a volume; older points keep it", kDestructive},
    {"volume.accept", "POST", "/v1/groups/{group}/volumes/{volume}/accept", kSource, kCoordinator,
     "keep discard_unreplicated! forget_clients! caller_processes[]? dry_run!",
     "Resolve a refused old disk; keep is \"production\" or \"recovery\"", kDestructive},
    {"point.list", "GET", "/v1/groups/{group}/points", kRecovery, kCoordinator, "exclude_hosts[]?",
     "List the offered ranges and the gaps"},
    {"point.writes", "GET", "/v1/groups/{group}/writes", kRecovery, kCoordinator, "after limit?",
     "List the writes after a point"},
    {"point.resolve", "GET", "/v1/groups/{group}/resolve", kRecovery, kCoordinator, "at exclude_hosts[]?",
     "Resolve a time, bookmark or point to an offered point"},
    {kReservationOperation, "POST", "/v1/reservations", kSource, kAny, "groups[]",
     "Fix one consistent cut of several groups, for their bookmarks", !kDestructive, kCommutative},
    {kCurrentPointOperation, "GET", "/v1/groups/{group}/current-point", kEitherSite, kCoordinator, "site?",
     "Fix a point for a bookmark, at the site that serves the group"},
    {kBookmarkEnqueueOperation, "POST", "/v1/groups/{group}/queued-bookmarks", kSource, kCoordinator,
     "name reservation hold? operation_id?", "Store a pending bookmark until the recovery site is reachable",
     !kDestructive, kCommutative},
    {kQueuedBookmarkListOperation, "GET", "/v1/groups/{group}/queued-bookmarks", kSource, kCoordinator, "",
     "List the pending bookmarks that have not reached the recovery site"},
    {"bookmark.create", "POST", "/v1/groups/{group}/bookmarks", kRecovery, kCoordinator,
     "name hold? timeout? reservation? exact! operation_id?", "Name a point that holds every acknowledged write"},
    {"bookmark.hold", "POST", "/v1/groups/{group}/bookmarks/{name}/hold", kRecovery, kCoordinator, "hold",
     "Keep a bookmark's point, even if trimming passes it", !kDestructive, !kCommutative, kAmbiguousDirection},
    {"bookmark.list", "GET", "/v1/groups/{group}/bookmarks", kRecovery, kCoordinator, "", "List the bookmarks"},
    {"bookmark.delete", "DELETE", "/v1/groups/{group}/bookmarks/{name}", kRecovery, kCoordinator, "dry_run! yes!",
     "Delete a bookmark", !kDestructive, !kCommutative, kAmbiguousDirection},
    {"image.open", "POST", "/v1/groups/{group}/images", kRecovery, kCoordinator,
     "at exclude_hosts[]? expires? operation_id?", "Open a writable test image", !kDestructive, kCommutative},
    {"image.list", "GET", "/v1/groups/{group}/images", kRecovery, kCoordinator, "", "List the open test images"},
    {"image.close", "DELETE", "/v1/images/{image}", kRecovery, kAny, "dry_run! force!",
     "Close a test image and discard its writes", !kDestructive, kCommutative},
    {"failover", "POST", "/v1/groups/{group}/failover", kRecovery, kCoordinator,
     "at? exclude_hosts[]? planned! disks_not_restored! operation_id? dry_run! force!",
     "Serve the volumes at the recovery site", kDestructive},
    {"rollback", "POST", "/v1/groups/{group}/rollback", kRecovery, kCoordinator,
     "at volumes[]? discard_unreplicated! forget_clients! caller_processes[]? operation_id? dry_run!",
     "Return the production volumes to a point", kDestructive},
    {"failback", "POST", "/v1/groups/{group}/failback", kRecovery, kCoordinator,
     "prepare! hosts[]? discard_unreplicated! forget_clients! caller_processes[]? operation_id? dry_run!",
     "Return a failed-over group to the source site", kDestructive},
    {"standby.add", "POST", "/v1/groups/{group}/standby", kRecovery, kCoordinator, "hosts[] overwrite!",
     "Give each host a standby host at the other site; a host is HOST=STANDBY_HOST"},
    {"standby.remove", "DELETE", "/v1/groups/{group}/standby", kRecovery, kCoordinator, "dry_run! force!",
     "Remove the standby hosts, and the history of their direction", kDestructive},
    {"switchover", "POST", "/v1/groups/{group}/switchover", kRecovery, kCoordinator,
     "to? forget_clients! caller_processes[]? operation_id? dry_run!",
     "Move production to the standby hosts, and reverse replication", kDestructive},
    {"group.takeover", "POST", "/v1/groups/{group}/takeover", kEitherSite, kCoordinator,
     "site operation_id? dry_run! force!", "Resume production on a site's own disks, without the other site",
     kDestructive},
    {"salvage.list", "GET", "/v1/groups/{group}/salvages", kRecovery, kCoordinator, "",
     "List the salvage images: overwritten or abandoned writes that no point has"},
    {"salvage.open", "POST", "/v1/groups/{group}/salvages/{salvage}/images", kRecovery, kCoordinator,
     "expires? operation_id?", "Open a writable test image of a salvage image", !kDestructive, kCommutative},
    {"salvage.delete", "DELETE", "/v1/groups/{group}/salvages/{salvage}", kRecovery, kCoordinator, "dry_run!",
     "Delete a salvage image", kDestructive, kCommutative},
    {"verify", "POST", "/v1/groups/{group}/verify", kSource, kCoordinator, "repair! cancel! unpaced! operation_id?",
     "Compare the production volumes with every copy", !kDestructive, kCommutative},
    {"copy.declare_lost", "POST", "/v1/groups/{group}/copies/{appliance}/lost", kRecovery, kCoordinator,
     "dry_run! force!", "Stop waiting for an appliance's copies of a group", kDestructive},
    {"archive.scrub", "POST", "/v1/groups/{group}/archive/scrub", kRecovery, kCoordinator, "operation_id?",
     "Read and verify every object of a group's archive now", !kDestructive, kCommutative},
    {"archive.import", "POST", "/v1/archive/imports", kRecovery, kAny, "url archive_keys[] group? as_of? dry_run!",
     "Give this site the groups of an archive, for test images and failovers", kDestructive, kCommutative},
    {"archive.rotate_key", "POST", "/v1/archive/keys", kRecovery, kAny, "url",
     "Encrypt an archive's later objects with a new key", !kDestructive, kCommutative},
    {"host.list", "GET", "/v1/hosts", kSource, kAny, "", "List the hosts and their volumes"},
    {"host.accept", "POST", "/v1/hosts/{host}/accept", kSource, kAny, "machine_id",
     "Confirm that a host has moved to another machine"},
    {"appliance.list", "GET", "/v1/appliances", kEitherSite, kAny, "site?", "List a site's appliances"},
    {"appliance.drain", "POST", "/v1/appliances/{appliance}/drain", kEitherSite, kAny, "site? undo!",
     "Move all work off an appliance"},
    {"appliance.remove", "DELETE", "/v1/appliances/{appliance}", kEitherSite, kAny, "site? dry_run!",
     "Forget a stopped appliance", kDestructive},
    {kSiteRecoveryOperation, "POST", "/v1/site/recover", kEitherSite, kAny, "site without_appliances[]? dry_run!",
     "Recover a site after its etcd was restored or replaced", kDestructive, kCommutative},
    {"upgrade.status", "GET", "/v1/upgrade", kEitherSite, kAny, "",
     "Show every node's version, and whether an upgrade can be finalized"},
    {"upgrade.finalize", "POST", "/v1/upgrade/finalize", kEitherSite, kAny, "without_hosts[]? operation_id? dry_run!",
     "Let the nodes use the formats of the new release, which rules out a downgrade", kDestructive, kCommutative},
    {"version.list", "GET", "/v1/versions", kEitherSite, kAny, "site?", "List the versions of one site's nodes"},
    {"event.list", "GET", "/v1/events", kEitherSite, kAny, "site? group? limit? destructive!", "List recent events"},
    {"revision.get", "GET", "/v1/revision", kEitherSite, kAny, "site? group?", "Get the base revision for a command"},
    {kBarrierOperation, "POST", "/v1/groups/{group}/barrier", kRecovery, kCoordinator, "operation_id?",
     "Supersede the group's earlier base revisions, before a command of its passive direction"},
    {kDirectionListOperation, "GET", "/v1/directions", kEitherSite, kAny, "site? group?",
     "List which direction of each group a site takes for the active one"},
});

}  // namespace

std::span<const AdminOperation> list_admin_operations() { return kOperations; }

const AdminOperation* find_admin_operation(std::string_view name) {
  const auto* operation = std::ranges::find(kOperations, name, &AdminOperation::name);
  return operation == kOperations.end() ? nullptr : operation;
}

}  // namespace tidemark
