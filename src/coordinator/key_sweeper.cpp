#include "coordinator/key_sweeper.h"

#include <set>

#include "control/child_streams.h"
#include "coordinator/keys.h"
#include "protocol/group.pb.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kSweepInterval = 3s;

}  // namespace

KeySweeper::KeySweeper(ApplianceContext& appliance) : appliance_(appliance) { tasks_.spawn(sweep_periodically()); }

Task<> KeySweeper::sweep_periodically() {
  while (true) {
    co_await sleep_for(appliance_.runtime, kSweepInterval);
    const std::vector<pb::ApplianceRecord> appliances = appliance_.membership.list_available_appliances();
    if (appliances.empty() || appliances.front().name() != appliance_.config.name) continue;
    for (Transaction sweep = build_sweep(); !sweep.writes.empty(); sweep = build_sweep()) {
      if (!co_await appliance_.mirror.commit(std::move(sweep))) break;
    }
  }
}

Transaction KeySweeper::build_sweep() const {
  std::set<std::string, std::less<>> used_ids;
  std::set<std::string> child_keys;
  for (const auto& spec : appliance_.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    used_ids.insert(format_id(spec->id()));
    for (const pb::StreamSpec& stream : spec->streams()) {
      used_ids.insert(format_id(stream.id()));
      for (const ChildStream& child : list_child_streams(appliance_.mirror, stream.id())) {
        used_ids.insert(format_id(child.compute_id()));
        child_keys.insert(child.get_key());
      }
    }
  }
  const size_t id_length = format_id(0).size();
  Transaction sweep;
  for (const std::string& prefix :
       {kCoordinatorPrefix, kChildPrefix, kCopySetPrefix, kCheckpointPrefix, kLostCopyPrefix, kHolderPrefix}) {
    for (const std::string& key : appliance_.mirror.list_keys(prefix)) {
      if (sweep.writes.size() == kMaximumTransactionOperations / 2) return sweep;
      if (prefix == kChildPrefix ? child_keys.contains(key) : used_ids.contains(key.substr(prefix.size(), id_length)))
        continue;
      // A holder that is down needs its key as the proof that its copy's stream was removed.
      const std::string holder = prefix == kHolderPrefix ? key.substr(prefix.size() + id_length + 1) : "";
      if (appliance_.mirror.get_key_revision(kAppliancePrefix + holder) != 0 && !appliance_.membership.is_alive(holder))
        continue;
      sweep.writes.push_back(make_delete(key));
    }
  }
  return sweep;
}

}  // namespace tidemark::coordinator
