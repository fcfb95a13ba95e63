#include "splitter/volume_state/content_digest.h"

#include <bit>

#include "base/checksum.h"
#include "base/units.h"
#include "splitter/resync/dirty_blocks.h"

namespace tidemark::splitter {
namespace {

constexpr uint64_t kJobBytes = kMebibyte;
// A rotating disk reads them within the digest's timeout.
constexpr uint64_t kSampleBlockCount = 512;

// Blocks. Returns the blocks of `ranges` that may hold data.
Result<ExtentSet> list_allocated_blocks(File& file, const ExtentSet& ranges, uint64_t maximum_bytes) {
  ExtentSet blocks;
  for (const Extent range : ranges.list_extents()) {
    ASSIGN_OR_RETURN(const std::vector<Extent> extents, list_file_data(file, range, SIZE_MAX));
    for (const Extent extent : extents) blocks.add(expand_to_blocks(extent));
    if (blocks.get_total_bytes() > maximum_bytes) {
      return make_error(ErrorCode::kLimitExceeded, "the blocks exceed maximum_read_bytes={}", maximum_bytes);
    }
  }
  if (!ranges.is_empty()) blocks.clip(ranges.get_bounds());
  return blocks;
}

// Blocks. The sum is independent of how the blocks are divided among jobs.
Result<uint64_t> sum_block_hashes(File& file, ExtentSet blocks, ReadCaching caching) {
  ASSIGN_OR_RETURN(const Buffer data, read_file_extents(file, blocks.list_extents(), caching));
  uint64_t sum = 0;
  for (uint64_t position = 0; !blocks.is_empty(); position += kBlockBytes) {
    const Extent block = blocks.take_prefix(kBlockBytes).get_first();
    const ByteSpan bytes = data.get_span().subspan(position, block.length);
    if (is_all_zeros(bytes)) continue;
    const auto words = std::bit_cast<std::array<uint64_t, 2>>(compute_content_hash(bytes));
    sum += words[0] + (words[1] * (block.offset / kBlockBytes));
  }
  return sum;
}

}  // namespace

Task<Result<uint64_t>> compute_content_digest(VolumeFile& file, ExtentSet blocks, uint64_t maximum_read_bytes,
                                              ReadCaching caching) {
  CO_ASSIGN_OR_RETURN(ExtentSet allocated,
                      co_await run_job(file.get_jobs(), [handle = file.get_handle(), blocks, maximum_read_bytes] {
                        return list_allocated_blocks(*handle, blocks, maximum_read_bytes);
                      }));
  uint64_t digest = 0;
  while (!allocated.is_empty()) {
    std::vector<Task<Result<uint64_t>>> jobs;
    while (!allocated.is_empty() && jobs.size() < DeviceJobQueue::kMaximumRunningCount) {
      jobs.push_back(run_job(file.get_jobs(), [handle = file.get_handle(), part = allocated.take_prefix(kJobBytes),
                                               caching] { return sum_block_hashes(*handle, part, caching); }));
    }
    for (const Result<uint64_t>& sum : co_await wait_for_all(std::move(jobs))) {
      CO_RETURN_IF_ERROR(sum);
      digest += *sum;
    }
  }
  co_return digest;
}

ExtentSet sample_blocks(const ExtentSet& blocks) {
  const uint64_t stride_bytes = round_up(blocks.get_total_bytes() / kSampleBlockCount + 1, kBlockBytes);
  ExtentSet sample;
  for (ExtentSet remaining = blocks; !remaining.is_empty();)
    sample.add(remaining.take_prefix(stride_bytes).take_prefix(kBlockBytes));
  return sample;
}

}  // namespace tidemark::splitter
