#include "splitter/shipping/relay_balancer.h"

namespace tidemark::splitter {
namespace {

// If this many are slow, the link or the recovery site is the limit, and more relays would only add connections.
constexpr size_t kMaximumRelayCount = 4;
// A relay is slow at 1.5 times the lowest transit time.
constexpr double kSlowRelayWeightDivisor = 1.5 * 1.5;
// A batch commits after its predecessors, so one through a slower relay also delays the next ones. Latency-critical
// batches skip a relay whose transit time is 5% higher, except that one in kLatencyProbeInterval may measure it again.
constexpr double kSlowerRelayWeightDivisor = 1.05 * 1.05;
constexpr uint64_t kLatencyProbeInterval = 32;

}  // namespace

RelayBalancer::Path& RelayBalancer::get_path(const RelayClient& relay) {
  return paths_.try_emplace(&relay, Path{.transit_time = TransitTime(initial_transit_time_)}).first->second;
}

std::vector<RelayClient*> RelayBalancer::list_candidates(const RelayClient* avoided) {
  std::vector<RelayClient*> candidates;
  size_t fast_count = 0;
  for (RelayClient* relay : relays_.list_relays()) {
    if (relay == avoided || relay->is_suspected()) continue;
    candidates.push_back(relay);
    const bool is_fast = get_path(*relay).transit_time.get_weight() * kSlowRelayWeightDivisor > maximum_weight_;
    if ((is_fast && ++fast_count == kPreferredRelayCount) || candidates.size() == kMaximumRelayCount) break;
  }
  return candidates;
}

RelayClient& RelayBalancer::select_relay(const RelayClient* avoided, bool is_latency_critical) {
  std::vector<RelayClient*> candidates = list_candidates(avoided);
  if (candidates.empty()) return relays_.select_relay(avoided);
  if (is_latency_critical && ++latency_critical_count_ % kLatencyProbeInterval != 0) {
    const auto get_weight = [this](const RelayClient* relay) { return get_path(*relay).transit_time.get_weight(); };
    const double minimum_weight = get_weight(std::ranges::max(candidates, {}, get_weight)) / kSlowerRelayWeightDivisor;
    std::erase_if(candidates, [&](const RelayClient* relay) { return get_weight(relay) < minimum_weight; });
  }
  double total_weight = 0;
  for (const RelayClient* relay : candidates) total_weight += get_path(*relay).transit_time.get_weight();
  for (const RelayClient* relay : candidates) {
    Path& path = get_path(*relay);
    path.deficit_batch_count += path.transit_time.get_weight() / total_weight;
  }
  RelayClient& selected = **std::ranges::max_element(
      candidates, {}, [this](const RelayClient* relay) { return get_path(*relay).deficit_batch_count; });
  get_path(selected).deficit_batch_count -= 1;
  return selected;
}

void RelayBalancer::record_transit_time(const RelayClient& relay, Duration transit_time) {
  get_path(relay).transit_time.add_sample(transit_time);
  maximum_weight_ = std::max(maximum_weight_, get_path(relay).transit_time.get_weight());
}

}  // namespace tidemark::splitter
