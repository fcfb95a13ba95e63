#include "journal/index/version_window.h"

namespace tidemark::journal {
namespace {

// A layer's limit is proportional to its size, and at least this share of the window's.
constexpr double kMinimumLayerShare = 1.0 / 16;

}  // namespace

void WindowBudget::add_window(const VersionWindow& window) {
  used_.entry_count += window.entries.size();
  for (const IndexEntry& entry : window.entries) used_.stored_bytes += entry.stored_length;
}

Status scan_layer(const Layer& layer, IndexScan& scan, DamageLog& damage_log) {
  Status status = layer.scan(scan);
  if (has_error_code(status, ErrorCode::kCorruption)) damage_log.record_unrepairable_damage(status.error().message);
  return status;
}

Result<VersionWindow> read_version_window(std::span<const std::shared_ptr<const Layer>> layers,
                                          std::span<const GsnInterval> skipped_intervals, VolumePosition position,
                                          Gsn after, Gsn at, WindowLimits limits, DamageLog& damage_log,
                                          uint64_t maximum_end_offset) {
  std::vector<const Layer*> overlapping_layers;
  double total_bytes = 0;
  for (const auto& layer : layers) {
    const RunDescriptor& descriptor = layer->run.descriptor;
    if (descriptor.last_gsn <= after || descriptor.after_gsn >= at) continue;
    overlapping_layers.push_back(layer.get());
    total_bytes += static_cast<double>(layer->partition_bytes);
  }

  VersionWindow window{.range = make_extent(position.offset, maximum_end_offset)};
  for (const Layer* layer : overlapping_layers) {
    const double share = kMinimumLayerShare + static_cast<double>(layer->partition_bytes) / total_bytes;
    IndexScan scan{.volume_id = position.volume_id,
                   .range = window.range,
                   .after = after,
                   .at = at,
                   .maximum_count = static_cast<size_t>(share * static_cast<double>(limits.entry_count)),
                   .maximum_stored_bytes = static_cast<uint64_t>(share * static_cast<double>(limits.stored_bytes)),
                   .includes_all_versions = true,
                   .skipped_intervals = skipped_intervals};
    RETURN_IF_ERROR(scan_layer(*layer, scan, damage_log));
    window.range = scan.range;
    if (window.entries.empty() || scan.matches.empty()) {
      window.entries.insert(window.entries.end(), scan.matches.begin(), scan.matches.end());
    } else {
      std::vector<IndexEntry> merged;
      merged.reserve(window.entries.size() + scan.matches.size());
      std::merge(window.entries.begin(), window.entries.end(), scan.matches.begin(), scan.matches.end(),
                 std::back_inserter(merged));
      window.entries = std::move(merged);
    }
    const auto is_in_range = [&](const IndexEntry& entry) { return entry.key.offset < window.range.get_end(); };
    window.entries.erase(std::ranges::partition_point(window.entries, is_in_range), window.entries.end());
  }
  return window;
}

}  // namespace tidemark::journal
