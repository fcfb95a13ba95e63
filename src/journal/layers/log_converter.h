// Converts a prefix of the log into a layer.
#pragma once

#include <map>
#include <set>

#include "journal/index/version_selector.h"
#include "journal/layers/layer_writer.h"
#include "journal/view.h"

namespace tidemark::journal {

// Covers the records in (applied_gsn, last_gsn] of `view`, which must outlive it. To complete a trim or a repair of
// 0.3.0, the layer gets the differences between consecutive images instead.
class LogConverter {
 public:
  // `pins` are all pins below `last_gsn`.
  LogConverter(const View& view, const std::set<Gsn>& pins, Gsn last_gsn);

  // Selects the versions, and which of the first `segment_count` segments become files of the layer. It copies the
  // records of an almost empty segment only within `budget_bytes`. Returns about how many bytes `write_layer` writes,
  // apart from the expanded records.
  Result<uint64_t> plan_layer(size_t segment_count, uint64_t budget_bytes);
  // After `plan_layer`: the size, before compression, of the deltas and image differences that become plain records.
  uint64_t get_expanded_bytes() const { return expanded_bytes_; }
  // After `plan_layer`: the share of the bytes written between the last two pins, or else of all bytes, that is needed.
  double get_surviving_fraction() const { return (surviving_bytes_ + 1.0) / (sampled_bytes_ + 1.0); }
  // The new value of Layout::trimmed_reverts.
  const std::vector<Revert>& get_trimmed_reverts() const { return trimmed_reverts_; }
  // The result is nullptr if no record is needed. kNoSpace if the entries and the expanded records exceed
  // `maximum_bytes`.
  Result<std::shared_ptr<const Layer>> write_layer(const Directory& directory, FileIdAllocator& ids,
                                                   uint64_t maximum_bytes);

 private:
  Result<uint64_t> measure_image_changes(VolumeId volume_id) const;
  Status write_records(LayerWriter& writer) const;

  const View& view_;
  const Gsn last_gsn_;
  VersionSelector selector_;
  std::vector<Revert> trimmed_reverts_;
  std::vector<GsnInterval> skipped_intervals_;
  std::vector<GsnInterval> compared_images_;
  GsnInterval sampled_images_;
  uint64_t expanded_bytes_ = 0;
  uint64_t sampled_bytes_ = 0;
  uint64_t surviving_bytes_ = 0;
  std::map<VolumeId, std::vector<Version>> versions_;
  std::vector<DataFile> kept_files_;
  std::vector<DataFile> evacuated_files_;
};

}  // namespace tidemark::journal
