// Finds the record that supplies each byte of an image.
#pragma once

#include "archive/index.h"
#include "archive/span_graph.h"

namespace tidemark::archive {

// Bytes of an image that come from one record, which is not a zeros record.
struct Piece {
  Extent extent;
  journal::IndexKey record;
  bool is_whole_write = false;
};

struct Resolution {
  std::vector<std::vector<Piece>> pieces_by_layer;  // Each is sorted by GSN and offset.
  uint64_t end_offset = 0;                          // Below this offset, bytes that are in no piece are zeros.
};

struct LayerScans {
  std::vector<std::vector<IndexEntry>> entries_by_layer;
  uint64_t end_offset = 0;  // As in IndexScan.
};

// Scans `layers` concurrently, for a prefix of `extents` whose entries take some tens of MiB at most.
Task<Result<LayerScans>> scan_layers(Archive archive, std::vector<ImageLayer> layers, VolumeId volume_id,
                                     std::vector<Extent> extents);

// Resolves such a prefix of `extents`, which is not empty. `layers` has the topmost first.
Task<Result<Resolution>> resolve_extents(Archive archive, std::vector<ImageLayer> layers, VolumeId volume_id,
                                         ExtentSet extents);

// Like decode_record, for the record of a piece. That can be a marker of lost data, which is kLostData.
Status decode_piece_record(const Record& record, std::vector<uint8_t>& data);

}  // namespace tidemark::archive
