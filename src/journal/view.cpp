#include "journal/view.h"

namespace tidemark::journal {
namespace {

std::string encode_pins(const PinStores& stores) {
  std::vector<Gsn> pins;
  pins.reserve(stores.size());
  for (const auto& [pin, store] : stores) pins.push_back(pin);
  return encode_array(pins);
}

}  // namespace

uint16_t get_manifest_version(const pb::JournalManifest& manifest) {
  const bool has_chained_pins = manifest.pins().size() > sizeof(Gsn) || !manifest.retired_pins().empty();
  return has_chained_pins ? kChainedPinsVersion : kFormatVersion;
}

PinStores Layout::list_pin_stores() const {
  PinStores stores = pins;
  stores.insert(retired_pins.begin(), retired_pins.end());
  return stores;
}

pb::JournalManifest Layout::encode() const {
  std::vector<SegmentDescriptor> segment_descriptors;
  segment_descriptors.reserve(segments.size());
  for (const auto& segment : segments) segment_descriptors.push_back(segment->descriptor);
  std::vector<RunDescriptor> run_descriptors;
  run_descriptors.reserve(runs.size());
  for (const IndexRun& run : runs) run_descriptors.push_back(run.descriptor);

  pb::JournalManifest manifest;
  *manifest.mutable_applied_gsn() = to_proto(applied_gsn);
  *manifest.mutable_floor_gsn() = to_proto(floor_gsn);
  manifest.set_first_tail_segment_id(first_tail_segment_id);
  manifest.set_applying_segment_count(applying_segment_count);
  manifest.set_segments(encode_array(segment_descriptors));
  manifest.set_runs(encode_array(run_descriptors));
  manifest.set_pins(encode_pins(pins));
  manifest.set_retired_pins(encode_pins(retired_pins));
  manifest.set_reverts(encode_array(reverts));
  manifest.set_inherited_reverts(encode_array(inherited_reverts));
  manifest.set_patches(encode_array(patches));
  manifest.mutable_volume_ids()->Assign(volume_ids.begin(), volume_ids.end());
  return manifest;
}

const Segment& View::get_segment(size_t index) const {
  TIDEMARK_CHECK(index < get_segment_count(), "index={} segment_count={}", index, get_segment_count());
  return index < layout->segments.size() ? *layout->segments[index] : *tail[index - layout->segments.size()];
}

std::vector<Revert> View::list_reverts() const {
  std::vector<Revert> reverts = layout->reverts;
  for (const auto& segment : tail) reverts.insert(reverts.end(), segment->reverts.begin(), segment->reverts.end());
  return reverts;
}

Status View::check_readable(Gsn at) const {
  if (at >= layout->floor_gsn || layout->pins.contains(at)) return {};
  return make_error(ErrorCode::kTrimmed, "gsn={} precedes oldest_retained_gsn={} and is not pinned", at,
                    layout->floor_gsn);
}

}  // namespace tidemark::journal
