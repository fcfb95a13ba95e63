#include "coordinator/retention/disk_space.h"

#include <algorithm>

#include "control/disk_reserve.h"

namespace tidemark::coordinator {
namespace {

constexpr double kExhaustedReserveFraction = 0.5;

bool is_space_below(const pb::WatchCopies::Reply& report, double reserve_fraction) {
  const uint64_t usable_bytes =
      compute_usable_bytes(report.disk_available_bytes(), report.disk_reclaimable_bytes(), report.disk_working_bytes());
  return report.is_disk_full() || usable_bytes < reserve_fraction * get_pin_reserve_bytes(report.disk_total_bytes());
}

std::set<std::string> list_appliances_below(const CopyMonitor& copies, double reserve_fraction) {
  std::set<std::string> appliances;
  for (const std::string& appliance : copies.get_appliances()) {
    const CopyMonitor::ApplianceReport* report = copies.find_report(appliance);
    if (report != nullptr && is_space_below(report->reply, reserve_fraction)) appliances.insert(appliance);
  }
  return appliances;
}

}  // namespace

Status check_space_for_pin(const CopyMonitor& copies) {
  const std::set<std::string> appliances = list_appliances_below(copies, 1.0);
  if (appliances.empty()) return {};
  return make_error(
      ErrorCode::kNoSpace,
      "appliances={} are low on disk space; close test images, delete held bookmarks or lower journal_size",
      format_names(appliances));
}

std::set<std::string> list_exhausted_appliances(const CopyMonitor& copies) {
  return list_appliances_below(copies, kExhaustedReserveFraction);
}

Task<bool> confirm_exhaustion(CopyMonitor& copies, std::string appliance) {
  const Result<pb::WatchCopies::Reply> report = co_await copies.fetch_current_report(std::move(appliance));
  co_return report.has_value() && is_space_below(*report, kExhaustedReserveFraction);
}

uint64_t compute_missing_bytes(const pb::WatchCopies::Reply& report, uint64_t margin_bytes) {
  const uint64_t required_bytes = margin_bytes + report.disk_working_bytes() + report.disk_headroom_bytes() +
                                  get_pin_reserve_bytes(report.disk_total_bytes());
  return required_bytes - std::min(required_bytes, report.disk_available_bytes() + report.disk_reclaimable_bytes() +
                                                       report.disk_test_image_bytes());
}

bool lacks_space_for_history(const CopyMonitor& copies) {
  return std::ranges::any_of(copies.get_appliances(), [&](const std::string& appliance) {
    const CopyMonitor::ApplianceReport* report = copies.find_report(appliance);
    return report != nullptr && (report->reply.is_disk_full() || compute_missing_bytes(report->reply) != 0);
  });
}

}  // namespace tidemark::coordinator
