// The requests and the metadata of a long history.
#include "archive/snapshot_plan.h"
#include "archive_harness.h"
#include "base/object_bytes.h"
#include "protocol/stream_summary.h"

namespace tidemark::archive {
namespace {

constexpr uint64_t kBlockCount = 1'000'000;
constexpr uint64_t kRecordBytes = 8;
constexpr uint64_t kWritesPerCommit = 500;

class ArchiveScaleTest : public testing::Test, protected ArchiveHarness {
 protected:
  ArchiveScaleTest() : ArchiveHarness(1, {.frame_bytes = 2 * kKibibyte}) {
    get_result(writer->append_batches({make_epoch_batch(1, 1)}));
  }

  // Each write stores its index. The even ones go to offset 0.
  void append_commits_up_to(uint64_t commit_count) {
    for (; sequence < commit_count; merge_logs()) {
      BatchBuilder builder;
      for (uint64_t index = sequence * kWritesPerCommit + 1; index <= (sequence + 1) * kWritesPerCommit; ++index) {
        builder.add_write({{1, index}}, 1, index % 2 == 0 ? 0 : random.draw_between(1, kBlockCount) * 8192,
                          Buffer::copy_from(get_object_bytes(index)));
      }
      get_result(writer->append_batches({builder.build({.epoch = 1, .sequence = ++sequence, .term = 1})}));
    }
  }

  uint64_t sequence = 0;
};

TEST_F(ArchiveScaleTest, RequestsOfTheFirstReadGrowLogarithmically) {
  // With one commit less than a power of 8, every tier has the most logs.
  for (const uint64_t tier_count : {1, 2, 3, 4}) {
    bucket.faults = {};
    append_commits_up_to((uint64_t{1} << 3 * tier_count) - 1);
    bucket.faults = {.minimum_latency = 30ms, .maximum_latency = 30ms};
    bucket.request_count = bucket.read_bytes = 0;
    const Duration start_time = world.scheduler.get_time();
    const uint64_t index = sequence * kWritesPerCommit - 10;
    const Archive cold = get_result(load_keys(make_archive(key), Access::kRead));
    const ImageReader reader = get_value(ImageReader::open_image(cold, read_view(cold), {1, index + 1}));
    const Buffer data = get_result(reader.read_extents(1, {{0, kRecordBytes}}));
    EXPECT_TRUE(std::ranges::equal(data.get_span(), get_object_bytes(index)));
    EXPECT_LE(bucket.request_count, 15 * tier_count);
    fmt::print("commit_count={} request_count={} read_bytes={} simulated_ms={}\n", sequence, bucket.request_count,
               bucket.read_bytes, (world.scheduler.get_time() - start_time) / 1ms);
  }
  for (const auto& [id, version] : bucket.versions) {
    if (id.key.contains("/manifests/")) ASSERT_LT(version.content.size(), 8 * kKibibyte);
  }
}

// An image in which a thousand scattered blocks differ from any earlier one.
class ScatteredSource final : public SnapshotSource {
 public:
  explicit ScatteredSource(Gsn at) : at_(at) {}

  Task<Result<journal::ExtentListing>> list_changed_extents(VolumeId /*volume_id*/, Gsn since, Extent range) override {
    journal::ExtentListing listing{{}, range.get_end()};
    for (uint64_t block = 0; block < kBlockCount; block += since.is_zero() ? 25 : 1000)
      listing.extents.push_back({block * 8192, kRecordBytes});
    co_return listing;
  }
  Task<Result<Buffer>> read_extents(VolumeId /*volume_id*/, std::vector<Extent> extents) override {
    BufferChain parts;
    for (const Extent extent : extents) parts.push_back(Buffer::copy_from(get_object_bytes(extent.offset)));
    co_return concatenate_buffers(parts);
  }
  Gsn get_newest_read_gsn() const override { return at_; }

 private:
  Gsn at_;
};

// A stream of the full site has 13.5 million writes per hour and 7.5 TB, so its trees have at most 4 levels of nodes.
// The fanout gives these trees at least as many.
TEST_F(ArchiveScaleTest, RequestsOfTheFirstReadDoNotGrowWithTheDays) {
  limits = {.frame_bytes = 1, .leaf_entry_count = 4, .fanout = 5};
  open_writer();
  std::vector<uint64_t> request_counts;
  for (uint64_t hour = 1; hour <= 7 * 24; ++hour) {
    bucket.faults = {};
    append_commits_up_to(hour);
    const Gsn at = writer->get_view()->get_highest_gsn();
    ScatteredSource source(at);
    get_result(writer->add_snapshot(source, {1},
                                    hour % 24 == 1 ? Gsn() : choose_snapshot_parent(*writer->get_view(), at), at));
    if (hour % 24 != 0) continue;

    bucket.faults = {.minimum_latency = 30ms, .maximum_latency = 30ms};
    bucket.request_count = 0;
    const Duration start_time = world.scheduler.get_time();
    const Archive cold = get_result(load_keys(make_archive(key), Access::kRead));
    const ImageReader reader = get_value(ImageReader::open_image(cold, read_view(cold), get_previous_gsn(at)));
    constexpr uint64_t kBaseOffset = 500'025 * uint64_t{8192};
    const Buffer data = get_result(reader.read_extents(1, {{kBaseOffset, kRecordBytes}}));
    EXPECT_TRUE(std::ranges::equal(data.get_span(), get_object_bytes(kBaseOffset)));
    request_counts.push_back(bucket.request_count);
    fmt::print("day_count={} layer_count={} request_count={} simulated_ms={}\n", hour / 24, reader.get_layers().size(),
               bucket.request_count, (world.scheduler.get_time() - start_time) / 1ms);
  }
  EXPECT_LE(std::ranges::max(request_counts), request_counts.front() + 10);
}

}  // namespace
}  // namespace tidemark::archive
