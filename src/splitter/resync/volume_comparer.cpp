#include "splitter/resync/volume_comparer.h"

#include "base/checksum.h"

namespace tidemark::splitter {
namespace {

constexpr uint64_t kVolumeComparerReadBytes = kMebibyte;
constexpr size_t kVolumeComparerMaximumListedExtentCount = 16384;
// Short scattered ranges are hashed without a listing, at most this many per slice.
constexpr size_t kMaximumSliceRangeCount = 256;

// Each site reads a slice's extents one after another, so scattered blocks need many slices to keep the disks busy.
constexpr size_t kMaximumSliceExtentCount = 512;
// The frames that a slice's hashes have fetched must still be cached when its blocks are read.
constexpr uint64_t kArchivedSliceBytes = 2 * kMebibyte;

// Calls `visit(block, bytes)` for each kBlockBytes of each extent.
template <typename Visitor>
Status visit_blocks(File& file, const std::vector<Extent>& extents, Visitor visit) {
  const Buffer buffer = allocate_aligned_buffer(kVolumeComparerReadBytes);
  for (const Extent extent : extents) {
    for (uint64_t offset = extent.offset; offset < extent.get_end(); offset += kVolumeComparerReadBytes) {
      const MutableByteSpan bytes =
          buffer.get_span().first(std::min(kVolumeComparerReadBytes, extent.get_end() - offset));
      RETURN_IF_ERROR(file.read_uncached(offset, bytes));
      for (uint64_t position = 0; position < bytes.size(); position += kBlockBytes) {
        const uint64_t length = std::min(kBlockBytes, bytes.size() - position);
        visit(Extent{offset + position, length}, bytes.subspan(position, length));
      }
    }
  }
  return {};
}

Result<ExtentSet> find_nonzero_blocks(File& file, const std::vector<Extent>& extents) {
  ExtentSet blocks;
  RETURN_IF_ERROR(visit_blocks(file, extents, [&blocks](Extent block, ByteSpan bytes) {
    if (!is_all_zeros(bytes)) blocks.add(block);
  }));
  return blocks;
}

Result<std::vector<CopyDifferences>> find_mismatching_blocks(File& file, const std::vector<Extent>& extents,
                                                             const pb::HashExtents::Reply& reply) {
  std::vector<CopyDifferences> copies;
  for (const auto& copy : reply.copies()) copies.push_back({.appliance = copy.appliance()});
  size_t hash_offset = 0;
  RETURN_IF_ERROR(visit_blocks(file, extents, [&](Extent block, ByteSpan bytes) {
    const ContentHash hash = compute_content_hash(bytes);
    for (int index = 0; index < reply.copies_size(); ++index) {
      const auto remote_hash = std::string_view(reply.copies(index).hashes()).substr(hash_offset, hash.size());
      if (remote_hash == to_text(hash)) continue;
      copies[index].extents.add(block);
      if (is_all_zeros(to_bytes(remote_hash))) copies[index].lost_extents.add(block);
    }
    hash_offset += hash.size();
  }));
  return copies;
}

ComparisonSlice take_short_ranges(ExtentSet& ranges, uint64_t length_limit, uint64_t maximum_bytes) {
  ComparisonSlice slice{.has_remote_data = true};
  for (size_t count = 0; count < kMaximumSliceRangeCount && !ranges.is_empty(); ++count) {
    const Extent range = ranges.get_first();
    if (range.length >= length_limit || slice.candidates.get_total_bytes() + range.length > maximum_bytes) break;
    slice.candidates.add(range);
    ranges.remove(range);
  }
  slice.span = slice.candidates.get_bounds();
  return slice;
}

ExtentSet take_slice_extents(ExtentSet& extents, uint64_t maximum_bytes) {
  ExtentSet taken;
  for (size_t count = 0;
       count < kMaximumSliceExtentCount && !extents.is_empty() && taken.get_total_bytes() < maximum_bytes; ++count) {
    taken.add(extents.take_prefix(std::min(extents.get_first().length, maximum_bytes - taken.get_total_bytes())));
  }
  return taken;
}

Task<> run_visitor(Task<Status> visit, Semaphore::Reservation slot, Status& first_error) {
  const Semaphore::Reservation held_slot = std::move(slot);
  Status status = co_await std::move(visit);
  if (first_error) first_error = std::move(status);
}

}  // namespace

VolumeComparer::VolumeComparer(HostContext& host, StreamVolume& member, ScanSlots& slots, std::string salvage_id)
    : host_(host),
      member_(member),
      remote_(host, member.writer.get_stream_id(), member.id, std::move(salvage_id)),
      slots_(slots) {}

Task<Status> VolumeComparer::scan_data(Gsn at, Extent range, SliceVisitor visitor) {
  return scan_ranges(at, ExtentSet(range), std::move(visitor));
}

Task<Status> VolumeComparer::scan_ranges(Gsn at, ExtentSet ranges, SliceVisitor visitor) {
  for (const Extent range : ranges.list_extents()) {
    ranges.add(Extent{round_down(range.offset, kBlockBytes), range.length + range.offset % kBlockBytes});
  }
  return scan({}, at, std::move(ranges), std::move(visitor));
}

Task<Status> VolumeComparer::scan_changes(Gsn since, Gsn until, SliceVisitor visitor) {
  return scan(since, until, ExtentSet({0, member_.volume.get_size()}), std::move(visitor));
}

Task<Status> VolumeComparer::scan_extents(ExtentSet extents, SliceVisitor visitor) {
  Status status;
  TaskScope visits;
  while (!extents.is_empty() && status) {
    ComparisonSlice slice{.candidates = extents.take_prefix(slots_.maximum_slice_bytes), .has_remote_data = true};
    slice.span = slice.candidates.get_bounds();
    Semaphore::Reservation slot = co_await slots_.visitors.acquire();
    visits.spawn(run_visitor(visitor(std::move(slice)), std::move(slot), status));
  }
  co_await visits.wait_until_empty();
  co_return status;
}

Task<Result<RemoteVolume::ChangeListing>> VolumeComparer::take_candidates(Gsn since, Gsn until, ExtentSet& ranges,
                                                                          ExtentSet& remote_extents) {
  const Extent bounds = ranges.get_bounds();
  CO_ASSIGN_OR_RETURN(auto listing, co_await remote_.list_changes(until, since, bounds));
  remote_extents = listing.extents;
  if (since.is_zero()) CO_RETURN_IF_ERROR(co_await add_local_data(listing, bounds.offset));
  const Extent listed_range{bounds.offset, listing.end_offset - bounds.offset};
  ExtentSet gaps(listed_range);
  ranges.remove(listed_range, [&gaps](Extent range) { gaps.remove(range); });
  listing.extents.remove(gaps);
  co_return listing;
}

Task<Status> VolumeComparer::scan_in_archive_order(Gsn since, Gsn until, ExtentSet ranges, SliceVisitor visitor) {
  Status status;
  TaskScope visits;
  while (!ranges.is_empty() && status) {
    RankedBlocks blocks;
    uint64_t span_bytes = ranges.get_total_bytes();
    for (ExtentSet remote_extents; !ranges.is_empty() && !blocks.is_full();) {
      CO_ASSIGN_OR_RETURN(auto listing, co_await take_candidates(since, until, ranges, remote_extents));
      blocks.add_blocks(std::move(listing.extents), listing.ranks);
    }
    span_bytes -= ranges.get_total_bytes();
    while (blocks.get_total_bytes() != 0 && status) {
      const uint64_t slice_count = blocks.get_total_bytes() / kArchivedSliceBytes + 1;
      ComparisonSlice slice{
          {0, span_bytes / slice_count}, blocks.take_blocks(kArchivedSliceBytes), /*has_remote_data=*/true};
      span_bytes -= slice.span.length;
      Semaphore::Reservation slot = co_await slots_.visitors.acquire();
      visits.spawn(run_visitor(visitor(std::move(slice)), std::move(slot), status));
    }
  }
  co_await visits.wait_until_empty();
  co_return status;
}

Task<Status> VolumeComparer::scan(Gsn since, Gsn until, ExtentSet ranges, SliceVisitor visitor) {
  if (remote_.reads_archive())
    co_return co_await scan_in_archive_order(since, until, std::move(ranges), std::move(visitor));
  Status status;
  TaskScope visits;
  uint64_t minimum_listed_bytes = kVolumeComparerReadBytes;
  while (!ranges.is_empty() && status) {
    const Extent bounds = ranges.get_bounds();
    if (ranges.get_first().length < std::min(minimum_listed_bytes, bounds.length)) {
      Semaphore::Reservation slot = co_await slots_.visitors.acquire();
      visits.spawn(run_visitor(visitor(take_short_ranges(ranges, minimum_listed_bytes, slots_.maximum_slice_bytes)),
                               std::move(slot), status));
      continue;
    }
    uint64_t offset = bounds.offset;
    const uint64_t unlisted_bytes = ranges.get_total_bytes();
    ExtentSet remote_extents;
    CO_ASSIGN_OR_RETURN(auto listing, co_await take_candidates(since, until, ranges, remote_extents));
    // In a fragmented volume, the gaps fill each listing.
    if (unlisted_bytes - ranges.get_total_bytes() < 4 * slots_.maximum_slice_bytes)
      minimum_listed_bytes = slots_.maximum_slice_bytes;
    while (offset < listing.end_offset && status) {
      ComparisonSlice slice{.candidates = take_slice_extents(listing.extents, slots_.maximum_slice_bytes)};
      slice.span = {offset, (listing.extents.is_empty() ? listing.end_offset : slice.candidates.get_end()) - offset};
      slice.has_remote_data = remote_extents.overlaps(slice.span);
      offset = slice.span.get_end();
      Semaphore::Reservation slot = co_await slots_.visitors.acquire();
      visits.spawn(run_visitor(visitor(std::move(slice)), std::move(slot), status));
    }
  }
  co_await visits.wait_until_empty();
  co_return status;
}

Task<Status> VolumeComparer::add_local_data(RemoteVolume::ChangeListing& listing, uint64_t offset) {
  CO_ASSIGN_OR_RETURN(const std::vector<Extent> extents,
                      co_await member_.volume.get_file().list_data({offset, listing.end_offset - offset},
                                                                   kVolumeComparerMaximumListedExtentCount));
  for (const Extent extent : extents) listing.extents.add(expand_to_blocks(extent));
  if (extents.size() == kVolumeComparerMaximumListedExtentCount) {
    listing.end_offset = std::min(listing.end_offset, expand_to_blocks(extents.back()).get_end());
  }
  listing.extents.clip({offset, listing.end_offset - offset});
  co_return Status();
}

template <typename Job>
Task<std::invoke_result_t<Job>> VolumeComparer::run_read_job(Job job) {
  const MonotonicTime start_time = host_.runtime.get_monotonic_time();
  auto result = co_await run_job(member_.volume.get_file().get_jobs(), std::move(job));
  read_time_ += host_.runtime.get_monotonic_time() - start_time;
  co_return result;
}

template <typename T>
Task<T> VolumeComparer::pace_read(Task<T> read) {
  return slots_.is_paced ? host_.verification_pacer.run_read(std::move(read)) : std::move(read);
}

Task<Result<ExtentSet>> VolumeComparer::find_differences(Gsn at, const ComparisonSlice& slice) {
  if (slice.candidates.is_empty()) co_return ExtentSet();
  if (!slice.has_remote_data) {
    auto read =
        run_read_job([file = member_.volume.get_file().get_handle(), extents = slice.candidates.list_extents()] {
          return find_nonzero_blocks(*file, extents);
        });
    co_return co_await pace_read(std::move(read));
  }
  CO_ASSIGN_OR_RETURN(auto copies, co_await compare_hashes(at, slice.candidates.list_extents(), false));
  co_return std::move(copies.front().extents);
}

Task<Result<std::vector<CopyDifferences>>> VolumeComparer::find_differences_of_every_copy(
    Gsn at, const ComparisonSlice& slice) {
  return compare_hashes(at, slice.candidates.list_extents(), true);
}

Task<Result<std::vector<CopyDifferences>>> VolumeComparer::compare_hashes(Gsn at, std::vector<Extent> extents,
                                                                          bool from_every_copy) {
  CO_ASSIGN_OR_RETURN(auto reply, co_await remote_.hash_blocks(at, extents, from_every_copy, slots_.hash_window));
  auto read = run_read_job([file = member_.volume.get_file().get_handle(), extents = std::move(extents),
                            reply = std::move(reply)] { return find_mismatching_blocks(*file, extents, reply); });
  co_return co_await pace_read(std::move(read));
}

}  // namespace tidemark::splitter
