#include "archive/image_pieces.h"

#include "protocol/compression.h"

namespace tidemark::archive {
namespace {

// Of all layers together. Each gets a share by its size, so that their scans end at similar offsets.
constexpr double kScannedLeafCount = 128;

Resolution select_pieces(LayerScans scans, ExtentSet holes) {
  Resolution resolution{.end_offset = scans.end_offset};
  holes.clip({0, scans.end_offset});
  for (std::vector<IndexEntry>& entries : scans.entries_by_layer) {
    std::vector<Piece>& pieces = resolution.pieces_by_layer.emplace_back();
    std::ranges::sort(entries, std::greater(), [](const IndexEntry& entry) { return entry.key.gsn; });
    for (const IndexEntry& entry : entries) {
      holes.remove(entry.key.get_extent(), [&](Extent part) {
        if (!entry.is_zeros) pieces.push_back({part, entry.key, !entry.shares_gsn && part == entry.key.get_extent()});
      });
    }
    std::ranges::sort(pieces, {}, [](const Piece& piece) { return std::pair(piece.record.gsn, piece.extent.offset); });
  }
  return resolution;
}

}  // namespace

Task<Result<LayerScans>> scan_layers(Archive archive, std::vector<ImageLayer> layers, VolumeId volume_id,
                                     std::vector<Extent> extents) {
  double record_count = 1;
  for (const ImageLayer& layer : layers) record_count += layer.span->index().record_count();
  std::vector<Task<Result<IndexScan>>> tasks;
  for (const auto& [span, gsns] : layers) {
    const auto leaf_count = static_cast<size_t>(kScannedLeafCount * span->index().record_count() / record_count) + 2;
    tasks.push_back(scan_index(archive, span->index(), volume_id, extents, gsns, leaf_count));
  }
  LayerScans scans{.end_offset = extents.back().get_end()};
  for (Result<IndexScan>& result : co_await wait_for_all(std::move(tasks))) {
    CO_ASSIGN_OR_RETURN(IndexScan scan, std::move(result));
    scans.end_offset = std::min(scans.end_offset, scan.end_offset);
    scans.entries_by_layer.push_back(std::move(scan.entries));
  }
  co_return scans;
}

Task<Result<Resolution>> resolve_extents(Archive archive, std::vector<ImageLayer> layers, VolumeId volume_id,
                                         ExtentSet extents) {
  CO_ASSIGN_OR_RETURN(LayerScans scans,
                      co_await scan_layers(archive, std::move(layers), volume_id, extents.list_extents()));
  co_return co_await run_job(archive.runtime, [scans = std::move(scans), extents = std::move(extents)]() mutable {
    return select_pieces(std::move(scans), std::move(extents));
  });
}

Status decode_piece_record(const Record& record, std::vector<uint8_t>& data) {
  const RecordHeader& header = record.header;
  if (header.type != RecordType::kData) {
    return make_error(ErrorCode::kLostData, "offset={} length={} of volume_id={} was lost before it was archived",
                      header.offset, header.length, header.volume_id);
  }
  data.resize(header.length);
  return decode_record(record, data);
}

}  // namespace tidemark::archive
