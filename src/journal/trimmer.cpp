#include "journal/trimmer.h"

#include "journal/image_reader.h"
#include "journal/staged_writer.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kMaximumTrimBytes = 256 * kMebibyte;
constexpr uint64_t kMaximumTrimRecords = 512 * 1024;
constexpr uint64_t kDeletionStepBytes = 8 * kMebibyte;
constexpr uint64_t kCopyBytes = kSectorCoverageBytes;

size_t count_due_segments(const Layout& layout, Gsn trim_point) {
  size_t count = 0;
  uint64_t bytes = 0;
  uint64_t record_count = 0;
  while (!trim_point.is_zero() && count < layout.segments.size() && bytes < kMaximumTrimBytes &&
         record_count < kMaximumTrimRecords) {
    const LogSpan& total = layout.segments[count]->descriptor.total;
    if (total.last_gsn > trim_point) break;
    bytes += total.end_offset;
    record_count += total.record_count;
    ++count;
  }
  return count;
}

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

// Writes blocks of one volume's image to a block store.
class BlockCopier {
 public:
  BlockCopier(const View& view, VolumeId volume_id) : view_(view), volume_id_(volume_id), reader_(view, volume_id) {}

  // Gives `store` the blocks of the image at `pin` that change in (since, at] and that it lacks.
  Status preserve_pin(Gsn pin, BlockStore& store, Gsn since, Gsn at) {
    return visit_changes(since, at, [&](const std::vector<Extent>& changed) -> Status {
      ExtentSet missing;
      for (const Extent extent : changed) missing.add(round_outwards(extent, kBlockBytes));
      for (const Extent extent : missing.list_extents()) {
        ASSIGN_OR_RETURN(const ExtentListing present,
                         store.list_extents(volume_id_, extent, BlockFilter::kDataAndZeros));
        for (const Extent part : present.extents) missing.remove(part);
      }
      for (const Extent extent : missing.list_extents()) RETURN_IF_ERROR(copy_sparse_extent(pin, extent, store));
      return {};
    });
  }

