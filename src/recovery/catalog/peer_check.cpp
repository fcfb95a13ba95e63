#include "recovery/catalog/peer_check.h"

#include "control/catalog/site_poll.h"
#include "control/copy_sets.h"

namespace tidemark {
namespace {

constexpr Duration kVerdictTimeout = 1s;
constexpr Duration kPeerCheckRetryDelay = 50ms;

// Returns the holders outside the in-sync sets of `own_name`. They may have replaced it, and no view waits for them.
std::set<std::string> list_possible_successors(const RecordReader& records, const std::string& own_name) {
  std::set<std::string> names;
  for (const std::string& key : records.list_keys(kCopySetPrefix)) {
    const auto copy_set = records.read_value<pb::CopySet>(key);
    if (!contains_name(copy_set.in_sync(), own_name)) continue;
    const std::string prefix = fmt::format("{}{}/", kHolderPrefix, key.substr(kCopySetPrefix.size()));
    for (const std::string& holder_key : records.list_keys(prefix)) {
      std::string name = holder_key.substr(prefix.size());
      if (!contains_name(copy_set.in_sync(), name)) names.insert(std::move(name));
    }
  }
  return names;
}

// With `awaits_start`, a refused connection is repeated until the timeout.
Task<Status> check_store_with_peer(ApplianceContext& context, pb::ApplianceRecord peer, bool awaits_start) {
  const MonotonicTime deadline = context.runtime.get_monotonic_time() + kVerdictTimeout;
  for (Duration timeout = kVerdictTimeout; timeout > 0us; timeout = deadline - context.runtime.get_monotonic_time()) {
    const auto verdict = co_await get_poll_route(context, peer).call(pb::GetStoreVerdict(), timeout);
    if (verdict && !verdict->outdated_group().empty()) {
      co_return make_error(ErrorCode::kUnavailable,
                           "the recovery site's etcd lacks changes of group={}, which appliance={} has stored; start "
                           "etcd on its current data, or run `tidemark site recover --site recovery`",
                           verdict->outdated_group(), peer.name());
    }
    if (verdict || !awaits_start) break;
    co_await sleep_for(context.runtime, kPeerCheckRetryDelay);
  }
  co_return Status();
}

}  // namespace

Task<Status> check_store_with_peers(ApplianceContext& context, RecordReader records, pb::StoredSite site) {
  // No copy acts on an etcd without groups.
  if (records.list_keys(kGroupPrefix).empty()) co_return Status();
  std::map<std::string, pb::ApplianceRecord> peers;
  for (const pb::ApplianceRecord& peer : site.roster()) peers[peer.name()] = peer;
  for (const auto& peer : records.read_values<pb::ApplianceRecord>(kAppliancePrefix)) peers[peer.name()] = peer;
  peers.erase(context.config.name);
  const std::set<std::string> successors = list_possible_successors(records, context.config.name);
  std::vector<Task<Status>> checks;
  checks.reserve(peers.size());
  for (const auto& [name, peer] : peers)
    checks.push_back(check_store_with_peer(context, peer, successors.contains(name)));
  const std::vector<Status> results = co_await wait_for_all(std::move(checks));
  for (const Status& result : results) CO_RETURN_IF_ERROR(result);
  co_return Status();
}

}  // namespace tidemark
