#include "journal/log/segment_pages.h"

#include "journal/frames/duplicated_file.h"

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
    const uint64_t first_id = id;
    const uint64_t page_number = id / kSegmentsPerPage;
    pb::SegmentPage page;
    RETURN_IF_ERROR(read_duplicated_file(directory_.file_system, get_path(page_number), page));
    for (const SegmentDescriptor& descriptor : decode_array<SegmentDescriptor>(page.segments())) {
      if (descriptor.id != id) continue;
      descriptors.push_back(descriptor);
      ++id;
    }
    if (page.next_segment_id() != 0 && id != first_id) {
      id = page.next_segment_id();
    } else if (id != (page_number + 1) * kSegmentsPerPage) {
      return make_error(ErrorCode::kCorruption, "path={} lacks segment_id={}", get_path(page_number), id);
    }
    page_numbers_.insert(page_number);
  }
  std::ranges::copy(decode_array<SegmentDescriptor>(manifest.segments()), std::back_inserter(descriptors));
  return descriptors;
}

Status SegmentPages::store_descriptors(const Layout& layout, pb::JournalManifest& manifest) {
  const uint64_t end_id = layout.first_tail_segment_id;
  const uint64_t first_id = layout.segments.empty() ? end_id : layout.segments[0].descriptor.id;
  // An attached base precedes the pages.
  needs_rewrite_ |= first_id < std::exchange(first_segment_id_, first_id);
  // A truncation can reach into a page.
  const uint64_t valid_end_id = std::exchange(needs_rewrite_, false) ? 0 : round_down(end_id, kSegmentsPerPage);
  end_segment_id_ = std::max(first_segment_id_, std::min(end_segment_id_, valid_end_id));
  size_t paged_count = layout.segments.size();
  while (paged_count > 0 && layout.segments[paged_count - 1].descriptor.id >= end_segment_id_) --paged_count;
  const SegmentList segments = layout.segments.list_segments(paged_count, layout.segments.size());
  std::span unpaged(segments);
  while (unpaged.size() >= kSegmentsPerPage) {
    const uint64_t page_number = end_segment_id_ / kSegmentsPerPage;
    const uint64_t page_end_id = (page_number + 1) * kSegmentsPerPage;
    const auto is_in_page = [&](const auto& segment) { return segment->descriptor.id < page_end_id; };
    const size_t count = std::ranges::partition_point(unpaged, is_in_page) - unpaged.begin();
    const uint64_t next_id = count < unpaged.size() ? unpaged[count]->descriptor.id : end_id;
    pb::SegmentPage page;
    if (next_id != end_segment_id_ + count) page.set_next_segment_id(next_id);
    page.set_segments(encode_descriptors(unpaged.first(count)));
    RETURN_IF_ERROR(write_duplicated_file(directory_.file_system, get_path(page_number), page));
    page_numbers_.insert(page_number);
    end_segment_id_ = next_id;
    unpaged = unpaged.subspan(count);
  }
  manifest.set_first_paged_segment_id(first_segment_id_);
  manifest.set_end_paged_segment_id(end_segment_id_);
  manifest.set_segments(encode_descriptors(unpaged));
  return {};
}

Status SegmentPages::restore_pages() const {
  for (const uint64_t page_number : page_numbers_)
    RETURN_IF_ERROR(restore_duplicated_file(directory_.file_system, get_path(page_number)));
  return {};
}

Status SegmentPages::remove_obsolete_pages() {
  for (auto page = page_numbers_.begin(); page != page_numbers_.end();) {
    if (*page >= first_segment_id_ / kSegmentsPerPage && *page < end_segment_id_ / kSegmentsPerPage) {
      ++page;
      continue;
    }
    RETURN_IF_ERROR(remove_duplicated_file(directory_.file_system, get_path(*page)));
    page = page_numbers_.erase(page);
  }
  return {};
}

}  // namespace tidemark::journal
