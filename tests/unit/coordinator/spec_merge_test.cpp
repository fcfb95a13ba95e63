#include "coordinator/spec_merge.h"

#include <gtest/gtest.h>

#include <functional>

#include "protocol/group_spec.h"
#include "protocol/spec_history.h"

namespace tidemark::coordinator {
namespace {

constexpr uint64_t kBackupWriter = 1;
constexpr uint64_t kRestoredWriter = 2;

using Edit = std::function<void(pb::GroupSpec&)>;

pb::GroupSpec commit_edit(const pb::GroupSpec& previous, uint64_t writer_id, const Edit& edit = [](auto&) {}) {
  pb::GroupSpec spec = previous;
  edit(spec);
  record_spec_change(spec, previous, writer_id);
  return spec;
}

Edit add_stream(StreamId stream_id, const std::string& volume_name) {
  return [=](pb::GroupSpec& spec) {
    pb::StreamSpec& stream = *spec.add_streams();
    stream.set_id(stream_id);
    pb::VolumeSpec& volume = *stream.add_volumes();
    volume.set_id(stream_id);
    volume.set_name(volume_name);
    volume.add_sizes()->set_bytes(512);
  };
}

Edit set_service(uint32_t generation, pb::ServingSite site) {
  return [=](pb::GroupSpec& spec) {
    spec.set_generation(generation);
    spec.set_serving_site(site);
  };
}

void remove_first_volume(pb::GroupSpec& spec) {
  *spec.mutable_streams(0)->mutable_volumes(0)->mutable_removed_after() = to_proto(Gsn{1, 5});
  *spec.mutable_streams(0)->mutable_retired_after() = to_proto(Gsn{1, 5});
}

class SpecMergeTest : public testing::Test {
 protected:
  const pb::GroupSpec backup_ = commit_edit({}, kBackupWriter, add_stream(1, "first"));
};

TEST_F(SpecMergeTest, HigherRevisionOfAnotherWriterIncludesNoLostChange) {
  const pb::GroupSpec lost = commit_edit(backup_, kBackupWriter);
  const pb::GroupSpec own = commit_edit(commit_edit(backup_, kRestoredWriter), kRestoredWriter);
  EXPECT_TRUE(includes_version(own, get_spec_version(backup_)));
  EXPECT_FALSE(includes_version(own, get_spec_version(lost)));
  const pb::GroupSpec merged = commit_edit(merge_specs(own, lost).spec, kRestoredWriter);
  EXPECT_TRUE(includes_version(merged, get_spec_version(lost)));
  EXPECT_TRUE(includes_version(merged, get_spec_version(own)));
  EXPECT_GT(merged.revision(), own.revision());
}

TEST_F(SpecMergeTest, LaterLostVersionReplacesAnEarlierOneButNoChangeSinceTheLoss) {
  const auto merge_and_commit = [](const pb::GroupSpec& own, const pb::GroupSpec& lost) {
    return commit_edit(own, kRestoredWriter, [&](pb::GroupSpec& spec) { spec = merge_specs(own, lost).spec; });
  };
  const pb::GroupSpec earlier =
      commit_edit(commit_edit(backup_, kBackupWriter), kBackupWriter, [](pb::GroupSpec& spec) {
        set_service(1, pb::SERVING_SITE_RECOVERY)(spec);
        spec.mutable_settings()->set_retention_us(1);
      });
  const pb::GroupSpec later = commit_edit(earlier, kBackupWriter, [](pb::GroupSpec& spec) {
    set_service(2, pb::SERVING_SITE_SOURCE)(spec);
    add_stream(2, "second")(spec);
    spec.mutable_settings()->set_retention_us(2);
  });
  const pb::GroupSpec own =
      commit_edit(backup_, kRestoredWriter, [](pb::GroupSpec& spec) { spec.mutable_settings()->set_lag_limit_us(3); });
  const pb::GroupSpec merged = merge_and_commit(merge_and_commit(own, earlier), later);
  EXPECT_EQ(merged.serving_site(), pb::SERVING_SITE_SOURCE);
  EXPECT_EQ(merged.generation(), 2);
  EXPECT_FALSE(merged.streams(1).is_excluded());
  EXPECT_EQ(merged.settings().retention_us(), 2);
  EXPECT_EQ(merged.settings().lag_limit_us(), 3);
}

TEST_F(SpecMergeTest, EveryAncestorIsIncludedAfterManyWriters) {
  std::vector<pb::GroupSpec> specs(1);
  specs.front().set_revision(7);  // From a version without writers.
  for (uint64_t writer_id = 1; writer_id < 200; ++writer_id) specs.push_back(commit_edit(specs.back(), writer_id));
  for (const pb::GroupSpec& spec : specs) EXPECT_TRUE(includes_version(specs.back(), get_spec_version(spec)));
}

TEST_F(SpecMergeTest, RemovalsOfBothApply) {
  const pb::GroupSpec base = commit_edit(backup_, kBackupWriter, add_stream(2, "second"));
  const pb::GroupSpec edited = commit_edit(base, kBackupWriter, remove_first_volume);
  EXPECT_FALSE(is_active(merge_specs(commit_edit(base, kRestoredWriter), edited).spec.streams(0)));
  const pb::GroupSpec own = commit_edit(base, kRestoredWriter, remove_first_volume);
  EXPECT_FALSE(is_active(merge_specs(own, commit_edit(base, kBackupWriter)).spec.streams(0)));
}

TEST_F(SpecMergeTest, StreamThatWasDroppedSinceTheLossDoesNotReturn) {
  pb::GroupSpec created;
  created.set_revision(1);
  add_stream(1, "first")(created);
  const pb::GroupSpec base = commit_edit(created, kBackupWriter, add_stream(2, "second"));
  const pb::GroupSpec own = commit_edit(base, kRestoredWriter, [](pb::GroupSpec& spec) { spec.clear_streams(); });
  const pb::GroupSpec merged = merge_specs(own, commit_edit(base, kBackupWriter, add_stream(3, "third"))).spec;
  ASSERT_EQ(merged.streams_size(), 1);
  EXPECT_EQ(merged.streams(0).id(), 3);
}

TEST_F(SpecMergeTest, RecoveredStreamReturnsAfterASecondRestore) {
  const pb::GroupSpec lost = commit_edit(backup_, kBackupWriter, add_stream(2, "second"));
  const pb::GroupSpec second_backup = commit_edit(backup_, kRestoredWriter);
  const pb::GroupSpec merged = commit_edit(second_backup, kRestoredWriter,
                                           [&](pb::GroupSpec& spec) { spec = merge_specs(second_backup, lost).spec; });
  EXPECT_EQ(merge_specs(second_backup, merged).spec.streams_size(), 2);
}

TEST_F(SpecMergeTest, StreamThatWasAddedSinceTheLossIsKept) {
  const pb::GroupSpec own = commit_edit(backup_, kRestoredWriter, add_stream(2, "second"));
  EXPECT_EQ(merge_specs(own, commit_edit(backup_, kBackupWriter)).spec.streams_size(), 2);
}

TEST_F(SpecMergeTest, FailoverSinceTheLossKeepsItsVolumes) {
  pb::GroupSpec lost = commit_edit(backup_, kBackupWriter, set_service(2, pb::SERVING_SITE_SOURCE));
  for (const Edit& edit : {Edit(remove_first_volume), add_stream(2, "first"), add_stream(3, "third")})
    lost = commit_edit(lost, kBackupWriter, edit);
  const SpecMerge merge =
      merge_specs(commit_edit(backup_, kRestoredWriter, set_service(1, pb::SERVING_SITE_RECOVERY)), lost);
  EXPECT_EQ(merge.origin, ServiceOrigin::kOwnInLostGeneration);
  ASSERT_EQ(merge.spec.streams_size(), 2);
  EXPECT_TRUE(is_active(merge.spec.streams(0)));
  EXPECT_TRUE(merge.spec.streams(1).is_joining() && merge.spec.streams(1).is_excluded());
}

TEST_F(SpecMergeTest, LostCutoverLeavesTheServedGenerationFenced) {
  const pb::GroupSpec served = commit_edit(backup_, kBackupWriter, set_service(1, pb::SERVING_SITE_RECOVERY));
  const SpecMerge merge = merge_specs(backup_, commit_edit(served, kBackupWriter, [](pb::GroupSpec& spec) {
                                        set_service(2, pb::SERVING_SITE_NONE)(spec);
                                        spec.mutable_restore()->set_kind(pb::Restore::KIND_FAILBACK);
                                      }));
  EXPECT_EQ(merge.spec.serving_site(), pb::SERVING_SITE_NONE);
  EXPECT_EQ(get_served_generation(merge.spec), 1);
  EXPECT_FALSE(merge.spec.has_restore());
}

TEST_F(SpecMergeTest, OnlyALostRollbackThatOverwritesRemains) {
  for (const auto phase : {pb::Restore::PHASE_PREPARE, pb::Restore::PHASE_OVERWRITE}) {
    const pb::GroupSpec lost = commit_edit(backup_, kBackupWriter, [&](pb::GroupSpec& spec) {
      spec.mutable_restore()->set_id(9);
      spec.mutable_restore()->set_phase(phase);
    });
    EXPECT_EQ(merge_specs(backup_, lost).spec.has_restore(), phase == pb::Restore::PHASE_OVERWRITE);
  }
}

}  // namespace
}  // namespace tidemark::coordinator
