// The pair epoch counts a group's changes of direction, and is the high part of its generations. Production is at the
// location `source` in even epochs, and at `recovery` in odd ones. So the two directions never share a generation.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/direction.h"
#include "protocol/group.pb.h"
#include "protocol/gsn.h"

namespace tidemark {

// The lower bits hold the site epoch and a counter; see control/catalog/site_epoch.h.
inline constexpr int kPairEpochShift = 21;
inline constexpr uint32_t kMaximumPairEpoch = UINT32_MAX >> kPairEpochShift;

constexpr uint32_t get_pair_epoch(uint32_t generation) { return generation >> kPairEpochShift; }
constexpr uint32_t get_first_generation(uint32_t pair_epoch) { return pair_epoch << kPairEpochShift; }
constexpr bool is_reverse_generation(uint32_t generation) { return get_pair_epoch(generation) % 2 == 1; }
constexpr Direction get_epoch_direction(uint32_t pair_epoch) {
  return pair_epoch % 2 == 0 ? Direction::kForward : Direction::kReverse;
}

inline uint32_t get_pair_epoch(const pb::GroupSpec& spec) { return get_pair_epoch(spec.generation()); }

// Returns 0 if the group has never had standby hosts.
inline uint64_t get_first_pairing_id(const pb::GroupSpec& spec) {
  return spec.first_pairing_id() != 0 ? spec.first_pairing_id() : spec.pairing().id();
}

inline bool is_in_pair_epoch(Gsn gsn, const pb::GroupSpec& spec) {
  return get_pair_epoch(get_generation(gsn.term)) == get_pair_epoch(spec);
}

// `takeover_id` is the last one that the hosts' site has committed; see source/takeover.h.
inline bool is_takeover_pending(const pb::GroupSpec& spec, uint64_t takeover_id) {
  return takeover_id != 0 && takeover_id != spec.resolved_takeover_id() &&
         std::ranges::count(spec.earlier_takeover_ids(), takeover_id) == 0;
}

inline void resolve_takeover(pb::GroupSpec& spec, uint64_t takeover_id) {
  constexpr int kMaximumEarlierTakeoverCount = 256;
  if (!is_takeover_pending(spec, takeover_id)) return;
  auto& earlier_ids = *spec.mutable_earlier_takeover_ids();
  if (spec.resolved_takeover_id() != 0) earlier_ids.Add(spec.resolved_takeover_id());
  if (earlier_ids.size() > kMaximumEarlierTakeoverCount) earlier_ids.erase(earlier_ids.begin());
  spec.set_resolved_takeover_id(takeover_id);
}

// Whether the hosts of `spec` are standby hosts, given the last activation that their site has committed.
inline bool is_standby(const pb::GroupSpec& spec, const pb::Activation& activation) {
  return spec.pairing().is_standby() && activation.epoch() != get_pair_epoch(spec);
}

// Returns the pair epoch of the host's last activation, unless it has been demoted since or has never been activated.
inline std::optional<uint32_t> find_current_active_epoch(const pb::HostReport& host) {
  if (host.active_pair_epoch() == 0 || host.active_pair_epoch() != get_pair_epoch(host.generation()))
    return std::nullopt;
  return host.active_pair_epoch();
}

}  // namespace tidemark
