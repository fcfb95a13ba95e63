#include "journal/index/version_selector.h"

namespace tidemark::journal {
namespace {

uint64_t scale_to_stored_bytes(const IndexEntry& entry, uint64_t visible_bytes) {
  return (entry.stored_length * visible_bytes + entry.key.length - 1) / entry.key.length;
}

}  // namespace

uint64_t Version::get_visible_bytes() const {
  uint64_t bytes = visible_parts.empty() ? entry.key.length : 0;
  for (const Extent part : visible_parts) bytes += part.length;
  return bytes;
}

uint64_t Version::get_live_bytes() const {
  return visible_parts.empty() ? entry.stored_length : scale_to_stored_bytes(entry, get_visible_bytes());
}

std::vector<Extent> Version::list_visible_extents() const {
  return visible_parts.empty() ? std::vector{entry.key.get_extent()} : visible_parts;
}

std::vector<Version> VersionSelector::select_versions(std::span<const IndexEntry> entries, Extent range,
                                                      bool drops_leading_zeros) {
  std::vector<Version> versions;
  versions.reserve(entries.size());
  while (!entries.empty()) {
    const Extent first_extent = entries.front().key.get_extent();
    size_t count = 1;
    for (uint64_t end = first_extent.get_end(); count < entries.size() && entries[count].key.offset < end; ++count) {
      end = std::max(end, entries[count].key.get_extent().get_end());
    }
    if (entries[count - 1].key.get_extent() == first_extent && intersect_extents(first_extent, range) == first_extent) {
      select_of_one_extent(entries.first(count), drops_leading_zeros, versions);
    } else {
      select_overlapping(entries.first(count), range, drops_leading_zeros, versions);
    }
    entries = entries.subspan(count);
  }
  return versions;
}

void VersionSelector::add_history_bytes(size_t first_pin_index, size_t end_pin_index, uint64_t bytes) {
  history_bytes_[first_pin_index * pins_.size() + end_pin_index - 1] += bytes;
}

void VersionSelector::select_of_one_extent(std::span<const IndexEntry> entries, bool drops_leading_zeros,
                                           std::vector<Version>& versions) {
  const size_t previous_count = versions.size();
  for (size_t index = 0; index < entries.size(); ++index) {
    const IndexEntry& entry = entries[index];
    if (drops_leading_zeros && entry.is_zeros() && versions.size() == previous_count) continue;
    if (index + 1 < entries.size()) {
      const size_t pin_index = find_pin_index(entry.key.gsn);
      const size_t end_pin_index = find_pin_index(entries[index + 1].key.gsn);
      if (pin_index == end_pin_index) continue;
      add_history_bytes(pin_index, end_pin_index, entry.stored_length);
    }
    versions.push_back({entry});
  }
}

// Sweeps over the entries' boundaries. Between two of them, each image has the newest entry at or below its GSN.
void VersionSelector::select_overlapping(std::span<const IndexEntry> entries, Extent range, bool drops_leading_zeros,
                                         std::vector<Version>& versions) {
  std::vector<std::pair<uint64_t, size_t>> boundaries;  // Offset and entry index.
  for (size_t index = 0; index < entries.size(); ++index) {
    const Extent extent = intersect_extents(entries[index].key.get_extent(), range);
    boundaries.insert(boundaries.end(), {{extent.offset, index}, {extent.get_end(), index}});
  }
  std::ranges::sort(boundaries);

  std::vector<std::vector<Extent>> visible_parts(entries.size());
  std::set<std::pair<Gsn, size_t>> covering;
  uint64_t offset = 0;
  for (const auto& [boundary, entry_index] : boundaries) {
    const Extent part = make_extent(std::exchange(offset, boundary), boundary);
    for (auto next = covering.begin(); part.length != 0 && next != covering.end();) {
      const size_t pin_index = find_pin_index(next->first);
      next = pin_index == pins_.size() ? covering.end() : covering.upper_bound({pins_[pin_index], SIZE_MAX});
      const auto visible = std::prev(next);
      const IndexEntry& entry = entries[visible->second];
      // An older entry that is hidden here may be kept whole for its other bytes.
      if (drops_leading_zeros && entry.is_zeros() && visible == covering.begin()) continue;
      append_extent(visible_parts[visible->second], part);
      if (next == covering.end()) break;
      add_history_bytes(pin_index, find_pin_index(next->first), scale_to_stored_bytes(entry, part.length));
    }
    const std::pair element(entries[entry_index].key.gsn, entry_index);
    if (covering.erase(element) == 0) covering.insert(element);
  }

  for (size_t index = 0; index < entries.size(); ++index) {
    std::vector<Extent>& parts = visible_parts[index];
    if (parts.empty()) continue;
    if (parts.front() == entries[index].key.get_extent()) parts.clear();
    versions.push_back({entries[index], std::move(parts)});
  }
}

std::vector<HistorySize> VersionSelector::list_history_sizes() const {
  std::vector<HistorySize> sizes;
  sizes.reserve(history_bytes_.size());
  for (const auto& [key, bytes] : history_bytes_) {
    sizes.push_back({pins_[key / pins_.size()], pins_[key % pins_.size()], bytes});
  }
  std::ranges::sort(sizes, {}, [](const HistorySize& size) { return std::pair(size.first_pin, size.last_pin); });
  return sizes;
}

}  // namespace tidemark::journal
