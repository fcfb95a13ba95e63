#include "journal/index_run.h"

#include "base/units.h"

namespace tidemark::journal {
namespace {

constexpr size_t kWriteBufferBytes = 256 * kKibibyte;

uint32_t compute_page_checksum(uint64_t run_id, uint32_t page_index, ByteSpan page) {
  return compute_located_checksum(run_id, page_index, page.subspan(sizeof(uint32_t)));
}

// `page` is aligned, since it starts a whole number of pages into an allocation.
template <typename Item>
const IndexPage<Item>& get_typed_page(ByteSpan page) {
  return *reinterpret_cast<const IndexPage<Item>*>(page.data());
}

Status verify_page(const IndexRun& run, uint32_t page_index, ByteSpan page) {
  const IndexPageHeader& header = get_typed_page<IndexEntry>(page).header;
  if (header.checksum != compute_page_checksum(run.descriptor.id, page_index, page)) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in page_index={} of path={}", page_index,
                      run.file->get_path());
  }
  return check_format_version(header.version, run.file->get_path());
}

Buffer allocate_pages(size_t page_count) {
  const Buffer padded = Buffer::allocate(page_count * kIndexPageBytes + alignof(IndexEntry));
  const auto address = reinterpret_cast<uintptr_t>(padded.data());
  return padded.get_slice(round_up(address, alignof(IndexEntry)) - address, page_count * kIndexPageBytes);
}

Result<Buffer> load_page(const IndexRun& run, uint32_t page_index) {
  if (std::optional<Buffer> page = run.file->find_page(page_index)) return *std::move(page);
  Buffer page = allocate_pages(1);
  RETURN_IF_ERROR(run.file->read(page_index * kIndexPageBytes, page.get_span()));
  RETURN_IF_ERROR(verify_page(run, page_index, page.get_span()));
  run.file->insert_page(page_index, page);
  return page;
}

// Whether a child holds only versions of one extent, none of which is the newest at or below `at`. This keeps the cost
// of a scan logarithmic in the number of versions.
bool has_only_irrelevant_versions(const IndexFence& child, const IndexFence& next_child, Gsn at) {
  return child.first_key.has_same_extent(next_child.first_key) &&
         (next_child.first_key.gsn <= at || child.first_key.gsn > at);
}

Status scan_subtree(const IndexRun& run, uint32_t page_index, IndexScan& scan) {
  ASSIGN_OR_RETURN(const Buffer page, load_page(run, page_index));
  if (get_typed_page<IndexEntry>(page.get_span()).header.height == 0) {
    scan.add_matches(get_typed_page<IndexEntry>(page.get_span()).get_items());
    return {};
  }
  const std::span<const IndexFence> fences = get_typed_page<IndexFence>(page.get_span()).get_items();
  for (size_t index = 0; index < fences.size(); ++index) {
    const IndexFence& fence = fences[index];
    if (std::pair(fence.end_volume_id, fence.end_offset) <= std::pair(scan.volume_id, scan.range.offset)) continue;
    const std::pair first_start(fence.first_key.volume_id, fence.first_key.offset);
    if (first_start >= std::pair(scan.volume_id, scan.range.get_end())) break;
    if (index + 1 < fences.size() && has_only_irrelevant_versions(fence, fences[index + 1], scan.at)) continue;
    RETURN_IF_ERROR(scan_subtree(run, fence.page_index, scan));
  }
  return {};
}

IndexFence make_fence(const IndexFence& fence) { return fence; }
IndexFence make_fence(const IndexEntry& entry) {
  return {.first_key = entry.key, .end_volume_id = entry.key.volume_id, .end_offset = entry.key.get_extent().get_end()};
}

}  // namespace

IndexRun IndexRun::open(const Directory& directory, const RunDescriptor& descriptor) {
  return {descriptor, std::make_shared<CachedFile>(directory, format_numbered_name(kRunPrefix, descriptor.id))};
}

