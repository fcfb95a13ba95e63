// Random operations against the reference model, with crashes, power loss and I/O errors.
#include "journal_harness.h"

namespace tidemark {
namespace {

class JournalModelTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Every fourth seed has segments of several spans.
  JournalHarness harness{GetParam() * 1000, (GetParam() % 4 == 3 ? 700 : 40) * kKibibyte};
};

INSTANTIATE_TEST_SUITE_P(Seeds, JournalModelTest, testing::Range<uint64_t>(0, get_journal_seed_count()));

TEST_P(JournalModelTest, MatchesModelAcrossRestartsAndRebuilds) {
  ASSERT_OK(harness.open());
  for (int round = 0; round < 12; ++round) {
    ASSERT_OK(harness.run_random_operations(40));
    ASSERT_OK(harness.check_journal(*harness.journal));
    if (round % 3 == 1) ASSERT_OK(harness.open());
    if (round % 3 == 2) {
      const auto copy = harness.rebuild_copy("/rebuilt", round - 2);
      ASSERT_OK(copy);
      ASSERT_OK(harness.check_journal(**copy));
    }
  }
  ASSERT_OK(harness.scrub());
  EXPECT_EQ(harness.journal->get_repair_request(), std::nullopt);
}

TEST_P(JournalModelTest, RebuildsFromTheLayersOfAnOutdatedCopyAndLeavesThemIntact) {
  ASSERT_OK(harness.open());
  for (int round = 0; round < 3; ++round) {
    ASSERT_OK(harness.run_random_operations(80));
    harness.file_system.restore_snapshot("/base", harness.file_system.take_snapshot(JournalHarness::kDirectory));
    ASSERT_OK(harness.run_random_operations(80));
    const auto copy = harness.rebuild_copy("/rebuilt", round, "/base");
    ASSERT_OK(copy);
    ASSERT_OK(harness.check_journal(**copy));
    const auto base = StreamJournal::open(harness.file_system, "/base", harness.cache);
    ASSERT_OK(base);
    ASSERT_OK((*base)->scrub_next(UINT64_MAX));
  }
}

TEST_P(JournalModelTest, MatchesModelWhileSpaceIsShort) {
  ASSERT_OK(harness.open());
  for (int round = 0; round < 12; ++round) {
    harness.journal->set_available_bytes(harness.random.draw_below(300 * kKibibyte));
    ASSERT_OK(harness.run_random_operations(30));
    ASSERT_OK(harness.finish_maintenance());
    ASSERT_OK(harness.check_journal(*harness.journal));
    ASSERT_OK(harness.scrub());
  }
}

TEST_P(JournalModelTest, SurvivesRepeatedCrashesAndPowerLoss) {
  for (int round = 0; round < 40; ++round) {
    harness.file_system.halt_after(harness.random.draw_below(round % 4 == 0 ? 15 : 250));
    Status status = harness.open();
    while (status) status = harness.run_random_operation();
    ASSERT_EQ(status.error().code, ErrorCode::kIoError) << status.error().message;
    if (harness.random.draw_boolean(0.3)) {
      harness.file_system.restart();
    } else {
      harness.file_system.lose_power(harness.random.draw_choice({PowerLossMode::kTear, PowerLossMode::kDropAll}));
    }
    if (round % 4 == 3) continue;  // The next crash interrupts the recovery from this one.
    ASSERT_OK(harness.open());
    ASSERT_OK(harness.check_journal(*harness.journal));
    ASSERT_OK(harness.scrub());
  }
}

TEST_P(JournalModelTest, SurvivesIoErrorsAndFullDisk) {
  ASSERT_OK(harness.open());
  for (int round = 0; round < 20; ++round) {
    const uint64_t fault = harness.random.draw_below(4);
    harness.file_system.set_faults({.read_error_probability = fault == 0 ? 0.001 : 0,
                                    .write_error_probability = fault == 1 ? 0.01 : 0,
                                    .sync_error_probability = fault == 2 ? 0.02 : 0,
                                    .cache_miss_probability = 0.3});
    if (fault == 3) harness.file_system.set_capacity(harness.file_system.get_used_bytes() + 200 * kKibibyte);
    const Status status = harness.run_random_operations(60);
    ASSERT_TRUE(status || has_error_code(status, ErrorCode::kIoError) || has_error_code(status, ErrorCode::kNoSpace))
        << status.error().message;
    harness.file_system.set_faults({});
    harness.file_system.set_capacity(std::nullopt);
    ASSERT_OK(harness.open());
    harness.file_system.lose_power();
    ASSERT_OK(harness.open());
    ASSERT_OK(harness.check_journal(*harness.journal));
    ASSERT_OK(harness.scrub());
  }
}

// Appends, a revert, indexing, a merge, a truncation and two trims that pass pins.
Status run_scenario(JournalHarness& harness) {
  RETURN_IF_ERROR(harness.open());
  for (int round = 0; round < 2; ++round) {
    for (int step = 0; step < 4; ++step) {
      RETURN_IF_ERROR(harness.append_batches(3));
      RETURN_IF_ERROR(harness.finish_maintenance());
    }
    harness.pins.insert(harness.draw_readable_gsn());
    RETURN_IF_ERROR(harness.append_batches(2, harness.draw_readable_gsn()));
    const size_t batch_count = harness.model.get_batches().size();
    const Gsn highest_gsn = harness.model.get_highest_gsn();
    RETURN_IF_ERROR(harness.append_batches(5));
    RETURN_IF_ERROR(harness.finish_maintenance());
    RETURN_IF_ERROR(harness.truncate(batch_count));
    harness.trim_point = highest_gsn;
    RETURN_IF_ERROR(harness.finish_maintenance());
  }
  return {};
}

TEST(JournalCrashTest, SurvivesPowerLossAtEveryFileOperation) {
  for (uint64_t mutation_count = 0;; ++mutation_count) {
    SCOPED_TRACE(mutation_count);
    JournalHarness harness(5, 16 * kKibibyte);
    harness.file_system.halt_after(mutation_count);
    const Status status = run_scenario(harness);
    if (status) {
      EXPECT_GT(mutation_count, 300);
      break;
    }
    ASSERT_EQ(status.error().code, ErrorCode::kIoError) << status.error().message;
    harness.file_system.lose_power();
    ASSERT_OK(harness.open());
    ASSERT_OK(harness.check_journal(*harness.journal));
    ASSERT_OK(harness.finish_maintenance());
    ASSERT_OK(harness.check_journal(*harness.journal));
    ASSERT_OK(harness.scrub());
  }
}

}  // namespace
}  // namespace tidemark
