#include "coordinator/commands/history_deletion.h"

#include <gtest/gtest.h>

namespace tidemark::coordinator {
namespace {

class HistoryDeletionTest : public testing::Test {
 protected:
  HistoryDeletionTest() {
    settings.set_retention_us(Duration(24h).count());
    settings.set_journal_size_bytes(1000);
  }

  void update_limits(Duration elapsed_time, Duration retention, uint64_t journal_bytes, bool deletes_history) {
    SettingsChange change{.previous = settings, .deletes_history = deletes_history, .elapsed_time = elapsed_time};
    settings.set_retention_us(retention.count());
    settings.set_journal_size_bytes(journal_bytes);
    change.current = settings;
    record_settings_change(state, change);
  }

  bool has_warning(Duration elapsed_time) const {
    return find_history_deletion_warning(state, settings, elapsed_time).has_value();
  }

  pb::GroupSettings settings;
  pb::CoordinatorState state;
};

TEST_F(HistoryDeletionTest, WarningLastsFromTheRaiseUntilTheEarlierWindowIsWhole) {
  update_limits(100h, 1h, 1000, true);
  update_limits(101h, 1h, 2000, false);
  EXPECT_FALSE(has_warning(101h));
  update_limits(110h, 168h, 2000, false);
  EXPECT_TRUE(has_warning(132h));
  EXPECT_FALSE(has_warning(133h));
  update_limits(140h, 200h, 3000, false);
  EXPECT_FALSE(has_warning(140h));
}

TEST_F(HistoryDeletionTest, LaterUpdatesDoNotHideTheWarning) {
  update_limits(100h, 1h, 1000, true);
  update_limits(101h, 24h, 1000, false);
  update_limits(102h, 23h, 1000, false);
  EXPECT_TRUE(has_warning(102h));
  update_limits(103h, 24h, 2000, false);
  EXPECT_TRUE(has_warning(123h));
  EXPECT_FALSE(has_warning(124h));
}

TEST_F(HistoryDeletionTest, LoweredRetentionCountsOnlyIfTheGroupOutlivedIt) {
  update_limits(1h, 3h, 1000, false);
  update_limits(2h, 24h, 1000, false);
  EXPECT_FALSE(has_warning(2h));
  update_limits(2h, 24h, 2000, false);
  EXPECT_FALSE(has_warning(2h));
  update_limits(2h, 3h, 2000, false);
  update_limits(4h, 24h, 2000, false);
  EXPECT_TRUE(has_warning(4h));
}

TEST_F(HistoryDeletionTest, RaisedJournalSizeEndsAShortfallAndWarnsOnlyAfterADeletion) {
  update_limits(99h, 24h, 1000, true);  // Only archived history.
  state.set_is_size_limited(true);
  update_limits(100h, 24h, 2000, false);
  EXPECT_FALSE(state.is_size_limited());
  EXPECT_FALSE(has_warning(100h));
  update_limits(101h, 24h, 100, true);
  update_limits(102h, 24h, 2000, false);
  EXPECT_TRUE(has_warning(125h));
  EXPECT_FALSE(has_warning(126h));
}

}  // namespace
}  // namespace tidemark::coordinator