Status IndexRun::scan(IndexScan& scan) const {
  scan.after = std::max(scan.after, descriptor.after_gsn);
  scan.at = std::min(scan.at, descriptor.last_gsn);
  if (scan.after >= scan.at || descriptor.page_count == 0) return {};
  return scan_subtree(*this, descriptor.page_count - 1, scan);
}

Result<std::vector<IndexEntry>> IndexRun::read_entries(uint32_t first_page_index, uint32_t page_count) const {
  page_count = std::min(page_count, descriptor.page_count - first_page_index);
  const Buffer pages = allocate_pages(page_count);
  RETURN_IF_ERROR(file->read(first_page_index * kIndexPageBytes, pages.get_span()));
  std::vector<IndexEntry> entries;
  entries.reserve(page_count * kItemsPerPage);
  for (uint32_t index = 0; index < page_count; ++index) {
    const ByteSpan page = pages.get_span().subspan(index * kIndexPageBytes, kIndexPageBytes);
    RETURN_IF_ERROR(verify_page(*this, first_page_index + index, page));
    const IndexPage<IndexEntry>& leaf = get_typed_page<IndexEntry>(page);
    if (leaf.header.height == 0) std::ranges::copy(leaf.get_items(), std::back_inserter(entries));
  }
  return entries;
}

Result<RunWriter> RunWriter::create(const Directory& directory, const RunDescriptor& descriptor) {
  const std::string path = directory.get_path(format_numbered_name(kRunPrefix, descriptor.id));
  ASSIGN_OR_RETURN(auto file, directory.file_system.open_file(path, OpenMode::kTruncate));
  return RunWriter(directory, descriptor, std::move(file));
}

template <typename Item>
void RunWriter::emit_page(std::vector<Item>& items, uint16_t height) {
  IndexPage<Item> page{.header = {.height = height, .item_count = static_cast<uint32_t>(items.size())}};
  std::ranges::copy(items, page.items.begin());
  IndexFence fence = make_fence(items.front());
  fence.page_index = descriptor_.page_count++;
  for (const Item& item : items) {
    const IndexFence bounds = make_fence(item);
    std::tie(fence.end_volume_id, fence.end_offset) =
        std::max(std::pair(fence.end_volume_id, fence.end_offset), std::pair(bounds.end_volume_id, bounds.end_offset));
  }
  items.clear();
  const ByteSpan bytes = get_object_bytes(page);
  page.header.checksum = compute_page_checksum(descriptor_.id, fence.page_index, bytes);
  buffered_pages_.insert(buffered_pages_.end(), bytes.begin(), bytes.end());

  if (fences_by_height_.size() == height) fences_by_height_.emplace_back();
  fences_by_height_[height].push_back(fence);
  if (fences_by_height_[height].size() == kItemsPerPage) emit_page(fences_by_height_[height], height + 1);
}

Status RunWriter::add_entry(const IndexEntry& entry) {
  leaf_entries_.push_back(entry);
  if (leaf_entries_.size() == kItemsPerPage) emit_page(leaf_entries_, 0);
  return buffered_pages_.size() < kWriteBufferBytes ? Status() : write_buffered_pages();
}

Result<IndexRun> RunWriter::finish() {
  if (!leaf_entries_.empty()) emit_page(leaf_entries_, 0);
  for (size_t height = 0; height < fences_by_height_.size(); ++height) {
    const bool is_root = height + 1 == fences_by_height_.size() && fences_by_height_[height].size() == 1;
    if (!is_root && !fences_by_height_[height].empty()) emit_page(fences_by_height_[height], height + 1);
  }
  RETURN_IF_ERROR(write_buffered_pages());
  RETURN_IF_ERROR(file_->sync());
  RETURN_IF_ERROR(directory_.sync());
  return IndexRun::open(directory_, descriptor_);
}

Status RunWriter::write_buffered_pages() {
  RETURN_IF_ERROR(file_->write(descriptor_.page_count * kIndexPageBytes - buffered_pages_.size(), buffered_pages_));
  buffered_pages_.clear();
  return {};
}

}  // namespace tidemark::journal
