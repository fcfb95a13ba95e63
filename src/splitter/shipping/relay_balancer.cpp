#include "splitter/shipping/relay_balancer.h"

#include <ranges>

namespace tidemark::splitter {

RelayBalancer::Path& RelayBalancer::get_path(const RelayClient& relay) {
  return paths_.try_emplace(&relay, Path{.transit_time = TransitTime(initial_transit_time_)}).first->second;
}

RelayClient& RelayBalancer::select_relay(const RelayClient* avoided) {
  auto candidates = std::views::filter(relays_.list_relays(), [avoided](const RelayClient* relay) {
    return relay != avoided && !relay->is_suspected();
  });
  if (candidates.empty()) return relays_.select_relay(avoided);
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
}

}  // namespace tidemark::splitter
