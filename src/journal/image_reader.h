// Reconstructs images from a view: which record supplies each byte, and which bytes differ.
#pragma once

#include <vector>

#include "base/extent_set.h"
#include "journal/view.h"

namespace tidemark::journal {

// Bytes of an image that have one source: `legacy_store` or `repaired_data` if set, or else the record of `entry`.
struct Piece {
  bool is_zeros() const { return legacy_store == nullptr && entry.is_zeros(); }
  bool is_delta() const { return entry.delta_depth != 0; }

  Extent extent;
  IndexEntry entry;
  const Buffer* repaired_data = nullptr;  // Of the whole record.
  BlockStore* legacy_store = nullptr;
};

// Reads one volume of `view`, which must outlive it. It does not check that an image is readable.
class ImageReader {
 public:
  ImageReader(const View& view, VolumeId volume_id) : view_(view), volume_id_(volume_id) {}

  VolumeId get_volume_id() const { return volume_id_; }

  // Returns ascending pieces that tile `range`. kLimitExceeded if it meets more than about `maximum_count` records.
  Result<std::vector<Piece>> resolve(Gsn at, Extent range, size_t maximum_count = SIZE_MAX) const;
  Piece make_piece(const IndexEntry& entry, Extent part) const;
  // Reads the parts of `pieces`, which are ascending, that fall within `destination`.
  Status read_pieces(std::span<const Piece> pieces, uint64_t offset, MutableByteSpan destination) const;
  // Its memory does not grow with the number of records in the range.
  Status read(Gsn at, uint64_t offset, MutableByteSpan destination) const;
  // Returns the index entry of the log's data or zeros record with `key`, or kCorruption.
  Result<IndexEntry> find_entry(const IndexKey& key) const;
  // Returns all entries of the log in (applied_gsn, at], in key order.
  Result<std::vector<IndexEntry>> list_log_entries(Gsn at) const;

  // These three list a bounded prefix of `range`, and may include extents that do not qualify.
  Result<ExtentListing> list_data_extents(Gsn at, Extent range) const;
  Result<ExtentListing> list_written_extents(Gsn since, Gsn at, Extent range) const;
  // Like list_written_extents, without the parts of long extents that are zeros in both images.
  Result<ExtentListing> list_changed_extents(Gsn since, Gsn at, Extent range) const;

 private:
  enum class SourceKind : uint8_t { kLog, kLayers, kLegacyStore };

  struct Source {
    SourceKind kind = SourceKind::kLog;
    Gsn after;  // The records of the log or the layers count if they are in (after, at].
    Gsn at;
    BlockStore* legacy_store = nullptr;
  };

  // Returns the sources of the image at `at`, topmost first. The log counts from `log_start` on.
  std::vector<Source> list_sources(Gsn at, Gsn log_start) const;
  // Calls `visit(scan_run)` for the runs of `source`, newest first, until it returns false.
  template <typename Visitor>
  Status visit_runs(const Source& source, Visitor visit) const;
  Status resolve_sources(const std::vector<Source>& sources, ExtentSet holes, std::vector<Piece>& pieces,
                         size_t maximum_count) const;
  Status resolve_records(const Source& source, ExtentSet& holes, std::vector<Piece>& pieces,
                         size_t maximum_count = SIZE_MAX) const;
  Result<ExtentListing> list_source_extents(const std::vector<Source>& sources, Extent range, BlockFilter filter,
                                            bool& has_zeros_record) const;
  Result<ExtentListing> list_legacy_extents(BlockStore& store, Extent range, BlockFilter filter,
                                            size_t maximum_count) const;

  const View& view_;
  const VolumeId volume_id_;
};

}  // namespace tidemark::journal
