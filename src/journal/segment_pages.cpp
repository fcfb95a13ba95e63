#include "journal/segment_pages.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kSegmentsPerPage = 1024;

std::string encode_descriptors(std::span<const std::shared_ptr<const Segment>> segments) {
  std::vector<SegmentDescriptor> descriptors;
  descriptors.reserve(segments.size());
  for (const auto& segment : segments) descriptors.push_back(segment->descriptor);
  return encode_array(descriptors);
}

}  // namespace

std::string SegmentPages::get_path(uint64_t page_number) const {
  return directory_.get_path(format_numbered_name(kSegmentPagePrefix, page_number));
}

Result<std::vector<SegmentDescriptor>> SegmentPages::load_descriptors(const pb::JournalManifest& manifest) {
  first_segment_id_ = manifest.first_paged_segment_id();
  end_segment_id_ = manifest.end_paged_segment_id();
  std::vector<SegmentDescriptor> descriptors;
  for (uint64_t id = first_segment_id_; id < end_segment_id_;) {
    const uint64_t page_number = id / kSegmentsPerPage;
    pb::SegmentPage page;
    RETURN_IF_ERROR(read_metadata_file(directory_.file_system, get_path(page_number), page));
    for (const SegmentDescriptor& descriptor : decode_array<SegmentDescriptor>(page.segments())) {
      if (descriptor.id != id) continue;
      descriptors.push_back(descriptor);
      ++id;
    }
    if (id != (page_number + 1) * kSegmentsPerPage) {
      return make_error(ErrorCode::kCorruption, "path={} lacks segment_id={}", get_path(page_number), id);
    }
    page_numbers_.insert(page_number);
  }
  std::ranges::copy(decode_array<SegmentDescriptor>(manifest.segments()), std::back_inserter(descriptors));
  return descriptors;
}

Status SegmentPages::store_descriptors(const Layout& layout, pb::JournalManifest& manifest) {
  const uint64_t end_id = layout.first_tail_segment_id;
  first_segment_id_ = end_id - layout.segments.size();
  // A truncation can reach into a page.
  const uint64_t valid_end_id = std::exchange(needs_rewrite_, false) ? 0 : round_down(end_id, kSegmentsPerPage);
  end_segment_id_ = std::max(first_segment_id_, std::min(end_segment_id_, valid_end_id));
  const SegmentList segments =
      layout.segments.list_segments(end_segment_id_ - first_segment_id_, layout.segments.size());
  std::span unpaged(segments);
  while (unpaged.size() >= kSegmentsPerPage) {
    const uint64_t page_number = end_segment_id_ / kSegmentsPerPage;
    const size_t count = kSegmentsPerPage - end_segment_id_ % kSegmentsPerPage;
    pb::SegmentPage page;
    page.set_segments(encode_descriptors(unpaged.first(count)));
    RETURN_IF_ERROR(write_metadata_file(directory_.file_system, get_path(page_number), page));
    page_numbers_.insert(page_number);
    end_segment_id_ += count;
    unpaged = unpaged.subspan(count);
  }
  manifest.set_first_paged_segment_id(first_segment_id_);
  manifest.set_end_paged_segment_id(end_segment_id_);
  manifest.set_segments(encode_descriptors(unpaged));
  return {};
}

Status SegmentPages::remove_obsolete_pages() {
  for (auto page = page_numbers_.begin(); page != page_numbers_.end();) {
    if (*page >= first_segment_id_ / kSegmentsPerPage && *page < end_segment_id_ / kSegmentsPerPage) {
      ++page;
      continue;
    }
    RETURN_IF_ERROR(directory_.file_system.remove_path(get_path(*page)));
    page = page_numbers_.erase(page);
  }
  return {};
}

}  // namespace tidemark::journal
