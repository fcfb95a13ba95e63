#include "coordinator/placement/placement.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <tuple>

#include "control/copy_sets.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

uint64_t sum_volume_sizes(const pb::StreamSpec& stream) {
  uint64_t total_bytes = 0;
  for (const pb::VolumeSpec& volume : stream.volumes()) total_bytes += get_volume_size(volume).value_or(0);
  return total_bytes;
}

}  // namespace

Placement::Placement(const std::set<std::string>& appliances) : standbys_(appliances) {
  for (const std::string& appliance : appliances) loads_[appliance] = {};
}

void Placement::count_copy(const pb::StreamSpec& stream, int copy_index, bool is_own_group) {
  const auto entry = loads_.find(stream.appliances(copy_index));
  if (entry == loads_.end()) return;
  Load& load = entry->second;
  if (copy_index == 0) {
    ++load.site_primary_count;
    if (is_own_group) ++load.group_primary_count;
  } else {
    ++load.backup_counts[stream.appliances(0)];
    if (is_own_group) ++load.group_backup_count;
  }
  ++load.site_copy_count;
}

void Placement::count_group(const pb::GroupSpec& spec, bool is_own_group) {
  for (const pb::StreamSpec& stream : spec.streams()) {
    standbys_.count_stream(stream, 1);
    if (!is_active(stream)) continue;
    for (int index = 0; index < stream.appliances_size(); ++index) {
      count_copy(stream, index, is_own_group);
    }
  }
}

void Placement::set_spare_bytes(const std::string& appliance, uint64_t spare_bytes) {
  loads_.at(appliance).spare_bytes = spare_bytes;
}

void Placement::count_own_group(const pb::GroupSpec& spec) { count_group(spec, true); }
void Placement::count_other_group(const pb::GroupSpec& spec) { count_group(spec, false); }

std::optional<std::string> Placement::choose_appliance(const pb::StreamSpec& stream) const {
  const bool is_primary = stream.appliances().empty();
  const uint64_t copy_bytes = sum_volume_sizes(stream);
  const auto get_rank = [&](const Load& load) {
    // Zero with room. Sparse volumes may exceed every disk, and similar disks then have the same value.
    const int shortage = std::bit_width((load.added_bytes + copy_bytes) / std::max<uint64_t>(load.spare_bytes, 1));
    if (is_primary)
      return std::tuple(shortage, load.group_primary_count, load.site_primary_count, load.site_copy_count, size_t{0});
    // A primary's streams get different backups, so that no pair of machines carries all of its traffic.
    const auto shared = load.backup_counts.find(stream.appliances(0));
    return std::tuple(shortage, load.group_backup_count, load.site_copy_count,
                      load.site_copy_count - load.site_primary_count,
                      shared == load.backup_counts.end() ? 0 : shared->second);
  };
  // Ties go to the appliance that follows the stream's last one.
  auto candidate = is_primary ? loads_.begin() : loads_.upper_bound(*stream.appliances().rbegin());
  auto best = loads_.end();
  for (size_t step = 0; step < loads_.size(); ++step, ++candidate) {
    if (candidate == loads_.end()) candidate = loads_.begin();
    if (contains_name(stream.appliances(), candidate->first)) continue;
    if (best == loads_.end() || get_rank(candidate->second) < get_rank(best->second)) best = candidate;
  }
  return best == loads_.end() ? std::nullopt : std::optional(best->first);
}

void Placement::add_copies(pb::StreamSpec& stream, size_t copy_count) {
  while (static_cast<size_t>(stream.appliances_size()) < copy_count) {
    const std::optional<std::string> appliance = choose_appliance(stream);
    if (!appliance) break;
    stream.add_appliances(*appliance);
    loads_.at(*appliance).added_bytes += sum_volume_sizes(stream);
    count_copy(stream, stream.appliances_size() - 1, true);
  }
  stream.clear_standby();
  stream.set_standby(
      standbys_.choose_standby(stream, 1, [this](const std::string& name) { return loads_.at(name).spare_bytes > 0; }));
}

size_t choose_stream_count(size_t volume_count, size_t site_host_count, size_t appliance_count) {
  const size_t pair_count = appliance_count * (appliance_count - 1) / 2;
  if (site_host_count >= std::max(appliance_count, pair_count)) return 1;
  return std::min(volume_count, (2 * appliance_count + site_host_count - 1) / site_host_count);
}

std::vector<std::vector<size_t>> divide_volumes(const std::vector<uint64_t>& volume_sizes, size_t minimum_stream_count,
                                                uint64_t maximum_stream_bytes) {
  std::vector<size_t> volume_indexes(volume_sizes.size());
  std::iota(volume_indexes.begin(), volume_indexes.end(), 0);
  std::ranges::sort(volume_indexes, {},
                    [&](size_t index) { return std::pair(UINT64_MAX - volume_sizes[index], index); });
  uint64_t total_bytes = 0;
  for (const uint64_t size_bytes : volume_sizes) total_bytes += std::min(size_bytes, maximum_stream_bytes);
  std::vector<uint64_t> stream_sizes(
      std::max<size_t>(minimum_stream_count, (total_bytes + maximum_stream_bytes - 1) / maximum_stream_bytes));
  std::vector<std::vector<size_t>> streams;
  for (const size_t volume_index : volume_indexes) {
    auto smallest = std::ranges::min_element(stream_sizes);
    if (*smallest != 0 && *smallest + volume_sizes[volume_index] > maximum_stream_bytes)
      smallest = stream_sizes.insert(stream_sizes.end(), 0);
    *smallest += volume_sizes[volume_index];
    const size_t stream_index = smallest - stream_sizes.begin();
    if (stream_index == streams.size()) streams.emplace_back();
    streams[stream_index].push_back(volume_index);
  }
  for (std::vector<size_t>& stream : streams) std::ranges::sort(stream);
  return streams;
}

}  // namespace tidemark::coordinator
