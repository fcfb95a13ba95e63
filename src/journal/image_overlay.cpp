#include "journal/image_overlay.h"

#include <mutex>

#include "journal/block_store.h"
#include "journal/stream_journal.h"

namespace tidemark {
namespace journal {
namespace {

constexpr VolumeId kOverlayVolumeId = 0;

class BlockStoreOverlay final : public ImageOverlay {
 public:
  BlockStoreOverlay(std::shared_ptr<BlockStore> store, BaseReader read_base)
      : store_(std::move(store)), read_base_(std::move(read_base)) {}

  Status read(uint64_t offset, MutableByteSpan destination) override {
    const Extent range{offset, destination.size()};
    ASSIGN_OR_RETURN(const ExtentListing written,
                     store_->list_extents(kOverlayVolumeId, range, BlockFilter::kDataAndZeros));
    ExtentSet unwritten(range);
    for (const Extent extent : written.extents) unwritten.remove(extent);
    if (!unwritten.is_empty()) {
      const Extent bounds = unwritten.get_bounds();
      RETURN_IF_ERROR(read_base_(bounds.offset, destination.subspan(bounds.offset - offset, bounds.length)));
    }
    return store_->read(kOverlayVolumeId, written.extents, offset, destination);
  }

  Status write(uint64_t offset, ByteSpan source) override { return write_extent({offset, source.size()}, source); }
  Status write_zeros(Extent extent) override { return write_extent(extent, {}); }
  Status flush() override { return store_->flush(); }
  Status check_files() override { return store_->check_files(); }

  Result<std::vector<Extent>> list_written_extents(uint64_t offset, size_t maximum_count) override {
    const Extent range = make_extent(round_down(offset, kBlockBytes), kWholeVolume.get_end());
    ASSIGN_OR_RETURN(ExtentListing listing,
                     store_->list_extents(kOverlayVolumeId, range, BlockFilter::kDataAndZeros, maximum_count));
    if (listing.extents.size() > maximum_count) listing.extents.resize(maximum_count);
    return std::move(listing.extents);
  }

  uint64_t get_allocated_bytes() override { return store_->get_allocated_bytes(); }

 private:
  // An empty `source` stands for zeros.
  Status write_extent(Extent extent, ByteSpan source) {
    const auto get_source = [&](Extent part) {
      return source.empty() ? source : source.subspan(part.offset - extent.offset, part.length);
    };
    const Extent whole_blocks = round_inwards(extent, kBlockBytes);
    ExtentSet partial_blocks(extent);
    partial_blocks.remove(whole_blocks);

    const std::scoped_lock lock(write_mutex_);
    for (const Extent edge : partial_blocks.list_extents()) {
      for (const Extent part : split_extent(edge, kBlockBytes)) {
        RETURN_IF_ERROR(write_partial_block(part, get_source(part)));
      }
    }
    if (whole_blocks.length == 0) return {};
    if (source.empty()) return store_->write_zeros(kOverlayVolumeId, whole_blocks);
    return store_->write(kOverlayVolumeId, whole_blocks.offset, get_source(whole_blocks), WriteMode::kAtomic);
  }

  Status write_partial_block(Extent extent, ByteSpan source) {
    const uint64_t block_offset = round_down(extent.offset, kBlockBytes);
    std::array<uint8_t, kBlockBytes> block;
    RETURN_IF_ERROR(read(block_offset, block));
    const MutableByteSpan target = MutableByteSpan(block).subspan(extent.offset - block_offset, extent.length);
    std::ranges::fill(target, 0);
    std::ranges::copy(source, target.begin());
    return store_->write(kOverlayVolumeId, block_offset, block, WriteMode::kAtomic);
  }

  const std::shared_ptr<BlockStore> store_;
  const BaseReader read_base_;
  std::mutex write_mutex_;  // Makes the read-modify-write of a partial block atomic.
};

}  // namespace
}  // namespace journal

Result<std::shared_ptr<ImageOverlay>> ImageOverlay::open(FileSystem& file_system, const std::string& directory,
                                                         BaseReader read_base) {
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(directory));
  const bool is_new = std::ranges::all_of(names, [](const std::string& name) { return name.ends_with(".tmp"); });
  const auto open_store = is_new ? &journal::BlockStore::create : &journal::BlockStore::open;
  // An overlay has no index pages to cache, and no peer to repair damage from.
  ASSIGN_OR_RETURN(auto store, open_store({file_system, make_journal_cache(0), directory}, [](VolumeId, Extent) {}));
  return std::make_shared<journal::BlockStoreOverlay>(std::move(store), std::move(read_base));
}

}  // namespace tidemark
