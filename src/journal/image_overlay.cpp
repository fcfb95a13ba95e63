#include "journal/image_overlay.h"

#include <mutex>

#include "journal/block_store.h"
#include "journal/stream_journal.h"

namespace tidemark {
namespace journal {
namespace {

constexpr VolumeId kOverlayVolumeId = 0;
static_assert(ImageOverlay::kSectorBytes == kSectorCoverageBytes);

class BlockStoreOverlay final : public ImageOverlay {
 public:
  explicit BlockStoreOverlay(BaseReader read_base) : read_base_(std::move(read_base)) {}

  Status open_store(const Directory& directory, bool is_new) {
    const auto record_damage = [this](VolumeId, Extent extent) {
      const std::scoped_lock lock(damage_mutex_);
      damaged_extents_.add(extent);
    };
    ASSIGN_OR_RETURN(store_, (is_new ? &BlockStore::create : &BlockStore::open)(directory, record_damage));
    return {};
  }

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
  Status mark_lost(Extent extent) override { return store_->mark_lost(kOverlayVolumeId, extent); }

  Result<bool> repair_block(uint64_t offset, ByteSpan source) override {
    return store_->repair_block(kOverlayVolumeId, offset, source);
  }

  std::vector<Extent> take_damaged_extents() override {
    const std::scoped_lock lock(damage_mutex_);
    return std::exchange(damaged_extents_, {}).list_extents();
  }

  Status replace_sector(uint64_t offset, std::span<const Run> runs) override {
    return store_->replace_sector(kOverlayVolumeId, offset, runs);
  }

  Result<bool> load_revision() override { return store_->load_revision(kOverlayVolumeId); }
  uint64_t get_revision() override { return store_->get_revision(); }

  Result<Run> read_next_run(uint64_t offset, uint64_t maximum_bytes) override {
    ASSIGN_OR_RETURN(const BlockRun blocks, store_->find_next_run(kOverlayVolumeId, offset, maximum_bytes));
    Run run{.extent = blocks.extent, .is_lost = blocks.state == BlockState::kLost};
    if (!has_data(blocks.state)) return run;
    run.data = Buffer::allocate(run.extent.length);
    RETURN_IF_ERROR(store_->read(kOverlayVolumeId, run.extent.offset, run.data.get_span()));
    return run;
  }

  Result<std::vector<Extent>> list_unwritten_extents(Extent extent) override {
    return store_->list_absent_extents(kOverlayVolumeId, std::array{extent});
  }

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

  std::mutex damage_mutex_;
  ExtentSet damaged_extents_;
  std::shared_ptr<BlockStore> store_;
  const BaseReader read_base_;
  std::mutex write_mutex_;  // Makes the read-modify-write of a partial block atomic.
};

}  // namespace
}  // namespace journal

Result<std::shared_ptr<ImageOverlay>> ImageOverlay::open(FileSystem& file_system, const std::string& directory,
                                                         std::shared_ptr<JournalCache> cache, BaseReader read_base) {
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(directory));
  const bool is_new = std::ranges::all_of(names, [](const std::string& name) { return name.ends_with(".tmp"); });
  auto overlay = std::make_shared<journal::BlockStoreOverlay>(std::move(read_base));
  RETURN_IF_ERROR(overlay->open_store({file_system, std::move(cache), directory}, is_new));
  return overlay;
}

}  // namespace tidemark
