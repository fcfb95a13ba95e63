#include "journal/block_copier.h"

#include "journal/image_reader.h"
#include "journal/lost_data.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kCopyBytes = kSectorCoverageBytes;

// Calls `visit(listing)` for successive parts of `range`, which `list(remaining_range)` lists.
template <typename Lister, typename Visitor>
Status visit_listings(Extent range, Lister list, Visitor visit) {
  while (range.length != 0) {
    ASSIGN_OR_RETURN(const ExtentListing listing, list(range));
    if (!listing.extents.empty()) RETURN_IF_ERROR(visit(listing.extents));
    range = make_extent(listing.next_offset, range.get_end());
  }
  return {};
}

Extent get_block_bounds(const std::vector<Extent>& extents) {
  return round_outwards(make_extent(extents.front().offset, extents.back().get_end()), kBlockBytes);
}

// Returns the blocks that the ascending `extents` touch.
std::vector<Extent> list_blocks(const std::vector<Extent>& extents) {
  std::vector<Extent> blocks;
  for (const Extent extent : extents) {
    const Extent rounded = round_outwards(extent, kBlockBytes);
    const uint64_t listed_end = blocks.empty() ? 0 : blocks.back().get_end();
    append_extent(blocks, make_extent(std::max(rounded.offset, listed_end), rounded.get_end()));
  }
  return blocks;
}

// Writes blocks of one volume's image to a block store.
class BlockCopier {
 public:
  BlockCopier(const View& view, VolumeId volume_id) : view_(view), volume_id_(volume_id), reader_(view, volume_id) {}

  Status preserve_pin(Gsn pin, BlockStore& store, Gsn since, Gsn at) {
    return visit_changes(since, at, [&](const std::vector<Extent>& changed) -> Status {
      ASSIGN_OR_RETURN(const std::vector<Extent> absent, store.list_absent_extents(volume_id_, list_blocks(changed)));
      for (const Extent extent : absent) RETURN_IF_ERROR(copy_sparse_extent(pin, extent, store));
      return {};
    });
  }

  // `source` is read only where `store` lacks blocks, since a repair replaces damaged blocks in `store` only.
  Status inherit_blocks(Gsn pin, BlockStore& store, BlockStore& source, Extent range) {
    ASSIGN_OR_RETURN(const std::vector<Extent> absent, store.list_absent_extents(volume_id_, {&range, 1}));
    for (const Extent extent : absent) {
      ASSIGN_OR_RETURN(const ExtentListing present,
                       source.list_extents(volume_id_, extent, BlockFilter::kDataAndZeros));
      for (const Extent part : present.extents) RETURN_IF_ERROR(copy_sparse_extent(pin, part, store));
    }
    return {};
  }

  Status apply_to_replica(Gsn since, Gsn at, StagedWriter& staged_writer) {
    return visit_changes(since, at, [&](const std::vector<Extent>& changed) -> Status {
      ASSIGN_OR_RETURN(const std::vector<Piece> pieces, reader_.resolve(at, get_block_bounds(changed)));
      return apply_pieces(pieces, staged_writer);
    });
  }

 private:
  template <typename Visitor>
  Status visit_changes(Gsn since, Gsn at, Visitor visit) {
    return visit_listings(
        kWholeVolume, [&](Extent range) { return reader_.list_changed_extents(since, at, range); }, visit);
  }

  // A long extent is usually a discard, so only its data is read.
  Status copy_sparse_extent(Gsn at, Extent extent, BlockStore& store) {
    if (extent.length <= kCopyBytes) return copy_extent(at, extent, store);
    ExtentSet zeros(extent);
    RETURN_IF_ERROR(visit_listings(
        extent, [&](Extent range) { return reader_.list_data_extents(at, range); },
        [&](const std::vector<Extent>& data_extents) -> Status {
          for (const Extent data : list_blocks(data_extents)) {
            zeros.remove(data);
            for (const Extent part : split_extent(data, kCopyBytes)) RETURN_IF_ERROR(copy_extent(at, part, store));
          }
          return {};
        }));
    for (const Extent part : zeros.list_extents()) RETURN_IF_ERROR(store.write_zeros(volume_id_, part));
    return {};
  }

  Status copy_extent(Gsn at, Extent extent, BlockStore& store) {
    const auto read = [&](Extent blocks) { return reader_.read(at, blocks.offset, get_buffer(blocks.length)); };
    const auto write = [&](Extent blocks) {
      return store.write(volume_id_, blocks.offset, get_buffer(blocks.length), WriteMode::kAtomic);
    };
    return copy_readable_blocks(*view_.damage_log, extent, read, write,
                                [&](Extent block) { return store.mark_lost(volume_id_, block); });
  }

