#include "journal/index/index_run.h"

#include "base/units.h"

namespace tidemark::journal {
namespace {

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

uint64_t get_page_offset(const IndexRun& run, uint64_t page_index) {
  return (page_index + (run.kind == RunKind::kLayer ? page_index / kPagesPerParityPage : 0)) * kIndexPageBytes;
}

void add_to_parity(ByteSpan page, MutableByteSpan parity) {
  for (size_t offset = 0; offset < kIndexPageBytes; offset += sizeof(uint64_t)) {
    std::array<uint64_t, 2> words{};
    std::memcpy(&words[0], &page[offset], sizeof(uint64_t));
    std::memcpy(&words[1], &parity[offset], sizeof(uint64_t));
    words[0] ^= words[1];
    std::memcpy(&parity[offset], words.data(), sizeof(uint64_t));
  }
}

// Returns the file extent of the pages that share the parity page of `page_index`, which is the last of them.
Extent get_parity_group(const IndexRun& run, uint32_t page_index) {
  const uint64_t first_index = round_down(page_index, kPagesPerParityPage);
  const uint64_t page_count = std::min<uint64_t>(kPagesPerParityPage, run.descriptor.page_count - first_index) + 1;
  return {get_page_offset(run, first_index), page_count * kIndexPageBytes};
}

// Returns the XOR of the other pages in the parity group of the page at `page_offset`.
Result<Buffer> compute_page_from_group(const IndexRun& run, Extent group, uint64_t page_offset) {
  const Buffer pages = Buffer::allocate(group.length);
  RETURN_IF_ERROR(run.file->read(group.offset, pages.get_span()));
  Buffer page = allocate_pages(1);
  std::ranges::fill(page.get_span(), 0);
  for (uint64_t offset = 0; offset < group.length; offset += kIndexPageBytes) {
    if (group.offset + offset != page_offset) add_to_parity(pages.get_span().subspan(offset), page.get_span());
  }
  return page;
}

// A restored page is written back without a sync, since a later read can restore it again.
Status verify_or_restore_page(const IndexRun& run, uint32_t page_index, MutableByteSpan page) {
  Status status = verify_page(run, page_index, page);
  if (run.kind != RunKind::kLayer || !has_error_code(status, ErrorCode::kCorruption)) return status;
  const uint64_t offset = get_page_offset(run, page_index);
  ASSIGN_OR_RETURN(const Buffer restored, compute_page_from_group(run, get_parity_group(run, page_index), offset));
  RETURN_IF_ERROR(verify_page(run, page_index, restored.get_span()));
  TIDEMARK_PROBE("journal_layer_page_restored");
  std::ranges::copy(restored.get_span(), page.begin());
  ASSIGN_OR_RETURN(const auto file, run.file->open());
  return file->write(offset, page);
}

// A scan of all versions reads each leaf once, so caching those would only evict useful pages.
Result<Buffer> load_page(const IndexRun& run, uint32_t page_index, const IndexScan& scan) {
  if (std::optional<Buffer> page = run.file->find_page(page_index)) return *std::move(page);
  Buffer page = allocate_pages(1);
  RETURN_IF_ERROR(run.file->read(get_page_offset(run, page_index), page.get_span()));
  RETURN_IF_ERROR(verify_or_restore_page(run, page_index, page.get_span()));
  const bool is_leaf = get_typed_page<IndexEntry>(page.get_span()).header.height == 0;
  if (!is_leaf || !scan.includes_all_versions) run.file->insert_page(page_index, page);
  return page;
}

// Whether a child holds only versions of one extent, none of which is the newest that `scan` accepts. This keeps the
// cost of a scan logarithmic in the number of versions.
bool has_only_irrelevant_versions(const IndexFence& child, const IndexFence& next_child, const IndexScan& scan) {
  const Gsn next_gsn = next_child.first_key.gsn;
  return scan.skipped_file_keys.empty() && child.first_key.has_same_extent(next_child.first_key) &&
         ((next_gsn <= scan.at && !is_in_intervals(scan.skipped_intervals, next_gsn)) || child.first_key.gsn > scan.at);
}

Status scan_subtree(const IndexRun& run, uint32_t page_index, IndexScan& scan) {
  ASSIGN_OR_RETURN(const Buffer page, load_page(run, page_index, scan));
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
    if (!scan.includes_all_versions && index + 1 < fences.size() &&
        has_only_irrelevant_versions(fence, fences[index + 1], scan)) {
      continue;
    }
    RETURN_IF_ERROR(scan_subtree(run, fence.page_index, scan));
  }
  return {};
}

IndexFence make_fence(const IndexFence& fence) { return fence; }
IndexFence make_fence(const IndexEntry& entry) {
  return {.first_key = entry.key, .end_volume_id = entry.key.volume_id, .end_offset = entry.key.get_extent().get_end()};
}

}  // namespace

