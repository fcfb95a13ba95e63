#include "support/file_content.h"

#include <algorithm>
#include <cstring>

namespace tidemark {
namespace {

constexpr size_t kMaximumOlderVersions = 6;

}  // namespace

uint64_t FileContent::count_unallocated_bytes(Extent extent) const {
  const uint64_t first_index = extent.offset / kPageBytes;
  const uint64_t end_index = round_up(extent.get_end(), kPageBytes) / kPageBytes;
  const uint64_t allocated_count = std::distance(pages_.lower_bound(first_index), pages_.lower_bound(end_index));
  return (end_index - first_index - allocated_count) * kPageBytes;
}

std::optional<Extent> FileContent::find_next_data(uint64_t offset) const {
  auto page = pages_.lower_bound(offset / kPageBytes);
  if (offset >= size_ || page == pages_.end()) return std::nullopt;
  const uint64_t start = std::max(offset, page->first * kPageBytes);
  uint64_t end_index = page->first;
  for (; page != pages_.end() && page->first == end_index; ++page) ++end_index;
  return Extent{start, std::min(size_, end_index * kPageBytes) - start};
}

void FileContent::read(uint64_t offset, MutableByteSpan destination) const {
  std::ranges::fill(destination, 0);
  const uint64_t end = offset + destination.size();
  for (auto page = pages_.lower_bound(offset / kPageBytes); page != pages_.end(); ++page) {
    const uint64_t page_offset = page->first * kPageBytes;
    const uint64_t start = std::max(offset, page_offset);
    if (start >= end) break;
    std::memcpy(&destination[start - offset], &(*page->second)[start - page_offset],
                std::min(end, page_offset + kPageBytes) - start);
  }
}

void FileContent::write(uint64_t offset, ByteSpan source) {
  if (!source.empty() && offset + source.size() > size_) set_size(offset + source.size());
  while (!source.empty()) {
    const uint64_t length = std::min<uint64_t>(source.size(), kPageBytes - (offset % kPageBytes));
    auto page = length == kPageBytes ? std::make_shared_for_overwrite<Page>() : copy_page(offset / kPageBytes);
    std::memcpy(&(*page)[offset % kPageBytes], source.data(), length);
    replace_page(offset / kPageBytes, std::move(page));
    offset += length;
    source = source.subspan(length);
  }
}

void FileContent::write_zeros(Extent extent) {
  auto next = pages_.lower_bound(extent.offset / kPageBytes);
  while (next != pages_.end() && next->first * kPageBytes < extent.get_end()) {
    const uint64_t page_index = (next++)->first;
    const uint64_t start = std::max(extent.offset, page_index * kPageBytes);
    const uint64_t length = std::min(extent.get_end(), (page_index + 1) * kPageBytes) - start;
    std::shared_ptr<Page> page;
    if (length < kPageBytes) {
      page = copy_page(page_index);
      std::memset(&(*page)[start % kPageBytes], 0, length);
    }
    replace_page(page_index, std::move(page));
  }
}

void FileContent::resize(uint64_t size_bytes) {
  if (size_bytes < size_) write_zeros({size_bytes, round_up(size_, kPageBytes) - size_bytes});
  set_size(size_bytes);
}

void FileContent::sync() {
  std::erase_if(unsynced_pages_, [](const auto& entry) { return !entry.second.is_abandoned; });
  older_sizes_.clear();
}

void FileContent::sync_extent(Extent extent) {
  auto page = unsynced_pages_.lower_bound(extent.offset / kPageBytes);
  while (page != unsynced_pages_.end() && page->first * kPageBytes < extent.get_end()) {
    page = page->second.is_abandoned ? std::next(page) : unsynced_pages_.erase(page);
  }
  older_sizes_.clear();
}

void FileContent::make_durable() {
  unsynced_pages_.clear();
  older_sizes_.clear();
}

void FileContent::abandon_unsynced_pages() {
  for (auto& [page_index, page] : unsynced_pages_) page.is_abandoned = true;
}

bool FileContent::evict_abandoned_pages() {
  for (const auto& [page_index, page] : unsynced_pages_) {
    if (page.is_abandoned) store_page(page_index, page.older_versions.front());
  }
  return std::erase_if(unsynced_pages_, [](const auto& entry) { return entry.second.is_abandoned; }) != 0;
}

void FileContent::lose_power(PowerLossMode mode, SeededRandom& random) {
  const bool is_torn = mode == PowerLossMode::kTear;
  for (auto& [page_index, page] : unsynced_pages_) {
    page.older_versions.push_back(find_page(page_index));
    store_page(page_index, is_torn ? mix_sectors(page.older_versions, random) : page.older_versions.front());
  }
  older_sizes_.push_back(size_);
  const uint64_t surviving_size = is_torn ? random.draw_element(older_sizes_) : older_sizes_.front();
  size_ = std::ranges::max(older_sizes_);
  resize(surviving_size);
  unsynced_pages_.clear();
  older_sizes_.clear();
}

void FileContent::flip_bit(uint64_t offset, unsigned bit_index) {
  auto page = copy_page(offset / kPageBytes);
  (*page)[offset % kPageBytes] ^= 1U << bit_index;
  store_page(offset / kPageBytes, std::move(page));
}

FileContent::PagePointer FileContent::find_page(uint64_t page_index) const {
  const auto page = pages_.find(page_index);
  return page == pages_.end() ? nullptr : page->second;
}

std::shared_ptr<FileContent::Page> FileContent::copy_page(uint64_t page_index) const {
  const PagePointer page = find_page(page_index);
  return page ? std::make_shared<Page>(*page) : std::make_shared<Page>();
}

void FileContent::store_page(uint64_t page_index, PagePointer page) {
  if (page) {
    pages_[page_index] = std::move(page);
  } else {
    pages_.erase(page_index);
  }
}

void FileContent::replace_page(uint64_t page_index, PagePointer page) {
  UnsyncedPage& unsynced = unsynced_pages_[page_index];
  unsynced.is_abandoned = false;
  if (unsynced.older_versions.size() == kMaximumOlderVersions) {
    unsynced.older_versions.erase(unsynced.older_versions.begin() + 1);
  }
  unsynced.older_versions.push_back(find_page(page_index));
  store_page(page_index, std::move(page));
}

void FileContent::set_size(uint64_t size_bytes) {
  older_sizes_.push_back(size_);
  size_ = size_bytes;
}

FileContent::PagePointer FileContent::mix_sectors(const std::vector<PagePointer>& versions, SeededRandom& random) {
  if (random.draw_boolean(0.7)) return random.draw_element(versions);
  auto page = std::make_shared<Page>();
  for (uint64_t offset = 0; offset < kPageBytes; offset += kSectorBytes) {
    const PagePointer& version = random.draw_element(versions);
    if (version) std::memcpy(&(*page)[offset], &(*version)[offset], kSectorBytes);
  }
  return page;
}

}  // namespace tidemark
