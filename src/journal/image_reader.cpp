#include "journal/image_reader.h"

#include <ranges>

#include "base/units.h"
#include "io/execution/parallel_for.h"
#include "journal/index/version_window.h"
#include "journal/log/record_reader.h"
#include "journal/stream_journal.h"

namespace tidemark::journal {
namespace {

// Per run or block store.
constexpr size_t kMaximumListedExtents = 4096;
// A longer changed extent may be a discard of mostly unused space.
constexpr uint64_t kLongExtentBytes = kMebibyte;
// A read is divided into parallel parts of about this many decoded records, where a delta counts as kDeltaCost.
constexpr size_t kRecordsPerParallelPart = 16;
constexpr size_t kDeltaCost = 4;
// A read with more pieces proceeds in windows. The largest read has half as many with records of 4 KiB.
constexpr size_t kMaximumReadPieces = 16 * 1024;
constexpr uint64_t kReadWindowDivisor = 4;

// Returns the offsets at which parts of similar cost begin, followed by the end of `range`.
std::vector<uint64_t> list_part_bounds(const std::vector<Piece>& pieces, Extent range) {
  std::vector<uint64_t> bounds{range.offset};
  size_t cost = 0;
  for (const Piece& piece : pieces) {
    if (!piece.entry.has_data()) continue;
    if (cost >= kRecordsPerParallelPart) {
      bounds.push_back(piece.extent.offset);
      cost = 0;
    }
    cost += piece.is_delta() ? kDeltaCost : 1;
  }
  bounds.push_back(range.get_end());
  return bounds;
}

template <typename T>
Result<T> record_legacy_damage(const View& view, Result<T> result) {
  if (has_error_code(result, ErrorCode::kCorruption)) {
    view.damage_log->record_unrepairable_damage(std::string(kLegacyDamageReason));
  }
  return result;
}

}  // namespace

std::vector<ImageReader::Source> ImageReader::list_sources(Gsn at, Gsn log_start) const {
  std::vector<Source> sources;
  const auto follow_reverts = [&](SourceKind kind, const std::vector<Revert>& reverts, Gsn after) {
    while (true) {
      const auto next_revert = std::ranges::upper_bound(reverts, at, {}, &Revert::gsn);
      if (next_revert == reverts.begin() || std::prev(next_revert)->gsn <= after) return;
      sources.push_back({kind, std::prev(next_revert)->gsn, at});
      at = std::prev(next_revert)->target;
    }
  };
  follow_reverts(SourceKind::kLog, view_.list_reverts(), log_start);
  if (at > log_start) sources.push_back({SourceKind::kLog, log_start, at});
  follow_reverts(SourceKind::kLayers, view_.layout->revert_effects.active_reverts, {});
  sources.push_back({SourceKind::kLayers, {}, at});
  if (const std::optional<LegacyStores>& legacy = view_.layout->legacy) {
    for (BlockStore* store : legacy->list_pin_stores(at)) {
      sources.push_back({.kind = SourceKind::kLegacyStore, .legacy_store = store});
    }
    sources.push_back({.kind = SourceKind::kLegacyStore, .legacy_store = legacy->replica.get()});
  }
  return sources;
}

template <typename Visitor>
Status ImageReader::visit_runs(const Source& source, Visitor visit) const {
  if (source.kind == SourceKind::kLayers) {
    for (const auto& layer : std::views::reverse(view_.layout->layers)) {
      ASSIGN_OR_RETURN(const bool continues, visit([&](IndexScan& scan) {
                         scan.skipped_intervals = view_.layout->revert_effects.abandoned_intervals;
                         return scan_layer(*layer, scan, *view_.damage_log);
                       }));
      if (!continues) break;
    }
    return {};
  }
  for (const auto& segment : std::views::reverse(view_.tail)) {
    const SegmentDescriptor& descriptor = segment->descriptor;
    if (descriptor.start.last_gsn >= source.at || descriptor.total.last_gsn <= source.after) continue;
    for (const auto& run : std::views::reverse(segment->runs)) {
      ASSIGN_OR_RETURN(const bool continues, visit([&](IndexScan& scan) -> Status {
                         run->scan(scan);
                         return {};
                       }));
      if (!continues) return {};
    }
  }
  for (const IndexRun& run : std::views::reverse(view_.layout->runs)) {
    const Result<bool> continues = visit([&](IndexScan& scan) { return run.scan(scan); });
    if (has_error_code(continues, ErrorCode::kCorruption)) view_.damage_log->record_run_damage(run.descriptor.id);
    RETURN_IF_ERROR(continues);
    if (!*continues) break;
  }
  return {};
}

Result<std::vector<Piece>> ImageReader::resolve(Gsn at, Extent range, size_t maximum_count) const {
  std::vector<Piece> pieces;
  ExtentSet unpatched(range);
  if (const std::optional<LegacyStores>& legacy = view_.layout->legacy) {
    for (const Patch& patch : std::views::reverse(legacy->patches)) {
      if (patch.volume_id != volume_id_) continue;
      ExtentSet patched;
      unpatched.remove(patch.extent, [&](Extent part) { patched.add(part); });
      RETURN_IF_ERROR(resolve_sources(list_sources(at, patch.gsn), std::move(patched), pieces, maximum_count));
    }
  }
  RETURN_IF_ERROR(
      resolve_sources(list_sources(at, view_.layout->applied_gsn), std::move(unpatched), pieces, maximum_count));
  std::ranges::sort(pieces, {}, [](const Piece& piece) { return piece.extent.offset; });
  return pieces;
}

Result<ExtentListing> ImageReader::list_legacy_extents(BlockStore& store, Extent range, BlockFilter filter,
                                                       size_t maximum_count) const {
  const Extent unconverted = view_.layout->legacy.value().clip_to_unconverted(volume_id_, range);
  if (unconverted.length == 0) return ExtentListing{.next_offset = range.get_end()};
  return record_legacy_damage(view_, store.list_extents(volume_id_, unconverted, filter, maximum_count));
}

Status ImageReader::resolve_sources(const std::vector<Source>& sources, ExtentSet holes, std::vector<Piece>& pieces,
                                    size_t maximum_count) const {
  for (const Source& source : sources) {
    if (holes.is_empty()) return {};
    if (source.kind != SourceKind::kLegacyStore) {
      RETURN_IF_ERROR(resolve_records(source, holes, pieces, maximum_count));
      continue;
    }
    ASSIGN_OR_RETURN(const ExtentListing listing, list_legacy_extents(*source.legacy_store, holes.get_bounds(),
                                                                      BlockFilter::kDataAndZeros, SIZE_MAX));
    for (const Extent extent : listing.extents) {
      holes.remove(extent,
                   [&](Extent part) { pieces.push_back({.extent = part, .legacy_store = source.legacy_store}); });
    }
  }
  for (const Extent hole : holes.list_extents()) pieces.push_back({.extent = hole});
  return {};
}

Piece ImageReader::make_piece(const IndexEntry& entry, Extent part) const {
  Piece piece{part, entry};
  const auto repair = view_.layout->repairs.find(entry.key);
  if (repair == view_.layout->repairs.end()) return piece;
  if (repair->second.empty()) return {part, {.key = entry.key, .checksum = kLostRecordChecksum}};
  piece.entry.delta_depth = 0;
  piece.repaired_data = &repair->second;
  return piece;
}

Status ImageReader::resolve_records(const Source& source, ExtentSet& holes, std::vector<Piece>& pieces,
                                    size_t maximum_count) const {
  return visit_runs(source, [&](const auto& scan_run) -> Result<bool> {
    const Extent range = holes.get_bounds();
    IndexScan scan{volume_id_, range, source.after, source.at, maximum_count};
    RETURN_IF_ERROR(scan_run(scan));
    if (scan.range.length < range.length || pieces.size() > maximum_count) {
      return make_error(ErrorCode::kLimitExceeded, "offset={} with length={} has more than maximum_count={} records",
                        range.offset, range.length, maximum_count);
    }
    std::ranges::sort(scan.matches, std::greater(), [](const IndexEntry& entry) { return entry.key.gsn; });
    for (const IndexEntry& entry : scan.matches) {
      holes.remove(entry.key.get_extent(), [&](Extent part) { pieces.push_back(make_piece(entry, part)); });
    }
    return !holes.is_empty();
  });
}

Status ImageReader::read_pieces(std::span<const Piece> pieces, uint64_t offset, MutableByteSpan destination) const {
  const Extent range{offset, destination.size()};
  std::vector<RecordRead> record_reads;
  std::vector<Piece> base_pieces;
  auto piece = std::ranges::upper_bound(pieces, offset, {}, [](const Piece& each) { return each.extent.get_end(); });
  for (; piece != pieces.end() && piece->extent.offset < range.get_end(); ++piece) {
    const Extent part = intersect_extents(piece->extent, range);
    const MutableByteSpan bytes = destination.subspan(part.offset - offset, part.length);
    if (piece->legacy_store != nullptr) {
      RETURN_IF_ERROR(record_legacy_damage(view_, piece->legacy_store->read(volume_id_, part.offset, bytes)));
    } else if (piece->repaired_data != nullptr) {
      std::copy_n(piece->repaired_data->data() + (part.offset - piece->entry.key.offset), part.length, bytes.data());
    } else if (piece->entry.is_lost()) {
      return make_error(ErrorCode::kLostData, "the record gsn={} at offset={} was lost to corruption",
                        piece->entry.key.gsn, part.offset);
    } else if (piece->entry.is_zeros()) {
      std::ranges::fill(bytes, 0);
    } else {
      record_reads.push_back({piece->entry, part.offset, bytes});
    }
    if (piece->is_delta()) {
      ASSIGN_OR_RETURN(const std::vector<Piece> base, resolve(get_predecessor(piece->entry.key.gsn), part));
      base_pieces.insert(base_pieces.end(), base.begin(), base.end());
    }
  }
  if (!base_pieces.empty()) RETURN_IF_ERROR(read_pieces(base_pieces, offset, destination));
  return read_records(view_, std::move(record_reads));
}

Result<IndexEntry> ImageReader::find_entry(const IndexKey& key) const {
  ExtentSet holes(key.get_extent());
  std::vector<Piece> pieces;
  RETURN_IF_ERROR(resolve_records({SourceKind::kLog, get_predecessor(key.gsn), key.gsn}, holes, pieces));
  if (pieces.size() == 1 && pieces.front().entry.key.has_same_extent(key)) return pieces.front().entry;
  return make_error(ErrorCode::kCorruption, "the index has no record gsn={} at offset={}", key.gsn, key.offset);
}

Result<std::vector<IndexEntry>> ImageReader::list_log_entries(Gsn at) const {
  const Source log{SourceKind::kLog, view_.layout->applied_gsn, at};
  std::vector<IndexEntry> entries;
  RETURN_IF_ERROR(visit_runs(log, [&](const auto& scan_run) -> Result<bool> {
    IndexScan scan{
        .volume_id = volume_id_, .range = kWholeVolume, .after = log.after, .at = at, .includes_all_versions = true};
    RETURN_IF_ERROR(scan_run(scan));
    entries.insert(entries.end(), scan.matches.begin(), scan.matches.end());
    return true;
  }));
  std::sort(entries.begin(), entries.end());
  return entries;
}

Status ImageReader::read(Gsn at, uint64_t offset, MutableByteSpan destination) const {
  const uint64_t end_offset = offset + destination.size();
  for (Extent window{offset, destination.size()}; window.length != 0;) {
    // A window has at most one piece per byte.
    Result<std::vector<Piece>> resolved =
        resolve(at, window, window.length <= kMaximumReadPieces ? SIZE_MAX : kMaximumReadPieces);
    if (has_error_code(resolved, ErrorCode::kLimitExceeded)) {
      window.length /= kReadWindowDivisor;
      continue;
    }
    ASSIGN_OR_RETURN(const std::vector<Piece> pieces, std::move(resolved));
    const std::vector<uint64_t> bounds = list_part_bounds(pieces, window);
    RETURN_IF_ERROR(run_in_parallel(bounds.size() - 1, [&](size_t index) {
      return read_pieces(pieces, bounds[index],
                         destination.subspan(bounds[index] - offset, bounds[index + 1] - bounds[index]));
    }));
    const uint64_t next_length =
        pieces.size() < kMaximumReadPieces / kReadWindowDivisor ? 2 * window.length : window.length;
    window = {window.get_end(), std::min(next_length, end_offset - window.get_end())};
  }
  return {};
}

// Two images differ only in the records between them, where a revert among those moves the lower bound down to its
// target.
Result<ExtentListing> ImageReader::list_written_extents(Gsn since, Gsn at, Extent range) const {
  if (since == at) return ExtentListing{.next_offset = range.get_end()};
  if (since > at) std::swap(since, at);
  std::vector<Revert> reverts = view_.layout->revert_effects.active_reverts;
  std::ranges::copy_if(view_.list_reverts(), std::back_inserter(reverts),
                       [this](const Revert& revert) { return revert.gsn > view_.layout->applied_gsn; });
  for (auto revert = reverts.rbegin(); revert != reverts.rend() && revert->gsn > since; ++revert) {
    if (revert->gsn <= at) since = std::min(since, revert->target);
  }
  std::vector<Source> sources{{SourceKind::kLog, std::max(since, view_.layout->applied_gsn), at},
                              {SourceKind::kLayers, since, at}};
  if (const std::optional<LegacyStores>& legacy = view_.layout->legacy) {
    for (BlockStore* store : legacy->list_pin_stores(since, at)) {
      sources.push_back({.kind = SourceKind::kLegacyStore, .legacy_store = store});
    }
  }
  bool has_zeros_record = false;
  return list_source_extents(sources, range, BlockFilter::kDataAndZeros, has_zeros_record);
}

Result<ExtentListing> ImageReader::list_changed_extents(Gsn since, Gsn at, Extent range) const {
  ASSIGN_OR_RETURN(ExtentListing listing, list_written_extents(since, at, range));
  const auto first_long =
      std::ranges::find_if(listing.extents, [](Extent each) { return each.length > kLongExtentBytes; });
  if (first_long == listing.extents.end()) return listing;
  ExtentSet zeros_in_both(make_extent(first_long->offset, listing.next_offset));
  for (const Gsn gsn : {since, at}) {
    ASSIGN_OR_RETURN(const ExtentListing data,
                     list_data_extents(gsn, make_extent(first_long->offset, listing.next_offset)));
    for (const Extent extent : data.extents) zeros_in_both.remove(extent);
    listing.next_offset = data.next_offset;
  }
  ExtentSet changed = make_extent_set(listing.extents);
  changed.remove(zeros_in_both);
  changed.clip(make_extent(range.offset, listing.next_offset));
  listing.extents = changed.list_extents();
  return listing;
}

Result<ExtentListing> ImageReader::list_data_extents(Gsn at, Extent range) const {
  bool has_zeros_record = false;
  ASSIGN_OR_RETURN(ExtentListing listing, list_source_extents(list_sources(at, view_.layout->applied_gsn), range,
                                                              BlockFilter::kData, has_zeros_record));
  if (!has_zeros_record || listing.extents.empty()) return listing;
  const Extent bounds = make_extent(listing.extents.front().offset, listing.extents.back().get_end());
  ASSIGN_OR_RETURN(const std::vector<Piece> pieces, resolve(at, bounds));
  ExtentSet data = make_extent_set(listing.extents);
  for (const Piece& piece : pieces) {
    if (piece.is_zeros()) data.remove(piece.extent);
  }
  listing.extents = data.list_extents();
  return listing;
}

Result<ExtentListing> ImageReader::list_source_extents(const std::vector<Source>& sources, Extent range,
                                                       BlockFilter filter, bool& has_zeros_record) const {
  ExtentSet extents;
  for (const Source& source : sources) {
    if (source.kind == SourceKind::kLegacyStore) {
      ASSIGN_OR_RETURN(const ExtentListing listing,
                       list_legacy_extents(*source.legacy_store, range, filter, kMaximumListedExtents));
      for (const Extent extent : listing.extents) extents.add(extent);
      range = make_extent(range.offset, listing.next_offset);
      continue;
    }
    RETURN_IF_ERROR(visit_runs(source, [&](const auto& scan_run) -> Result<bool> {
      IndexScan scan{volume_id_, range, source.after, source.at, kMaximumListedExtents};
      RETURN_IF_ERROR(scan_run(scan));
      for (const IndexEntry& entry : scan.matches) {
        has_zeros_record |= entry.is_zeros();
        if (filter == BlockFilter::kDataAndZeros || !entry.is_zeros()) extents.add(entry.key.get_extent());
      }
      range = scan.range;
      return true;
    }));
  }
  extents.clip(range);
  return ExtentListing{extents.list_extents(), range.get_end()};
}

}  // namespace tidemark::journal
