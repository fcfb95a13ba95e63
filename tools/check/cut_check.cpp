#include "check/cut_check.h"

#include <algorithm>
#include <unordered_map>

namespace tools {
namespace {

// A bound on the cut's instant, and the write that imposes it.
struct Bound {
  int64_t time_ns;
  WriteNumber number = kNoWrite;
};

// A write that failed, or whose server died, may have been applied in part. Zeros may be those of another request.
bool must_be_atomic(const Write& write) { return write.acknowledge_ns != kNever && !write.is_zeros; }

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
  const ZeroIndex zeros(name, sectors, index_);
  for (const WriteNumber number : entry->second) classify_write(number, sectors, zeros, overwrites);
  check_overwrite_order(overwrites);
}

void CutCheck::classify_write(WriteNumber number, const SectorMap& sectors, const ZeroIndex& zeros,
                              std::vector<Overwrite>& overwrites) {
  const Write write = index_.get_write(number);
  const size_t previous_overwrite_count = overwrites.size();
  const std::vector<WriteNumber>& holders = sectors.holders;
  WriteState& state = states_[number];
  state.is_checked = true;
  // The image can predate the growth of its volume.
  int64_t explained_ns = write.end_sector > holders.size() ? kNever : 0;
  for (uint64_t sector = write.first_sector; sector < std::min(write.end_sector, holders.size()); ++sector) {
    const WriteNumber holder = holders[sector];
    if (holder == number) {
      state.is_visible = true;
    } else if (sectors.is_zero[sector]) {
      if (!write.is_zeros) explained_ns = std::max(explained_ns, zeros.find_overwrite_time_ns(sector, write));
    } else if (sector > write.first_sector && holder == holders[sector - 1] && !sectors.is_zero[sector - 1]) {
      continue;
    } else if (index_.get_write(holder).must_precede(write)) {
      explained_ns = kNever;
    } else {
      overwrites.emplace_back(number, holder);
    }
  }
  if (!state.is_visible || !must_be_atomic(write) || index_.find_loss_time_ns(number)) {
    overwrites.resize(previous_overwrite_count);
  }
  if (explained_ns > write.issue_ns) record_absence(number, write, explained_ns);
}

void CutCheck::record_absence(WriteNumber number, const Write& write, int64_t explained_ns) {
  const bool needs_cache_loss = explained_ns == kNever;
  explained_ns = std::min(explained_ns, index_.find_loss_time_ns(number).value_or(kNever));
  if (explained_ns == kNever) {
    states_[number].is_missing = true;
    return;
  }
  const std::lock_guard lock(absences_mutex_);
  absences_.push_back({write.acknowledge_ns, explained_ns, number, needs_cache_loss});
}

// Finds the latest instant that no write excludes, and marks the absent writes that are not explained by then.
void CutCheck::resolve_absences() {
  int64_t instant_ns = kNever;
  for (WriteNumber number = 0; number < states_.size(); ++number) {
    if (states_[number].is_missing) instant_ns = std::min(instant_ns, index_.get_write(number).acknowledge_ns);
  }
  std::ranges::sort(absences_, std::greater(), &Absence::acknowledge_ns);
  for (const Absence& absence : absences_) {
    if (instant_ns < absence.explained_ns) instant_ns = std::min(instant_ns, absence.acknowledge_ns);
  }
  for (const Absence& absence : absences_) {
    states_[absence.number].is_missing = instant_ns < absence.explained_ns;
    if (absence.needs_cache_loss && absence.acknowledge_ns < instant_ns) ++lost_unflushed_count_;
  }
}

void CutCheck::check_atomicity(WriteNumber number, const Write& write) {
  if (!states_[number].is_missing || !must_be_atomic(write)) return;
  violations_.add_violation("torn_write",
                            [&] { return "the image holds only part of " + index_.describe_write(number); });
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
  resolve_absences();
  Bound lower{0};
  Bound upper{kNever};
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
      check_atomicity(number, write);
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
          {"lost_unflushed_writes", lost_unflushed_count_},
          {"checked_dependencies", dependency_count_},
          {"cut_after_monotonic_ns", format_bound(lower)},
          {"cut_before_monotonic_ns", format_bound(upper)}};
}

}  // namespace tools
