#include "coordinator/spec_selection.h"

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

class SpecSelectionTest : public testing::Test {
 protected:
  const pb::GroupSpec backup_ = commit_edit({}, kBackupWriter, add_stream(1, "first"));
};

TEST_F(SpecSelectionTest, HigherRevisionOfAnotherWriterIncludesNoLostChange) {
  const pb::GroupSpec lost = commit_edit(backup_, kBackupWriter);
  const pb::GroupSpec own = commit_edit(commit_edit(backup_, kRestoredWriter), kRestoredWriter);
  EXPECT_TRUE(includes_version(own, get_spec_version(backup_)));
  EXPECT_FALSE(includes_version(own, get_spec_version(lost)));
  const pb::GroupSpec selected = commit_edit(select_spec(own, lost).spec, kRestoredWriter);
  EXPECT_TRUE(includes_version(selected, get_spec_version(lost)));
  EXPECT_TRUE(includes_version(selected, get_spec_version(own)));
  EXPECT_GT(selected.revision(), own.revision());
}

TEST_F(SpecSelectionTest, LaterLostVersionReplacesAnEarlierOneWithAllItsSettings) {
  const auto select_and_commit = [](const pb::GroupSpec& own, const pb::GroupSpec& lost) {
    return commit_edit(own, kRestoredWriter, [&](pb::GroupSpec& spec) { spec = select_spec(own, lost).spec; });
  };
  const pb::GroupSpec earlier =
      commit_edit(commit_edit(backup_, kBackupWriter), kBackupWriter, set_service(1, pb::SERVING_SITE_RECOVERY));
  const pb::GroupSpec later = commit_edit(earlier, kBackupWriter, [](pb::GroupSpec& spec) {
    set_service(2, pb::SERVING_SITE_SOURCE)(spec);
    add_stream(2, "second")(spec);
    spec.mutable_settings()->set_retention_us(2);
  });
  const pb::GroupSpec own =
      commit_edit(backup_, kRestoredWriter, [](pb::GroupSpec& spec) { spec.mutable_settings()->set_lag_limit_us(3); });
  const pb::GroupSpec selected = select_and_commit(select_and_commit(own, earlier), later);
  EXPECT_EQ(selected.serving_site(), pb::SERVING_SITE_SOURCE);
  EXPECT_EQ(selected.generation(), 2);
  EXPECT_FALSE(selected.streams(1).is_excluded());
  EXPECT_EQ(selected.settings().SerializeAsString(), later.settings().SerializeAsString());
}

TEST_F(SpecSelectionTest, EveryAncestorIsIncludedAfterManyWriters) {
  std::vector<pb::GroupSpec> specs(1);
  specs.front().set_revision(7);  // From a version without writers.
  for (uint64_t writer_id = 1; writer_id < 200; ++writer_id) specs.push_back(commit_edit(specs.back(), writer_id));
  for (const pb::GroupSpec& spec : specs) EXPECT_TRUE(includes_version(specs.back(), get_spec_version(spec)));
}

TEST_F(SpecSelectionTest, ProductionDecidesWhichVolumesAreProtected) {
  const pb::GroupSpec base = commit_edit(backup_, kBackupWriter, add_stream(2, "second"));
  const pb::GroupSpec edited = commit_edit(base, kBackupWriter, remove_first_volume);
  EXPECT_FALSE(is_active(select_spec(commit_edit(base, kRestoredWriter), edited).spec.streams(0)));
  const pb::GroupSpec own = commit_edit(base, kRestoredWriter, remove_first_volume);
  EXPECT_TRUE(is_active(select_spec(own, commit_edit(base, kBackupWriter)).spec.streams(0)));
}

TEST_F(SpecSelectionTest, RestoredPointsKeepAVolumeThatHasExpiredSince) {
  const pb::GroupSpec base = commit_edit(backup_, kBackupWriter, add_stream(2, "second"));
  const pb::GroupSpec lost = commit_edit(base, kBackupWriter, [](pb::GroupSpec& spec) {
    spec.mutable_streams()->RemoveLast();
    *spec.mutable_history()->mutable_dropped_through() = to_proto(Gsn{1, 9});
  });
  const pb::GroupSpec selected = select_spec(base, lost).spec;
  const pb::StreamSpec* stream = find_stream(selected, 2);
  ASSERT_NE(stream, nullptr);
  EXPECT_TRUE(is_required_at(*stream, {1, 9}) && get_volume_size(stream->volumes(0), {1, 9}));
  EXPECT_FALSE(is_required_at(*stream, {1, 10}) || get_volume_size(stream->volumes(0), {1, 10}));
}

TEST_F(SpecSelectionTest, RecoveredStreamReturnsAfterASecondRestore) {
  const pb::GroupSpec lost = commit_edit(backup_, kBackupWriter, add_stream(2, "second"));
  const pb::GroupSpec second_backup = commit_edit(backup_, kRestoredWriter);
  const pb::GroupSpec selected = commit_edit(
      second_backup, kRestoredWriter, [&](pb::GroupSpec& spec) { spec = select_spec(second_backup, lost).spec; });
  EXPECT_EQ(select_spec(second_backup, selected).spec.streams_size(), 2);
}

TEST_F(SpecSelectionTest, FailoverSinceTheLossKeepsItsVolumes) {
  pb::GroupSpec lost = commit_edit(backup_, kBackupWriter, set_service(2, pb::SERVING_SITE_SOURCE));
  for (const Edit& edit : {Edit(remove_first_volume), add_stream(2, "first"), add_stream(3, "third")})
    lost = commit_edit(lost, kBackupWriter, edit);
  const SpecSelection selection =
      select_spec(commit_edit(backup_, kRestoredWriter, set_service(1, pb::SERVING_SITE_RECOVERY)), lost);
  EXPECT_EQ(selection.origin, ServiceOrigin::kOwnInLostGeneration);
  ASSERT_EQ(selection.spec.streams_size(), 2);
  EXPECT_TRUE(is_active(selection.spec.streams(0)));
  EXPECT_TRUE(selection.spec.streams(1).is_joining() && selection.spec.streams(1).is_excluded());
}

TEST_F(SpecSelectionTest, LostCutoverLeavesTheServedGenerationFenced) {
  const pb::GroupSpec served = commit_edit(backup_, kBackupWriter, set_service(1, pb::SERVING_SITE_RECOVERY));
  const SpecSelection selection = select_spec(backup_, commit_edit(served, kBackupWriter, [](pb::GroupSpec& spec) {
                                                set_service(2, pb::SERVING_SITE_NONE)(spec);
                                                spec.mutable_restore()->set_kind(pb::Restore::KIND_FAILBACK);
                                              }));
  EXPECT_EQ(selection.spec.serving_site(), pb::SERVING_SITE_NONE);
  EXPECT_EQ(get_served_generation(selection.spec), 1);
  EXPECT_FALSE(selection.spec.has_restore());
}

TEST_F(SpecSelectionTest, OnlyALostRollbackThatOverwritesRemains) {
  for (const auto phase : {pb::Restore::PHASE_PREPARE, pb::Restore::PHASE_OVERWRITE}) {
    const pb::GroupSpec lost = commit_edit(backup_, kBackupWriter, [&](pb::GroupSpec& spec) {
      spec.mutable_restore()->set_id(9);
      spec.mutable_restore()->set_phase(phase);
    });
    EXPECT_EQ(select_spec(backup_, lost).spec.has_restore(), phase == pb::Restore::PHASE_OVERWRITE);
  }
}

}  // namespace
}  // namespace tidemark::coordinator
