// Reconstructs images from a view: which record, pin or replica block supplies each byte, and which bytes differ.
#pragma once

#include <span>
#include <vector>

#include "journal/view.h"

namespace tidemark::journal {

// Bytes of an image that have one source: `store` if it is set, or else the record of `entry`.
struct Piece {
  bool is_zeros() const { return store == nullptr && entry.is_zeros(); }
  bool is_delta() const { return store == nullptr && entry.delta_depth != 0; }

  Extent extent;
  BlockStore* store = nullptr;
  IndexEntry entry;
};

// Reads one volume of `view`, which must outlive it. It does not check that an image is readable.
class ImageReader {
 public:
  ImageReader(const View& view, VolumeId volume_id) : view_(view), volume_id_(volume_id) {}

  // Returns ascending pieces that tile `range`.
  Result<std::vector<Piece>> resolve(Gsn at, Extent range) const;
  // Reads the parts of `pieces`, which are ascending results of `resolve`, that fall within `destination`.
  Status read_pieces(std::span<const Piece> pieces, uint64_t offset, MutableByteSpan destination) const;
  Status read(Gsn at, uint64_t offset, MutableByteSpan destination) const;

  // Returns the index entry of the data or zeros record with `key`, or kCorruption.
  Result<IndexEntry> find_entry(const IndexKey& key) const;

  // These list a bounded prefix of `range`, and may include extents that do not qualify.
  Result<ExtentListing> list_changed_extents(Gsn since, Gsn at, Extent range) const;
  Result<ExtentListing> list_data_extents(Gsn at, Extent range) const;

 private:
  // A block store if `store` is set, or else the records in (after, at].
  struct Layer {
    BlockStore* store = nullptr;
    Gsn after;
    Gsn at;
  };

  // Appends the stores of the pins in [first, end), in ascending order.
  void add_pin_layers(Gsn first, Gsn end, std::vector<Layer>& layers) const;
  // Returns the layers of the image at `at`, topmost first, over a replica that holds the image at `replica_gsn`.
  std::vector<Layer> list_layers(Gsn at, Gsn replica_gsn) const;
  // Calls `visit(scan_run)` for the runs that overlap `layer`, newest first, until it returns false.
  template <typename Visitor>
  Status visit_runs(const Layer& layer, Visitor visit) const;
  Status resolve_layers(const std::vector<Layer>& layers, ExtentSet holes, std::vector<Piece>& pieces) const;
  Status resolve_records(const Layer& layer, ExtentSet& holes, std::vector<Piece>& pieces) const;
  Result<ExtentListing> list_layer_extents(const std::vector<Layer>& layers, Extent range, BlockFilter filter) const;

  const View& view_;
  const VolumeId volume_id_;
};

}  // namespace tidemark::journal
