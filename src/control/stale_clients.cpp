#include "control/stale_clients.h"

#include "control/store/keys.h"
#include "protocol/group_spec.h"

namespace tidemark {

std::vector<std::string> list_failover_export_names(const pb::GroupSpec& spec) {
  std::vector<std::string> names;
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (is_active(volume)) names.push_back(get_failover_export_name(spec.name(), volume.name()));
    }
  }
  return names;
}

void add_unknown_stale_client(pb::UnversionedClients& clients) {
  clients.clear_restore_generation();
  clients.set_has_lost_remote_client(true);
}

}  // namespace tidemark
