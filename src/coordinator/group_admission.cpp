#include "coordinator/group_admission.h"

#include "coordinator/commands/admin_limits.h"
#include "coordinator/commands/group_operations.h"

namespace tidemark::coordinator {
namespace {

// Concurrent creations conflict on kVolumeAssignmentKey, and each attempt examines every volume of the site.
constexpr uint64_t kMaximumConcurrentCreations = 4;
constexpr size_t kMaximumStartingGroupCount = 32;
constexpr Duration kAdmissionTimeout = 2s;

// A group is starting until both sites have elected its coordinator.
size_t count_starting_groups(const ApplianceContext& appliance) {
  const size_t source_count = std::ranges::count_if(appliance.router.get_remote_directory().groups(),
                                                    [](const auto& group) { return !group.coordinator().empty(); });
  const size_t group_count = appliance.mirror.count_keys(kGroupPrefix);
  return group_count - std::min({group_count, source_count, appliance.mirror.count_keys(kLeaderPrefix)});
}

}  // namespace

GroupAdmission::GroupAdmission(ApplianceContext& appliance)
    : appliance_(appliance), slots_(kMaximumConcurrentCreations) {}

Task<Result<Json>> GroupAdmission::admit_and_create_group(AdminRequest request) {
  const Semaphore::Reservation slot = co_await slots_.acquire();
  // A request beyond the limit of groups is refused without waiting.
  co_await wait_until(appliance_.runtime, appliance_.router.get_remote_change_signal(), kAdmissionTimeout, [this] {
    return appliance_.mirror.count_keys(kGroupPrefix) >= kMaximumGroupCount ||
           count_starting_groups(appliance_) < kMaximumStartingGroupCount;
  });
  co_return co_await create_group(appliance_, std::move(request));
}

}  // namespace tidemark::coordinator
