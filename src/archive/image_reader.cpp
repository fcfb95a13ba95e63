#include "archive/image_reader.h"

#include "archive/frame.h"
#include "archive/image_pieces.h"
#include "base/run_all.h"

namespace tidemark::archive {
namespace {

constexpr size_t kConcurrentFrameCount = 64;
constexpr size_t kMaximumListedRecordCount = 64 * 1024;

// The concatenated bytes of ascending extents.
class ReadDestination {
 public:
  explicit ReadDestination(const std::vector<Extent>& extents) {
    size_t size = 0;
    for (const Extent extent : extents) buffer_offsets_[extent.offset] = std::exchange(size, size + extent.length);
    bytes_ = Buffer::allocate_zeros(size);
  }

  const Buffer& get_bytes() const { return bytes_; }
  // Thread-safe for disjoint ranges.
  void write_bytes(uint64_t volume_offset, ByteSpan source) const {
    const auto [extent_offset, buffer_offset] = *std::prev(buffer_offsets_.upper_bound(volume_offset));
    std::ranges::copy(source, bytes_.data() + buffer_offset + (volume_offset - extent_offset));
  }

 private:
  std::map<uint64_t, size_t> buffer_offsets_;  // By the extent's offset.
  Buffer bytes_;
};

Gsn get_gsn(const Piece& piece) { return piece.record.gsn; }

// Returns the number of bytes copied.
Result<uint64_t> copy_pieces(const std::vector<std::shared_ptr<const Frame>>& frames, const std::vector<Piece>& pieces,
                             const ReadDestination& destination) {
  const auto get_record_start = [](const Piece& piece) { return std::pair(piece.record.gsn, piece.record.offset); };
  uint64_t copied_bytes = 0;
  std::vector<uint8_t> data;
  for (const auto& frame : frames) {
    for (const Batch& batch : frame->batches) {
      for (const Record& record : batch.list_records()) {
        const std::pair start(Gsn{batch.get_header().term, record.header.index}, record.header.offset);
        const auto matches = std::ranges::equal_range(pieces, start, {}, get_record_start);
        if (!matches.empty()) RETURN_IF_ERROR(decode_piece_record(record, data));
        for (const auto& [extent, key, is_whole_write] : matches) {
          if (key.length != record.header.length || key.volume_id != record.header.volume_id) continue;
          destination.write_bytes(extent.offset, ByteSpan(data).subspan(extent.offset - key.offset, extent.length));
          copied_bytes += extent.length;
        }
      }
    }
  }
  return copied_bytes;
}

Task<Status> read_pieces(Archive archive, const Span& span, std::shared_ptr<const std::vector<Piece>> pieces,
                         std::shared_ptr<const ReadDestination> destination) {
  TreeCursor cursor(archive, span.frames(), Caching::kUse, [&](const Tree& tree, const Tree*) {
    const auto first = std::ranges::lower_bound(*pieces, from_proto(tree.first_gsn()), {}, get_gsn);
    const auto last = std::ranges::upper_bound(first, pieces->end(), from_proto(tree.last_label().gsn()), {}, get_gsn);
    return std::any_of(first, last,
                       [&](const Piece& piece) { return may_overlap(tree, piece.record.volume_id, piece.extent); });
  });
  uint64_t missing_bytes = 0;
  for (const Piece& piece : *pieces) missing_bytes += piece.extent.length;
  while (missing_bytes != 0) {
    CO_ASSIGN_OR_RETURN(const auto frames, co_await cursor.read_leaves<Frame>(kConcurrentFrameCount));
    if (frames.empty()) {
      co_return make_error(ErrorCode::kCorruption, "the index in object={} names records that no frame has",
                           span.index().block().object_key());
    }
    CO_ASSIGN_OR_RETURN(const uint64_t copied_bytes, co_await run_job(archive.runtime, [frames, pieces, destination] {
                          return copy_pieces(frames, *pieces, *destination);
                        }));
    missing_bytes -= copied_bytes;
  }
  co_return Status();
}

}  // namespace

Result<ImageReader> ImageReader::open_image(Archive archive, std::shared_ptr<const StreamView> view, Gsn at) {
  std::optional<std::vector<ImageLayer>> layers = view->graph.find_layers(at);
  if (!layers) return make_error(ErrorCode::kTrimmed, "the archive lacks the image at gsn={}", at);
  return ImageReader(std::move(archive), std::move(view), at, std::move(*layers));
}

std::set<VolumeId> ImageReader::list_volume_ids() const {
  std::set<VolumeId> volume_ids;
  for (const ImageLayer& layer : layers_) {
    const Tree& index = layer.span->index();
    if (index.record_count() == 0) continue;
    for (uint64_t id = index.first_volume_id(); id <= index.end_volume_id(); ++id) volume_ids.insert(id);
  }
  return volume_ids;
}

Task<Result<Buffer>> ImageReader::read_extents(VolumeId volume_id, std::vector<Extent> extents) const {
  const auto destination = std::make_shared<const ReadDestination>(extents);
  for (ExtentSet rest = journal::make_extent_set(extents); !rest.is_empty();) {
    CO_ASSIGN_OR_RETURN(Resolution resolution, co_await resolve_extents(archive_, layers_, volume_id, rest));
    std::vector<Task<Status>> tasks;
    for (size_t index = 0; index < layers_.size(); ++index) {
      auto pieces = std::make_shared<const std::vector<Piece>>(std::move(resolution.pieces_by_layer[index]));
      if (!pieces->empty()) tasks.push_back(read_pieces(archive_, *layers_[index].span, pieces, destination));
    }
    CO_RETURN_IF_ERROR(co_await run_all(std::move(tasks)));
    rest.remove(Extent{0, resolution.end_offset});
  }
  co_return destination->get_bytes();
}

Task<Result<journal::ExtentListing>> ImageReader::list_data_extents(VolumeId volume_id, Extent range) const {
  CO_ASSIGN_OR_RETURN(Resolution resolution, co_await resolve_extents(archive_, layers_, volume_id, ExtentSet(range)));
  co_return co_await run_job(archive_.runtime, [resolution = std::move(resolution)] {
    ExtentSet extents;
    for (const std::vector<Piece>& pieces : resolution.pieces_by_layer) {
      for (const Piece& piece : pieces) extents.add(piece.extent);
    }
    return journal::ExtentListing{extents.list_extents(), resolution.end_offset};
  });
}

Task<Result<journal::ExtentListing>> ImageReader::list_changed_extents(Gsn since, VolumeId volume_id,
                                                                       Extent range) const {
  CO_RETURN_IF_ERROR(open_image(archive_, view_, since));
  CO_ASSIGN_OR_RETURN(LayerScans scans, co_await scan_layers(archive_, view_->graph.list_differing_layers(at_, since),
                                                             volume_id, {range}));
  co_return co_await run_job(archive_.runtime, [scans = std::move(scans), range] {
    ExtentSet extents;
    for (const std::vector<IndexEntry>& entries : scans.entries_by_layer) {
      for (const IndexEntry& entry : entries) extents.add(entry.key.get_extent());
    }
    extents.clip(journal::make_extent(range.offset, scans.end_offset));
    return journal::ExtentListing{extents.list_extents(), scans.end_offset};
  });
}

Task<Result<RecordListing>> ImageReader::list_records(VolumeId volume_id, ExtentSet extents) const {
  CO_ASSIGN_OR_RETURN(Resolution resolution,
                      co_await resolve_extents(archive_, layers_, volume_id, std::move(extents)));
  co_return co_await run_job(archive_.runtime, [resolution = std::move(resolution)] {
    RecordListing listing{.next_offset = resolution.end_offset};
    for (const std::vector<Piece>& pieces : resolution.pieces_by_layer) {
      for (const Piece& piece : pieces) listing.gsns_by_offset.emplace_back(piece.extent.offset, piece.record.gsn);
    }
    std::ranges::sort(listing.gsns_by_offset);
    if (listing.gsns_by_offset.size() > kMaximumListedRecordCount) {
      listing.next_offset = listing.gsns_by_offset[kMaximumListedRecordCount].first;
      listing.gsns_by_offset.resize(kMaximumListedRecordCount);
    }
    return listing;
  });
}

}  // namespace tidemark::archive
