#include "journal/view.h"

namespace tidemark::journal {

std::string encode_layers(const LayerList& layers) {
  std::vector<LayerDescriptor> descriptors;
  descriptors.reserve(layers.size());
  for (const auto& layer : layers) descriptors.push_back(layer->get_descriptor());
  return encode_array(descriptors);
}

pb::JournalManifest Layout::encode() const {
  std::vector<RunDescriptor> run_descriptors;
  run_descriptors.reserve(runs.size());
  for (const IndexRun& run : runs) run_descriptors.push_back(run.descriptor);

  pb::JournalManifest manifest;
  *manifest.mutable_applied_gsn() = to_proto(applied_gsn);
  *manifest.mutable_floor_gsn() = to_proto(floor_gsn);
  manifest.set_first_tail_segment_id(first_tail_segment_id);
  manifest.set_runs(encode_array(run_descriptors));
  manifest.set_pins(encode_array(std::vector(pins.begin(), pins.end())));
  manifest.set_layers(encode_layers(layers));
  manifest.set_reverts(encode_array(reverts));
  manifest.set_inherited_reverts(encode_array(inherited_reverts));
  manifest.set_trimmed_reverts(encode_array(trimmed_reverts));
  for (const auto& [key, data] : repairs) {
    pb::JournalManifest::Repair& repair = *manifest.add_repairs();
    repair.set_key(encode_array(std::vector{key}));
    repair.set_data(std::string(to_text(data.get_span())));
  }
  manifest.set_needs_full_merge(needs_full_merge);
  manifest.set_largest_reencoded_bytes(largest_reencoded_bytes);
  if (suffix) *manifest.mutable_suffix() = *suffix;
  if (legacy) *manifest.mutable_legacy() = legacy->encode();
  manifest.mutable_volume_ids()->Assign(volume_ids.begin(), volume_ids.end());
  return manifest;
}

void Layout::add_segment(Segment segment) {
  if (!segments.empty())
    segment.preceding_bytes = segments.get_last().preceding_bytes + segments.get_last().get_log_bytes();
  segments.append_segment(std::move(segment));
}

const Segment& View::get_segment(size_t index) const {
  TIDEMARK_CHECK(index < get_segment_count(), "index={} segment_count={}", index, get_segment_count());
  return index < layout->segments.size() ? layout->segments[index] : *tail[index - layout->segments.size()];
}

size_t View::find_segment_index(uint32_t id) const {
  const size_t index_without_gaps = id - get_first_segment_id();
  if (index_without_gaps < get_segment_count() && get_segment(index_without_gaps).descriptor.id == id)
    return index_without_gaps;
  const auto indexes = std::views::iota(size_t{0}, get_segment_count());
  const auto get_id = [this](size_t index) { return get_segment(index).descriptor.id; };
  return std::ranges::lower_bound(indexes, id, {}, get_id) - indexes.begin();
}

uint64_t View::get_log_bytes() const {
  const SegmentSequence& indexed = layout->segments;
  uint64_t log_bytes = 0;
  if (!indexed.empty()) {
    log_bytes = indexed.get_last().preceding_bytes + indexed.get_last().get_log_bytes() - indexed[0].preceding_bytes;
  }
  for (const auto& segment : tail) log_bytes += segment->get_log_bytes();
  return log_bytes;
}

std::vector<Revert> View::list_reverts() const {
  std::vector<Revert> reverts = layout->reverts;
  for (const auto& segment : tail) reverts.insert(reverts.end(), segment->reverts.begin(), segment->reverts.end());
  return reverts;
}

std::set<VolumeId> View::list_volume_ids() const {
  std::set<VolumeId> volume_ids = layout->volume_ids;
  for (const auto& segment : tail) {
    for (const auto& run : segment->runs) {
      const std::vector<IndexEntry>& entries = run->get_entries();
      const auto get_volume_id = [](const IndexEntry& entry) { return entry.key.volume_id; };
      for (auto entry = entries.begin(); entry != entries.end();) {
        volume_ids.insert(entry->key.volume_id);
        entry = std::ranges::upper_bound(entry, entries.end(), entry->key.volume_id, {}, get_volume_id);
      }
    }
  }
  return volume_ids;
}

Status View::check_readable(Gsn at) const {
  if (!layout->suffix) return check_retained(at);
  return make_error(ErrorCode::kUnavailable, "the journal lacks the records up to gsn={}",
                    from_proto(layout->suffix->start().highest_gsn()));
}

Status View::check_retained(Gsn at) const {
  if (at >= layout->floor_gsn || layout->pins.contains(at)) return {};
  return make_error(ErrorCode::kTrimmed, "gsn={} precedes oldest_retained_gsn={} and is not pinned", at,
                    layout->floor_gsn);
}

}  // namespace tidemark::journal
