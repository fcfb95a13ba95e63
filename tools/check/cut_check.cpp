#include "check/cut_check.h"

#include <unordered_map>

namespace tools {
namespace {

// A bound on the cut's instant, and the write that imposes it.
struct Bound {
  int64_t time_ns;
  WriteNumber number = kNoWrite;
};

void check_bounds(Bound lower, Bound upper, const CutRequirements& requirements, const WriteIndex& index,
                  ViolationLog& violations) {
  if (lower.time_ns > upper.time_ns) {
    violations.add_violation("order", [&] {
      return fmt::format("the image holds {} but lacks {}, which was acknowledged {} ns before that was issued",
                         index.describe_write(lower.number), index.describe_write(upper.number),
                         lower.time_ns - upper.time_ns);
    });
  }
  if (requirements.acknowledged_before_ns && upper.time_ns < *requirements.acknowledged_before_ns) {
    violations.add_violation("lost_write", [&] { return "the image lacks " + index.describe_write(upper.number); });
  }
  if (const auto bounds = requirements.instant_bounds_ns;
      bounds && (lower.time_ns > bounds->second || upper.time_ns < bounds->first)) {
    violations.add_violation("point_time", [&] {
      return fmt::format("the image is a cut between monotonic_ns={} and {}, but its time label is between {} and {}",
                         lower.time_ns, upper.time_ns, bounds->first, bounds->second);
    });
  }
}

}  // namespace

CutCheck::CutCheck(const WriteIndex& index, ViolationLog& violations)
    : index_(index), violations_(violations), states_(index.get_number_limit()) {}

void CutCheck::add_volume(const std::string& name, const SectorMap& sectors) {
  const auto entry = index_.get_writes_by_volume().find(name);
  if (entry == index_.get_writes_by_volume().end()) return;
  std::vector<Overwrite> overwrites;
  for (const WriteNumber number : entry->second) classify_write(number, sectors, overwrites);
  check_overwrite_order(overwrites);
}

void CutCheck::classify_write(WriteNumber number, const SectorMap& sectors, std::vector<Overwrite>& overwrites) {
  const Write write = index_.get_write(number);
  const size_t previous_overwrite_count = overwrites.size();
  // The image can predate the growth of its volume.
  WriteState state{.is_checked = true, .is_visible = false, .is_missing = write.end_sector > sectors.size()};
  for (uint64_t sector = write.first_sector; sector < std::min(write.end_sector, sectors.size()); ++sector) {
    const WriteNumber holder = sectors[sector];
    if (sector > write.first_sector && holder == sectors[sector - 1]) continue;
    if (holder == number) {
      state.is_visible = true;
    } else if (index_.get_write(holder).acknowledge_ns < write.issue_ns) {
      state.is_missing = true;
    } else {
      overwrites.emplace_back(number, holder);
    }
  }
  states_[number] = state;
  // A write that failed, or whose server died, may have been applied in part.
  const bool must_be_atomic = state.is_visible && write.acknowledge_ns != kNeverAcknowledged;
  if (!must_be_atomic) overwrites.resize(previous_overwrite_count);
  if (must_be_atomic && state.is_missing) {
    violations_.add_violation("torn_write",
                              [&] { return "the image holds only part of " + index_.describe_write(number); });
  }
}

// Overlapping writes must have been applied in one order in all sectors, so the overwrite graph must be acyclic.
void CutCheck::check_overwrite_order(const std::vector<Overwrite>& overwrites) {
  struct Node {
    std::vector<WriteNumber> successors;
    size_t predecessor_count = 0;
  };
  std::unordered_map<WriteNumber, Node> nodes;
  for (const auto& [earlier, later] : overwrites) {
    nodes[earlier].successors.push_back(later);
    ++nodes[later].predecessor_count;
  }
  std::vector<WriteNumber> sources;
  for (const auto& [number, node] : nodes) {
    if (node.predecessor_count == 0) sources.push_back(number);
  }
  while (!sources.empty()) {
    const auto source = nodes.extract(sources.back());
    sources.pop_back();
    for (const WriteNumber successor : source.mapped().successors) {
      if (--nodes[successor].predecessor_count == 0) sources.push_back(successor);
    }
  }
  if (nodes.empty()) return;
  violations_.add_violation("interleaved_writes", [&] {
    return "overlapping writes were applied in different orders in different sectors, at or before " +
           index_.describe_write(nodes.begin()->first);
  });
}

void CutCheck::check_dependency(WriteNumber number, const Write& write) {
  if (write.dependency == kNoWrite || !states_[write.dependency].is_checked) return;
  ++dependency_count_;
  if (!states_[write.dependency].is_missing) return;
  violations_.add_violation("dependency", [&] {
    return fmt::format("the image holds data {} but lacks its log {}", index_.describe_write(number),
                       index_.describe_write(write.dependency));
  });
}

nlohmann::json CutCheck::finish_check(const CutRequirements& requirements) {
  Bound lower{0};
  Bound upper{kNeverAcknowledged};
  uint64_t checked_count = 0;
  uint64_t visible_count = 0;
  uint64_t missing_count = 0;
  for (WriteNumber number = 0; number < states_.size(); ++number) {
    const WriteState state = states_[number];
    if (!state.is_checked) continue;
    ++checked_count;
    const Write write = index_.get_write(number);
    if (state.is_visible) {
      ++visible_count;
      if (write.issue_ns > lower.time_ns) lower = {write.issue_ns, number};
      check_dependency(number, write);
    }
    if (state.is_missing) {
      ++missing_count;
      if (write.acknowledge_ns < upper.time_ns) upper = {write.acknowledge_ns, number};
    }
  }
  check_bounds(lower, upper, requirements, index_, violations_);
  const auto format_bound = [](Bound bound) {
    return bound.number == kNoWrite ? nlohmann::json() : nlohmann::json(bound.time_ns);
  };
  return {{"checked_writes", checked_count},
          {"visible_writes", visible_count},
          {"missing_writes", missing_count},
          {"checked_dependencies", dependency_count_},
          {"cut_after_monotonic_ns", format_bound(lower)},
          {"cut_before_monotonic_ns", format_bound(upper)}};
}

}  // namespace tools