  // A block that can keep bytes of the replica is staged, since readers and a repeated trim need those. Others may
  // be torn: nothing reads them until the trim has finished.
  Status apply_pieces(const std::vector<Piece>& pieces, StagedWriter& staged_writer) {
    BlockStore& replica = *view_.replica;
    ExtentSet whole_blocks;
    ExtentSet partial_blocks;
    for (const Piece& piece : pieces) {
      if (piece.store != &replica) whole_blocks.add(round_outwards(piece.extent, kBlockBytes));
    }
    for (const Piece& piece : pieces) {
      if (piece.store == &replica || piece.is_delta()) {
        whole_blocks.remove(round_outwards(piece.extent, kBlockBytes), [&](Extent part) { partial_blocks.add(part); });
      } else if (piece.is_zeros() || (piece.store != nullptr && piece.extent.length > kCopyBytes)) {
        ASSIGN_OR_RETURN(const std::vector<Extent> zeros, list_zero_blocks(piece));
        for (const Extent extent : zeros) {
          whole_blocks.remove(extent);
          RETURN_IF_ERROR(clear_replica_blocks(extent));
        }
      }
    }
    RETURN_IF_ERROR(copy_blocks(pieces, whole_blocks, [&](uint64_t offset, ByteSpan bytes) {
      return replica.write(volume_id_, offset, bytes, WriteMode::kInPlace);
    }));
    return copy_blocks(pieces, partial_blocks,
                       [&](uint64_t offset, ByteSpan bytes) { return staged_writer.write(volume_id_, offset, bytes); });
  }

  Result<std::vector<Extent>> list_zero_blocks(const Piece& piece) const {
    const Extent blocks = round_inwards(piece.extent, kBlockBytes);
    ExtentSet zeros(blocks);
    if (piece.store != nullptr) {
      ASSIGN_OR_RETURN(const ExtentListing data, piece.store->list_extents(volume_id_, blocks, BlockFilter::kData));
      for (const Extent extent : data.extents) zeros.remove(extent);
    }
    return zeros.list_extents();
  }

  // Absent blocks of the replica read as zeros, so chunks that do not exist are not created.
  Status clear_replica_blocks(Extent extent) {
    while (extent.length != 0) {
      const std::optional<ChunkDescriptor> chunk = view_.replica->find_next_chunk(volume_id_, extent.offset);
      if (!chunk || chunk->volume_id != volume_id_ || chunk->offset >= extent.get_end()) break;
      const Extent part = intersect_extents(extent, {chunk->offset, kChunkBytes});
      RETURN_IF_ERROR(view_.replica->write_zeros(volume_id_, part));
      extent = make_extent(part.get_end(), extent.get_end());
    }
    return {};
  }

  template <typename Writer>
  Status copy_blocks(const std::vector<Piece>& pieces, const ExtentSet& blocks, Writer write) {
    const auto read_part = [&](Extent part) {
      return reader_.read_pieces(pieces, part.offset, get_buffer(part.length));
    };
    const auto write_part = [&](Extent part) { return write(part.offset, get_buffer(part.length)); };
    const auto mark_lost = [&](Extent block) { return view_.replica->mark_lost(volume_id_, block); };
    for (const Extent extent : blocks.list_extents()) {
      for (const Extent part : split_extent(extent, kCopyBytes)) {
        RETURN_IF_ERROR(copy_readable_blocks(*view_.damage_log, part, read_part, write_part, mark_lost));
      }
    }
    return {};
  }

  MutableByteSpan get_buffer(size_t size) {
    if (buffer_.size() < size) buffer_ = Buffer::allocate(size);
    return buffer_.get_span().first(size);
  }

  const View& view_;
  const VolumeId volume_id_;
  const ImageReader reader_;
  Buffer buffer_;
};

}  // namespace

Status preserve_pin(const View& view, VolumeId volume_id, Gsn pin, BlockStore& store, Gsn end_gsn) {
  return BlockCopier(view, volume_id).preserve_pin(pin, store, std::max(pin, view.layout->applied_gsn), end_gsn);
}

Status inherit_blocks(const View& view, const ChunkDescriptor& chunk, BlockStore& source, Gsn pin, BlockStore& store) {
  return BlockCopier(view, chunk.volume_id).inherit_blocks(pin, store, source, {chunk.offset, kChunkBytes});
}

Status apply_to_replica(const View& view, VolumeId volume_id, Gsn last_gsn, StagedWriter& staged_writer) {
  return BlockCopier(view, volume_id).apply_to_replica(view.layout->applied_gsn, last_gsn, staged_writer);
}

}  // namespace tidemark::journal
