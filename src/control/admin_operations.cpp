#include "control/admin_operations.h"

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

constexpr auto kOperations = std::to_array<AdminOperation>({
    {"group.list", "GET", "/v1/groups", kEitherSite, kAny, "site?", "List the groups with their status"},
    {"group.status", "GET", "/v1/groups/{group}", kEitherSite, kCoordinator, "site?", "Show a group's status"},
    {"group.create", "POST", "/v1/groups", kRecovery, kAny,
     "group volumes[] mode? journal_size? thinned_size? retention? journal_copies? lag_limit? bandwidth_limit? "
     "compression?",
     "Create a group; a volume is HOST:VOLUME, or HOST for all of its unprotected volumes"},
    {"group.update", "PATCH", "/v1/groups/{group}", kRecovery, kCoordinator,
     "journal_size? thinned_size? retention? journal_copies? lag_limit? bandwidth_limit? compression? keep_history!",
     "Change a group's settings"},
    {"group.delete", "DELETE", "/v1/groups/{group}", kRecovery, kCoordinator, "force!",
     "Delete a group and its history", kDestructive},
    {"group.pause", "POST", "/v1/groups/{group}/pause", kRecovery, kCoordinator, "", "Pause replication"},
    {"group.resume", "POST", "/v1/groups/{group}/resume", kRecovery, kCoordinator, "", "Resume replication"},
    {"group.set_mode", "POST", "/v1/groups/{group}/mode", kSource, kCoordinator,
     "mode stopped_hosts[]? timeout? operation_id?", "Switch between synchronous and asynchronous mode"},
    {"group.unblock", "POST", "/v1/groups/{group}/unblock", kSource, kCoordinator, "operation_id?",
     "Resume production that an interrupted planned failover blocks", kDestructive},
    {"volume.add", "POST", "/v1/groups/{group}/volumes", kRecovery, kCoordinator, "volumes[]",
     "Add volumes and wait until they are protected"},
    {"volume.grow", "POST", "/v1/groups/{group}/volumes/{volume}/grow", kRecovery, kCoordinator, "size",
     "Grow a volume"},
    {"volume.remove", "DELETE", "/v1/groups/{group}/volumes/{volume}", kRecovery, kCoordinator, "",
     "Stop protecting a volume; older points keep it", kDestructive},
    {"volume.accept", "POST", "/v1/groups/{group}/volumes/{volume}/accept", kSource, kCoordinator,
     "keep caller_processes[]?", "Resolve a refused old disk; keep is \"production\" or \"recovery\"", kDestructive},
    {"point.list", "GET", "/v1/groups/{group}/points", kRecovery, kCoordinator, "exclude_hosts[]?",
     "List the offered ranges and the gaps"},
    {"point.writes", "GET", "/v1/groups/{group}/writes", kRecovery, kCoordinator, "after limit?",
     "List the writes after a point"},
    {"point.resolve", "GET", "/v1/groups/{group}/resolve", kRecovery, kCoordinator, "at exclude_hosts[]?",
     "Resolve a time, bookmark or point to an offered point"},
    {"bookmark.create", "POST", "/v1/groups/{group}/bookmarks", kRecovery, kCoordinator,
     "name hold? timeout? operation_id?", "Name a point that holds every acknowledged write"},
    {"bookmark.hold", "POST", "/v1/groups/{group}/bookmarks/{name}/hold", kRecovery, kCoordinator, "hold",
     "Keep a bookmark's point, even if trimming passes it"},
    {"bookmark.list", "GET", "/v1/groups/{group}/bookmarks", kRecovery, kCoordinator, "", "List the bookmarks"},
    {"bookmark.delete", "DELETE", "/v1/groups/{group}/bookmarks/{name}", kRecovery, kCoordinator, "",
     "Delete a bookmark"},
    {"image.open", "POST", "/v1/groups/{group}/images", kRecovery, kCoordinator, "at exclude_hosts[]? operation_id?",
     "Open a writable test image", !kDestructive, kCommutative},
    {"image.list", "GET", "/v1/groups/{group}/images", kRecovery, kCoordinator, "", "List the open test images"},
    {"image.close", "DELETE", "/v1/images/{image}", kRecovery, kAny, "", "Close a test image and discard its writes",
     !kDestructive, kCommutative},
    {"failover", "POST", "/v1/groups/{group}/failover", kRecovery, kCoordinator,
     "at? exclude_hosts[]? planned! operation_id?", "Serve the volumes at the recovery site", kDestructive},
    {"rollback", "POST", "/v1/groups/{group}/rollback", kRecovery, kCoordinator,
     "at volumes[]? discard_unreplicated! caller_processes[]? operation_id?",
     "Return the production volumes to a point", kDestructive},
    {"failback", "POST", "/v1/groups/{group}/failback", kRecovery, kCoordinator,
     "discard_unreplicated! caller_processes[]? operation_id?", "Return a failed-over group to the source site",
     kDestructive},
    {"salvage.list", "GET", "/v1/groups/{group}/salvages", kRecovery, kCoordinator, "",
     "List the salvage images: overwritten or abandoned writes that no point has"},
    {"salvage.open", "POST", "/v1/groups/{group}/salvages/{salvage}/images", kRecovery, kCoordinator, "operation_id?",
     "Open a writable test image of a salvage image", !kDestructive, kCommutative},
    {"salvage.delete", "DELETE", "/v1/groups/{group}/salvages/{salvage}", kRecovery, kCoordinator, "",
     "Delete a salvage image", kDestructive, kCommutative},
    {"verify", "POST", "/v1/groups/{group}/verify", kSource, kCoordinator, "operation_id?",
     "Compare the production volumes with every copy", !kDestructive, kCommutative},
    {"copy.declare_lost", "POST", "/v1/groups/{group}/copies/{appliance}/lost", kRecovery, kCoordinator, "",
     "Stop waiting for an appliance's copies of a group", kDestructive},
    {"host.list", "GET", "/v1/hosts", kSource, kAny, "", "List the hosts and their volumes"},
    {"appliance.list", "GET", "/v1/appliances", kEitherSite, kAny, "site?", "List a site's appliances"},
    {"appliance.drain", "POST", "/v1/appliances/{appliance}/drain", kEitherSite, kAny, "site? undo!",
     "Move all work off an appliance"},
    {"appliance.remove", "DELETE", "/v1/appliances/{appliance}", kEitherSite, kAny, "site?",
     "Forget a stopped appliance"},
    {"event.list", "GET", "/v1/events", kEitherSite, kAny, "site? group? limit?", "List recent events"},
    {"revision.get", "GET", "/v1/revision", kEitherSite, kAny, "site?", "Get the base revision for a command"},
});

}  // namespace

std::span<const AdminOperation> list_admin_operations() { return kOperations; }

const AdminOperation* find_admin_operation(std::string_view name) {
  const auto* operation = std::ranges::find(kOperations, name, &AdminOperation::name);
  return operation == kOperations.end() ? nullptr : operation;
}

}  // namespace tidemark