std::string format_run_name(uint64_t run_id, RunKind kind) {
  return format_numbered_name(kind == RunKind::kLog ? kRunPrefix : kLayerPrefix, run_id);
}

IndexRun IndexRun::open(const Directory& directory, const RunDescriptor& descriptor, RunKind kind) {
  return {descriptor, std::make_shared<CachedFile>(directory, format_run_name(descriptor.id, kind)), kind};
}

uint64_t IndexRun::get_file_bytes() const {
  if (kind == RunKind::kLog || descriptor.page_count == 0) return descriptor.page_count * kIndexPageBytes;
  return get_parity_group(*this, descriptor.page_count - 1).get_end();
}

Status IndexRun::scrub_parity_page(uint32_t page_index) const {
  RETURN_IF_ERROR(read_entries(round_down(page_index, kPagesPerParityPage), kPagesPerParityPage));
  const Extent group = get_parity_group(*this, page_index);
  const uint64_t offset = group.get_end() - kIndexPageBytes;
  ASSIGN_OR_RETURN(const Buffer expected, compute_page_from_group(*this, group, offset));
  const Buffer stored = Buffer::allocate(kIndexPageBytes);
  ASSIGN_OR_RETURN(const auto open_file, file->open());
  RETURN_IF_ERROR(file->read(offset, stored.get_span()));
  if (std::ranges::equal(stored.get_span(), expected.get_span())) return {};
  return open_file->write(offset, expected.get_span());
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
  RETURN_IF_ERROR(file->read(get_page_offset(*this, first_page_index), pages.get_span()));
  std::vector<IndexEntry> entries;
  entries.reserve(page_count * kItemsPerPage);
  for (uint32_t index = 0; index < page_count; ++index) {
    const MutableByteSpan page = pages.get_span().subspan(index * kIndexPageBytes, kIndexPageBytes);
    RETURN_IF_ERROR(verify_or_restore_page(*this, first_page_index + index, page));
    const IndexPage<IndexEntry>& leaf = get_typed_page<IndexEntry>(page);
    if (leaf.header.height == 0) std::ranges::copy(leaf.get_items(), std::back_inserter(entries));
  }
  return entries;
}

Result<RunWriter> RunWriter::create(const Directory& directory, const RunDescriptor& descriptor, RunKind kind) {
  const std::string path = directory.get_path(format_run_name(descriptor.id, kind));
  ASSIGN_OR_RETURN(SequentialWriter writer, SequentialWriter::create(directory.file_system, path));
  return RunWriter(directory, descriptor, kind, std::move(writer));
}

template <typename Item>
Status RunWriter::emit_page(std::vector<Item>& items, uint16_t height) {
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
  RETURN_IF_ERROR(writer_.append(bytes));
  if (kind_ == RunKind::kLayer) {
    add_to_parity(bytes, parity_page_);
    if (descriptor_.page_count % kPagesPerParityPage == 0) RETURN_IF_ERROR(write_parity_page());
  }

  if (fences_by_height_.size() == height) fences_by_height_.emplace_back();
  fences_by_height_[height].push_back(fence);
  if (fences_by_height_[height].size() < kItemsPerPage) return {};
  return emit_page(fences_by_height_[height], height + 1);
}

Status RunWriter::add_entry(const IndexEntry& entry) {
  TIDEMARK_CHECK(!(entry.key < last_key_), "offset={} follows offset={}", entry.key.offset, last_key_.offset);
  last_key_ = entry.key;
  leaf_entries_.push_back(entry);
  return leaf_entries_.size() < kItemsPerPage ? Status() : emit_page(leaf_entries_, 0);
}

Result<IndexRun> RunWriter::finish(ByteSpan trailer) {
  if (!leaf_entries_.empty()) RETURN_IF_ERROR(emit_page(leaf_entries_, 0));
  for (size_t height = 0; height < fences_by_height_.size(); ++height) {
    const bool is_root = height + 1 == fences_by_height_.size() && fences_by_height_[height].size() == 1;
    if (is_root || fences_by_height_[height].empty()) continue;
    RETURN_IF_ERROR(emit_page(fences_by_height_[height], height + 1));
  }
  if (kind_ == RunKind::kLayer && descriptor_.page_count % kPagesPerParityPage != 0) {
    RETURN_IF_ERROR(write_parity_page());
  }
  RETURN_IF_ERROR(writer_.append(trailer));
  RETURN_IF_ERROR(writer_.finish());
  RETURN_IF_ERROR(directory_.sync());
  return IndexRun::open(directory_, descriptor_, kind_);
}

Status RunWriter::write_parity_page() {
  RETURN_IF_ERROR(writer_.append(parity_page_));
  std::ranges::fill(parity_page_, 0);
  return {};
}

}  // namespace tidemark::journal
