// An archived stream in a simulated bucket, beside its reference model.
#pragma once

#include <gtest/gtest.h>

#include "archive/image_reader.h"
#include "archive/key_store.h"
#include "archive/stream_writer.h"
#include "support/simulated_object_store.h"
#include "support/simulated_runtime.h"
#include "support/stream_model.h"
#include "support/system_runtime_fixture.h"

namespace tidemark::archive {

inline const std::string kStreamDirectory = "streams/test";
inline const std::set<VolumeId> kVolumeIds{1, 7};
// These give a few hundred writes deep trees and many objects.
inline constexpr SpanLimits kSmallLimits{
    .frame_bytes = 24 * kKibibyte, .object_bytes = 48 * kKibibyte, .leaf_entry_count = 4, .fanout = 3};

// Reads the model at `at`, which a test may advance.
class ModelSource final : public SnapshotSource {
 public:
  ModelSource(const StreamModel& model, Gsn gsn) : at(gsn), model_(model) {}

  Task<Result<journal::ExtentListing>> list_changed_extents(VolumeId volume_id, Gsn since, Extent range) override;
  Task<Result<Buffer>> read_extents(VolumeId volume_id, std::vector<Extent> extents) override;
  Gsn get_newest_read_gsn() const override { return at; }

  Gsn at;
  std::function<void()> before_call = [] {};
  Extent lost_extent;

 private:
  const StreamModel& model_;
};

struct ArchiveHarness {
  explicit ArchiveHarness(uint64_t seed = 1, SpanLimits span_limits = kSmallLimits);

  template <typename T>
  T run_task(Task<T> task) {
    return world.scheduler.run_until_complete(std::move(task));
  }
  template <typename T>
  T get_result(Task<Result<T>> task) {
    return get_value(run_task(std::move(task)));
  }

  // Has only `archive_key`, and an empty cache.
  Archive make_archive(const Key& archive_key);
  void open_writer();
  std::vector<Batch> generate_batches(size_t batch_count);
  // Appends a few batches `commit_count` times, with merges.
  void append_commits(size_t commit_count);
  void merge_logs();
  void add_snapshot(Gsn since, Gsn at);
  void delete_all_garbage();

  std::shared_ptr<const StreamView> read_view(const Archive& source) {
    return get_result(read_stream_view(source, kStreamDirectory));
  }
  // These two return the reader's error, and fail the test for wrong bytes.
  Status verify_image(const Archive& source, const std::shared_ptr<const StreamView>& view, Gsn at);
  Status verify_export(const Archive& source, const std::shared_ptr<const StreamView>& view, Gsn at);
  void expect_volumes(std::map<VolumeId, FileContent>& volumes, Gsn at);
  void expect_image(const Archive& source, Gsn at);

  SimulatedWorld world;
  SeededRandom& random = world.scheduler.get_random();
  MemoryFileSystem disk;
  SimulatedRuntime runtime{world, disk};
  SimulatedBucket bucket;
  StreamModel model;
  SpanLimits limits;
  Key key{1};
  std::optional<Archive> archive;
  std::unique_ptr<StreamWriter> writer;
};

}  // namespace tidemark::archive
