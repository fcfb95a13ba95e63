#include "journal/image_reader.h"

#include "io/parallel_for.h"
#include "journal/record_reader.h"
#include "journal/stream_journal.h"

namespace tidemark::journal {
namespace {

// Per run or block store.
constexpr size_t kMaximumListedExtents = 4096;
constexpr size_t kMinimumContiguousReadBytes = 16 * kBlockBytes;
// A read is divided into parallel parts of about this many decoded records, where a delta counts as kDeltaCost.
constexpr size_t kRecordsPerParallelPart = 16;
constexpr size_t kDeltaCost = 4;

// Returns the offsets at which parts of similar cost begin, followed by the end of `range`.
std::vector<uint64_t> list_part_bounds(const std::vector<Piece>& pieces, Extent range) {
  std::vector<uint64_t> bounds{range.offset};
  size_t cost = 0;
  for (const Piece& piece : pieces) {
    if (piece.store != nullptr || piece.is_zeros()) continue;
    if (cost >= kRecordsPerParallelPart) {
      bounds.push_back(piece.extent.offset);
      cost = 0;
    }
    cost += piece.is_delta() ? kDeltaCost : 1;
  }
  bounds.push_back(range.get_end());
  return bounds;
}

}  // namespace

void ImageReader::add_pin_layers(Gsn first, Gsn end, std::vector<Layer>& layers) const {
  for (const auto& [pin, store] : view_.layout->list_pin_stores()) {
    if (pin >= first && pin < end) layers.push_back({.store = store.get()});
  }
}

std::vector<ImageReader::Layer> ImageReader::list_layers(Gsn at, Gsn replica_gsn) const {
  const std::vector<Revert> reverts = view_.list_reverts();
  std::vector<Layer> layers;
  while (true) {
    if (view_.layout->pins.contains(at)) add_pin_layers(at, kMaximumGsn, layers);
    const auto next_revert = std::ranges::upper_bound(reverts, at, {}, &Revert::gsn);
    if (next_revert == reverts.begin() || std::prev(next_revert)->gsn <= replica_gsn) break;
    layers.push_back({.after = std::prev(next_revert)->gsn, .at = at});
    at = std::prev(next_revert)->target;
  }
  if (at > replica_gsn) layers.push_back({.after = replica_gsn, .at = at});
  return layers;
}

template <typename Visitor>
Status ImageReader::visit_runs(const Layer& layer, Visitor visit) const {
  for (auto segment = view_.tail.rbegin(); segment != view_.tail.rend(); ++segment) {
    const SegmentDescriptor& descriptor = (*segment)->descriptor;
    if (descriptor.start.last_gsn >= layer.at || descriptor.total.last_gsn <= layer.after) continue;
    for (auto run = (*segment)->runs.rbegin(); run != (*segment)->runs.rend(); ++run) {
      ASSIGN_OR_RETURN(const bool continues, visit([&](IndexScan& scan) -> Status {
                         (*run)->scan(scan);
                         return {};
                       }));
      if (!continues) return {};
    }
  }
  for (auto run = view_.layout->runs.rbegin(); run != view_.layout->runs.rend(); ++run) {
    const Result<bool> continues = visit([&](IndexScan& scan) { return run->scan(scan); });
    if (has_error_code(continues, ErrorCode::kCorruption)) view_.damage_log->record_run_damage(run->descriptor.id);
    RETURN_IF_ERROR(continues);
    if (!*continues) break;
  }
  return {};
}

Result<std::vector<Piece>> ImageReader::resolve(Gsn at, Extent range) const {
  std::vector<Piece> pieces;
  ExtentSet unpatched(range);
  for (auto patch = view_.layout->patches.rbegin(); patch != view_.layout->patches.rend(); ++patch) {
    if (patch->volume_id != volume_id_) continue;
    ExtentSet patched;
    unpatched.remove(patch->extent, [&](Extent part) { patched.add(part); });
    RETURN_IF_ERROR(resolve_layers(list_layers(at, patch->gsn), std::move(patched), pieces));
  }
  RETURN_IF_ERROR(resolve_layers(list_layers(at, view_.layout->applied_gsn), std::move(unpatched), pieces));
  std::ranges::sort(pieces, {}, [](const Piece& piece) { return piece.extent.offset; });
  return pieces;
}

Status ImageReader::resolve_layers(const std::vector<Layer>& layers, ExtentSet holes,
                                   std::vector<Piece>& pieces) const {
  for (const Layer& layer : layers) {
    if (holes.is_empty()) return {};
    if (layer.store == nullptr) {
      RETURN_IF_ERROR(resolve_records(layer, holes, pieces));
      continue;
    }
    ASSIGN_OR_RETURN(const ExtentListing listing,
                     layer.store->list_extents(volume_id_, holes.get_bounds(), BlockFilter::kDataAndZeros));
    for (const Extent extent : listing.extents) {
      holes.remove(extent, [&](Extent part) { pieces.push_back({.extent = part, .store = layer.store}); });
    }
  }
  for (const Extent hole : holes.list_extents()) pieces.push_back({.extent = hole, .store = view_.replica.get()});
  return {};
}

Status ImageReader::resolve_records(const Layer& layer, ExtentSet& holes, std::vector<Piece>& pieces) const {
  return visit_runs(layer, [&](const auto& scan_run) -> Result<bool> {
    IndexScan scan{.volume_id = volume_id_, .range = holes.get_bounds(), .after = layer.after, .at = layer.at};
    RETURN_IF_ERROR(scan_run(scan));
    std::ranges::sort(scan.matches, std::greater(), [](const IndexEntry& entry) { return entry.key.gsn; });
    for (const IndexEntry& entry : scan.matches) {
      holes.remove(entry.key.get_extent(), [&](Extent part) { pieces.push_back({.extent = part, .entry = entry}); });
    }
    return !holes.is_empty();
  });
}

Status ImageReader::read_pieces(std::span<const Piece> pieces, uint64_t offset, MutableByteSpan destination) const {
  const Extent range{offset, destination.size()};
  std::vector<std::pair<BlockStore*, std::vector<Extent>>> extents_by_store;
  std::vector<RecordRead> record_reads;
  std::vector<Piece> base_pieces;
  auto piece = std::ranges::upper_bound(pieces, offset, {}, [](const Piece& each) { return each.extent.get_end(); });
  for (; piece != pieces.end() && piece->extent.offset < range.get_end(); ++piece) {
    const Extent part = intersect_extents(piece->extent, range);
    const MutableByteSpan bytes = destination.subspan(part.offset - offset, part.length);
    if (piece->is_zeros()) {
      std::ranges::fill(bytes, 0);
    } else if (piece->store == nullptr && piece->entry.is_lost()) {
      return make_error(kLostDataError, "the record gsn={} at offset={} was lost to corruption", piece->entry.key.gsn,
                        part.offset);
    } else if (piece->store == nullptr) {
      record_reads.push_back({piece->entry, part.offset, bytes});
    } else {
      auto group = std::ranges::find(extents_by_store, piece->store, [](const auto& each) { return each.first; });
      if (group == extents_by_store.end()) group = extents_by_store.insert(group, {piece->store, {}});
      append_extent(group->second, part);
    }
    if (piece->is_delta()) {
      ASSIGN_OR_RETURN(const std::vector<Piece> base, resolve(get_predecessor(piece->entry.key.gsn), part));
      base_pieces.insert(base_pieces.end(), base.begin(), base.end());
    }
  }
  if (!base_pieces.empty()) RETURN_IF_ERROR(read_pieces(base_pieces, offset, destination));
  RETURN_IF_ERROR(read_records(view_, std::move(record_reads)));
  for (const auto& [store, extents] : extents_by_store) {
    RETURN_IF_ERROR(store->read(volume_id_, extents, offset, destination));
  }
  return {};
}

Result<IndexEntry> ImageReader::find_entry(const IndexKey& key) const {
  ExtentSet holes(key.get_extent());
  std::vector<Piece> pieces;
  RETURN_IF_ERROR(resolve_records({.after = get_predecessor(key.gsn), .at = key.gsn}, holes, pieces));
  if (pieces.size() == 1 && pieces.front().entry.key.has_same_extent(key)) return pieces.front().entry;
  return make_error(ErrorCode::kCorruption, "the index has no record gsn={} at offset={}", key.gsn, key.offset);
}

Status ImageReader::read(Gsn at, uint64_t offset, MutableByteSpan destination) const {
  ASSIGN_OR_RETURN(std::vector<Piece> pieces, resolve(at, {offset, destination.size()}));
  const auto is_in_replica = [&](const Piece& piece) { return piece.store == view_.replica.get(); };
  uint64_t replica_bytes = 0;
  for (const Piece& piece : pieces) replica_bytes += is_in_replica(piece) ? piece.extent.length : 0;
  // Skipping the superseded blocks would defeat the kernel's read-ahead. During a trim they may be torn.
  if (pieces.size() > 1 && replica_bytes >= std::max(kMinimumContiguousReadBytes, destination.size() / 4) &&
      view_.layout->applying_segment_count == 0 && view_.replica->read(volume_id_, offset, destination)) {
    std::erase_if(pieces, is_in_replica);
  }
  const std::vector<uint64_t> bounds = list_part_bounds(pieces, {offset, destination.size()});
  return run_in_parallel(bounds.size() - 1, [&](size_t index) {
    return read_pieces(pieces, bounds[index],
                       destination.subspan(bounds[index] - offset, bounds[index + 1] - bounds[index]));
  });
}

// Two images differ only in the records between them, where a revert among those moves the lower bound down to its
// target, and in the blocks that trimming has moved from such records to the pins between these bounds.
Result<ExtentListing> ImageReader::list_changed_extents(Gsn since, Gsn at, Extent range) const {
  if (since == at) return ExtentListing{.next_offset = range.get_end()};
  if (since > at) std::swap(since, at);
  const std::vector<Revert> reverts = view_.list_reverts();
  for (auto revert = reverts.rbegin(); revert != reverts.rend() && revert->gsn > since; ++revert) {
    if (revert->gsn <= at) since = std::min(since, revert->target);
  }
  std::vector<Layer> layers{{.after = std::max(since, view_.layout->applied_gsn), .at = at}};
  add_pin_layers(since, at, layers);
  return list_layer_extents(layers, range, BlockFilter::kDataAndZeros);
}

Result<ExtentListing> ImageReader::list_data_extents(Gsn at, Extent range) const {
  std::vector<Layer> layers = list_layers(at, view_.layout->applied_gsn);
  layers.push_back({.store = view_.replica.get()});
  return list_layer_extents(layers, range, BlockFilter::kData);
}

Result<ExtentListing> ImageReader::list_layer_extents(const std::vector<Layer>& layers, Extent range,
                                                      BlockFilter filter) const {
  ExtentSet extents;
  for (const Layer& layer : layers) {
    if (layer.store != nullptr) {
      ASSIGN_OR_RETURN(const ExtentListing listing,
                       layer.store->list_extents(volume_id_, range, filter, kMaximumListedExtents));
      for (const Extent extent : listing.extents) extents.add(extent);
      range = make_extent(range.offset, listing.next_offset);
      continue;
    }
    RETURN_IF_ERROR(visit_runs(layer, [&](const auto& scan_run) -> Result<bool> {
      IndexScan scan{volume_id_, range, layer.after, layer.at, kMaximumListedExtents};
      RETURN_IF_ERROR(scan_run(scan));
      for (const IndexEntry& entry : scan.matches) {
        if (filter == BlockFilter::kDataAndZeros || !entry.is_zeros()) extents.add(entry.key.get_extent());
      }
      range = scan.range;
      return true;
    }));
  }
  ExtentListing listing{.next_offset = range.get_end()};
  extents.remove(range, [&](Extent part) { listing.extents.push_back(part); });
  return listing;
}

}  // namespace tidemark::journal
