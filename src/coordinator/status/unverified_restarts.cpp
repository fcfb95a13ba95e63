#include "coordinator/status/unverified_restarts.h"

#include "protocol/group_spec.h"

namespace tidemark::coordinator {

std::optional<std::string> describe_unverified_restarts(const JournaledGroup& group) {
  const auto spec = group.store.get_spec();
  HostSet hosts;
  for (const pb::StreamSpec& stream : spec->streams()) {
    if (!is_active(stream) || stream.is_excluded()) continue;
    for (const std::string& appliance : group.copies.get_appliances()) {
      const CopyReport* copy = group.copies.find_copy(stream.id(), appliance);
      if (copy != nullptr && copy->is_restart_unverified()) hosts.insert(stream.host());
    }
  }
  if (hosts.empty()) return std::nullopt;
  return fmt::format(
      "the recovery site lost power while it acknowledged writes of hosts={} that no witness has recorded; if all "
      "their disks also "
      "lost synced writes, those are missing undetected",
      format_names(hosts));
}

}  // namespace tidemark::coordinator