  // Changes the replica from the image at `since` to the image at `at`.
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
          ExtentSet blocks;
          for (const Extent data : data_extents) blocks.add(round_outwards(data, kBlockBytes));
          for (const Extent data : blocks.list_extents()) {
            zeros.remove(data);
            for (const Extent part : split_extent(data, kCopyBytes)) RETURN_IF_ERROR(copy_extent(at, part, store));
          }
          return {};
        }));
    for (const Extent part : zeros.list_extents()) RETURN_IF_ERROR(store.write_zeros(volume_id_, part));
    return {};
  }

  Status copy_extent(Gsn at, Extent extent, BlockStore& store) {
    const MutableByteSpan bytes = get_buffer(extent.length);
    RETURN_IF_ERROR(reader_.read(at, extent.offset, bytes));
    return store.write(volume_id_, extent.offset, bytes, WriteMode::kAtomic);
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
    for (const Extent extent : blocks.list_extents()) {
      for (const Extent part : split_extent(extent, kCopyBytes)) {
        const MutableByteSpan bytes = get_buffer(part.length);
        RETURN_IF_ERROR(reader_.read_pieces(pieces, part.offset, bytes));
        RETURN_IF_ERROR(write(part.offset, bytes));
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

std::set<Gsn> add_revert_targets(const View& view, std::set<Gsn> pins) {
  for (const Revert& revert : view.list_reverts()) pins.insert(revert.target);
  for (const Revert& revert : view.layout->inherited_reverts) pins.insert(revert.target);
  return pins;
}

// The on-disk runs can span far more than the trimmed segments, so a trim indexes those again in memory. The scan also
// brings them into the page cache sequentially.
Result<View> Trimmer::make_trim_view(size_t segment_count) const {
  View view = *state_.get_view();
  Result<SegmentList> segments =
      rescan_segments(std::span(view.layout->segments).first(segment_count), state_.get_damage_log());
  // With a damaged batch header, the on-disk index still locates every record.
  if (has_error_code(segments, ErrorCode::kCorruption)) return view;
  RETURN_IF_ERROR(segments);
  auto layout = std::make_shared<Layout>(*view.layout);
  layout->segments.clear();
  layout->runs.clear();
  layout->reverts.clear();
  view.layout = std::move(layout);
  view.tail = *std::move(segments);
  return view;
}

Result<bool> Trimmer::trim(Gsn trim_point, const std::set<Gsn>& pins) {
  const std::shared_ptr<const View> view = state_.get_view();
  if (view->layout->applying_segment_count != 0) {
    RETURN_IF_ERROR(finish_interrupted_trim());
    return true;
  }
  Layout layout = *view->layout;
  layout.applying_segment_count = count_due_segments(layout, trim_point);
  if (layout.applying_segment_count == 0) return false;
  const Gsn last_gsn = layout.segments[layout.applying_segment_count - 1]->descriptor.total.last_gsn;
  ASSIGN_OR_RETURN(const View trim_view, make_trim_view(layout.applying_segment_count));

  for (const Gsn pin : add_revert_targets(*view, pins)) {
    if (pin < layout.floor_gsn || pin >= last_gsn || layout.pins.contains(pin)) continue;
    TIDEMARK_PROBE("journal_trim_passed_pin");
    ASSIGN_OR_RETURN(layout.pins[pin], state_.create_pin_store(pin));
  }
  for (const auto& [pin, store] : layout.pins) {
    if (pin >= last_gsn) break;
    for (const VolumeId volume_id : layout.volume_ids) {
      const Gsn since = std::max(pin, layout.applied_gsn);
      RETURN_IF_ERROR(BlockCopier(trim_view, volume_id).preserve_pin(pin, *store, since, last_gsn));
    }
    RETURN_IF_ERROR(store->flush());
  }
  layout.floor_gsn = std::max(layout.floor_gsn, last_gsn);
  RETURN_IF_ERROR(state_.commit_layout(std::move(layout)));
  state_.wait_for_readers();
  RETURN_IF_ERROR(apply_and_release(trim_view));
  return true;
}

Status Trimmer::finish_interrupted_trim() {
  const size_t segment_count = state_.get_view()->layout->applying_segment_count;
  if (segment_count == 0) return {};
  TIDEMARK_PROBE("journal_trim_replayed");
  ASSIGN_OR_RETURN(const View trim_view, make_trim_view(segment_count));
  return apply_and_release(trim_view);
}

Status Trimmer::apply_and_release(const View& trim_view) {
  const std::shared_ptr<const Layout> previous = state_.get_view()->layout;
  Layout layout = *previous;
  const auto trimmed_end = layout.segments.begin() + static_cast<ptrdiff_t>(layout.applying_segment_count);
  const SegmentList trimmed(layout.segments.begin(), trimmed_end);
  const Gsn last_gsn = trimmed.back()->descriptor.total.last_gsn;

  // The images that a revert refers to are now read through their pins.
  View view = trim_view;
  auto view_layout = std::make_shared<Layout>(*view.layout);
  view_layout->pins = layout.pins;
  view.layout = std::move(view_layout);
  StagedWriter staged_writer(state_.get_directory(), layout, *view.replica);
  for (const VolumeId volume_id : layout.volume_ids) {
    RETURN_IF_ERROR(BlockCopier(view, volume_id).apply_to_replica(layout.applied_gsn, last_gsn, staged_writer));
  }
  RETURN_IF_ERROR(staged_writer.flush());

  layout.applied_gsn = last_gsn;
  layout.applying_segment_count = 0;
  layout.segments.erase(layout.segments.begin(), trimmed_end);
  const auto is_applied = [&](const auto& item) { return item.gsn <= last_gsn; };
  std::erase_if(layout.reverts, is_applied);
  std::erase_if(layout.inherited_reverts, is_applied);
  std::erase_if(layout.patches, is_applied);
  std::erase_if(layout.runs, [&](const IndexRun& run) { return run.descriptor.last_gsn <= last_gsn; });
  RETURN_IF_ERROR(state_.commit_layout(std::move(layout)));
  RETURN_IF_ERROR(indexer_.remove_replaced_runs(*previous));
  state_.get_damage_log().remove_segment_damage(0, trimmed.back()->descriptor.id + 1);
  return log_writer_.release_segments(trimmed);
}

Status Trimmer::release_pins(const std::set<Gsn>& pins) {
  const std::shared_ptr<const View> view = state_.get_view();
  const std::set<Gsn> needed_pins = add_revert_targets(*view, pins);
  std::vector<Gsn> released_pins;
  for (const auto& [pin, store] : view->layout->pins) {
    if (!needed_pins.contains(pin)) released_pins.push_back(pin);
  }
  if (released_pins.empty()) return {};
  Layout layout = *view->layout;
  for (const Gsn pin : released_pins) layout.pins.erase(pin);
  RETURN_IF_ERROR(state_.commit_layout(std::move(layout)));
  state_.wait_for_readers();
  released_pins_.insert(released_pins_.end(), released_pins.begin(), released_pins.end());
  return {};
}

// A pin's files are fragmented, and a file system that discards each extent as it frees it takes seconds to delete one.
Result<bool> Trimmer::delete_released_pin() {
  if (released_pins_.empty()) return false;
  const Directory directory = state_.get_directory().get_subdirectory(format_pin_name(released_pins_.back()));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.file_system.list_directory(directory.path));
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const auto file, directory.file_system.open_file(directory.get_path(name), OpenMode::kExisting));
    ASSIGN_OR_RETURN(const FileAttributes attributes, file->get_attributes());
    if (attributes.allocated_bytes <= kDeletionStepBytes) continue;
    const uint64_t step_count = attributes.allocated_bytes / kDeletionStepBytes + 1;
    RETURN_IF_ERROR(file->resize(attributes.size_bytes - attributes.size_bytes / step_count));
    return true;
  }
  RETURN_IF_ERROR(directory.file_system.remove_path(directory.path));
  released_pins_.pop_back();
  return true;
}

}  // namespace tidemark::journal
