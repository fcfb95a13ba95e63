#include "journal/layers/log_converter.h"

#include "journal/integrity/lost_data.h"
#include "journal/layers/compaction_policy.h"
#include "journal/layers/record_copier.h"

namespace tidemark::journal {

LogConverter::LogConverter(const View& view, const std::set<Gsn>& pins, Gsn last_gsn)
    : view_(view), last_gsn_(last_gsn), selector_(pins), trimmed_reverts_(view.layout->trimmed_reverts) {
  const GsnInterval trimmed{view.layout->applied_gsn, last_gsn};
  std::vector<Gsn> points(pins.upper_bound(trimmed.after), pins.end());
  sampled_images_ = points.size() < 2 ? trimmed : GsnInterval{points.end()[-2], points.back()};
  // An unfinished trim or a repair by 0.3.0 can have left blocks that only the pins' stores or a patch have intact.
  if (view.layout->legacy && view.layout->applied_gsn < view.layout->floor_gsn) {
    points.push_back(last_gsn);
    for (Gsn since = trimmed.after; const Gsn at : points) compared_images_.push_back({std::exchange(since, at), at});
    skipped_intervals_ = {trimmed};
    return;
  }
  for (const Revert& revert : view.list_reverts()) {
    if (!trimmed.contains(revert.gsn)) continue;
    TIDEMARK_PROBE("journal_revert_trimmed");
    trimmed_reverts_.push_back(revert);
  }
  skipped_intervals_ = compute_revert_effects(trimmed_reverts_, pins).abandoned_intervals;
}

Result<uint64_t> LogConverter::measure_image_changes(VolumeId volume_id) const {
  uint64_t bytes = 0;
  for (const auto [since, at] : compared_images_) {
    for (Extent range = kWholeVolume; range.length != 0;) {
      ASSIGN_OR_RETURN(const ExtentListing listing,
                       ImageReader(view_, volume_id).list_changed_extents(since, at, range));
      for (const Extent extent : listing.extents) bytes += extent.length;
      range = make_extent(listing.next_offset, range.get_end());
    }
  }
  return bytes;
}

Result<uint64_t> LogConverter::plan_layer(size_t segment_count, uint64_t budget_bytes) {
  uint64_t output_bytes = 0;
  std::map<FileKey, uint64_t> live_bytes;
  for (const VolumeId volume_id : view_.list_volume_ids()) {
    ASSIGN_OR_RETURN(std::vector<IndexEntry> entries, ImageReader(view_, volume_id).list_log_entries(last_gsn_));
    std::erase_if(entries, [&](const IndexEntry& entry) { return is_in_intervals(skipped_intervals_, entry.key.gsn); });
    versions_[volume_id] = selector_.select_versions(entries, kWholeVolume, /*drops_leading_zeros=*/false);
    for (const IndexEntry& entry : entries)
      sampled_bytes_ += sampled_images_.contains(entry.key.gsn) ? entry.stored_length : 0;
    for (const Version& version : versions_[volume_id]) {
      if (sampled_images_.contains(version.entry.key.gsn)) surviving_bytes_ += version.get_live_bytes();
      output_bytes += sizeof(IndexEntry);
      if (version.entry.delta_depth != 0) expanded_bytes_ += version.get_visible_bytes();
      if (version.entry.delta_depth == 0) live_bytes[version.entry.get_file_key()] += version.get_live_bytes();
    }
    ASSIGN_OR_RETURN(const uint64_t changed_bytes, measure_image_changes(volume_id));
    expanded_bytes_ += changed_bytes;
  }

  for (const auto [key, bytes] : live_bytes) {
    if (bytes == 0) continue;
    const Segment& segment = view_.get_segment_by_id(key);
    const Result<std::shared_ptr<File>> file = segment.file->open();
    if (has_error_code(file, ErrorCode::kCorruption))
      view_.damage_log->record_unrepairable_damage(file.error().message);
    RETURN_IF_ERROR(file);
    // A segment that was sealed early can have a much larger, recycled file.
    ASSIGN_OR_RETURN(const FileAttributes attributes, (*file)->get_attributes());
    const bool leaves_log = view_.find_segment_index(key) < segment_count;
    const DataFileDescriptor descriptor{key, attributes.size_bytes, bytes};
    const bool is_kept = leaves_log && (!is_almost_empty(descriptor) || output_bytes + bytes > budget_bytes);
    (is_kept ? kept_files_ : evacuated_files_)
        .push_back({.descriptor = descriptor, .file = segment.file, .origin_segment_id = segment.descriptor.id});
    if (!is_kept) output_bytes += bytes;
  }
  return output_bytes;
}

Result<std::shared_ptr<const Layer>> LogConverter::write_layer(const Directory& directory, FileIdAllocator& ids,
                                                               uint64_t maximum_bytes) {
  LayerWriter writer(directory, ids, view_.layout->applied_gsn, last_gsn_);
  writer.set_maximum_written_bytes(maximum_bytes);
  for (const DataFile& file : kept_files_) writer.add_existing_file(file);
  for (const DataFile& file : evacuated_files_) writer.add_evacuated_file(file);
  const Status status = write_records(writer);
  auto layer = status ? writer.finish(selector_.list_history_sizes()) : std::unexpected(status.error());
  if (!layer) RETURN_IF_ERROR(writer.discard());
  return layer;
}

Status LogConverter::write_records(LayerWriter& writer) const {
  const auto accept_loss = [&](Extent, const Status& status) {
    return is_loss(*view_.damage_log, status) ? Status() : status;
  };
  for (const auto& [volume_id, versions] : versions_) {
    RETURN_IF_ERROR(write_versions(view_, versions, kWholeVolume, writer));
    for (const auto [since, at] : compared_images_) {
      RETURN_IF_ERROR(copy_image_changes(ImageReader(view_, volume_id), since, at, kWholeVolume,
                                         std::bind_front(&LayerWriter::add_record, &writer), accept_loss));
    }
    RETURN_IF_ERROR(writer.end_window());
  }
  return {};
}

}  // namespace tidemark::journal
