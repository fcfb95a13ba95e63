#include "coordinator/points/point_listing.h"

namespace tidemark::coordinator {
namespace {

// Of a range and a gap with their quotes escaped, apart from the reason.
constexpr uint64_t kEntryBytes = 256;

// A site chooses the direction of a point by these ranges.
bool bounds_generation(std::span<const OfferedRange> ranges, size_t index) {
  const auto get_range_generation = [&](size_t other) { return get_generation(ranges[other].first.gsn.term); };
  return index == 0 || index + 1 == ranges.size() || get_range_generation(index - 1) != get_range_generation(index + 1);
}

Json describe_range(const OfferedRange& range, const PointDescriber& describer) {
  Json entry{{"first", format_gsn(range.first.gsn)},
             {"last", format_gsn(range.last.gsn)},
             {"first_time", format_time(range.first.time)},
             {"last_time", format_time(range.last.time)}};
  if (range.first.gsn == range.last.gsn && describer.is_kept(range.first.gsn)) entry["kept"] = true;
  return entry;
}

}  // namespace

Json describe_ranges(std::span<const OfferedRange> ranges, const PointDescriber& describer, uint64_t maximum_bytes) {
  Json::array_t entries;
  Json::array_t gaps;
  uint64_t total_bytes = 0;
  std::optional<size_t> following_index;
  for (size_t index = ranges.size(); index-- > 0;) {
    if (total_bytes >= maximum_bytes && !bounds_generation(ranges, index)) continue;
    if (following_index) {
      const Gsn after = ranges[index].last.gsn;
      const Gsn before = ranges[*following_index].first.gsn;
      const size_t omitted_count = *following_index - index - 1;
      std::string reason = omitted_count == 0
                               ? describer.describe_gap(after, before)
                               : fmt::format("omitted: range_count={} ranges in between are offered", omitted_count);
      total_bytes += kEntryBytes + reason.size();
      gaps.push_back({{"after", format_gsn(after)}, {"before", format_gsn(before)}, {"reason", std::move(reason)}});
    }
    entries.push_back(describe_range(ranges[index], describer));
    following_index = index;
  }
  const size_t omitted_count = ranges.size() - entries.size();
  std::ranges::reverse(entries);
  std::ranges::reverse(gaps);
  Json result{{"ranges", std::move(entries)}, {"gaps", std::move(gaps)}};
  if (omitted_count != 0) {
    result["warnings"].push_back(
        fmt::format("range_count={} older ranges are omitted; `point resolve` finds their points", omitted_count));
  }
  return result;
}

}  // namespace tidemark::coordinator
