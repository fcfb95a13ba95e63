#include "coordinator/points/hold_expiry.h"

#include <gmock/gmock.h>

#include "history_fixture.h"

namespace tidemark::coordinator {
namespace {

using testing::HasSubstr;

// A rollback has held point 1.5 at the elapsed time 0.
class HoldExpiryTest : public HistoryFixture {
 protected:
  HoldExpiryTest() {
    spec.mutable_settings()->set_retention_us(Duration(24h).count());
    record_->set_name("undo");
    record_->set_cause(pb::HOLD_CAUSE_ROLLBACK);
    record_->set_hold_end_us(kAutomaticHoldDuration.count());
    set_pin(retention, make_pin(get_bookmark_pin_id("undo"), make_point(1, 5)));
  }

  std::string describe_holds(Duration elapsed_time) const {
    return describe_expiring_holds(get_snapshot(), {Bookmark{.value = record_}}, elapsed_time);
  }

  std::shared_ptr<pb::BookmarkRecord> record_ = std::make_shared<pb::BookmarkRecord>();
};

TEST_F(HoldExpiryTest, WarnsDuringTheLastFourHours) {
  EXPECT_EQ(describe_holds(19h), "");
  EXPECT_THAT(describe_holds(21h + 30min), HasSubstr("bookmarks=undo end soon, the first within 3h"));
  EXPECT_EQ(describe_holds(24h), "");
}

TEST_F(HoldExpiryTest, IgnoresAPointThatTheRetentionKeeps) {
  spec.mutable_settings()->set_retention_us(Duration(72h).count());
  EXPECT_EQ(describe_holds(23h), "");
  trim_to(make_point(1, 6));
  EXPECT_NE(describe_holds(23h), "");
}

TEST_F(HoldExpiryTest, IgnoresIndefiniteHoldsAndThoseOfTheOperator) {
  record_->set_is_held_indefinitely(true);
  EXPECT_EQ(describe_holds(23h), "");
  record_->set_is_held_indefinitely(false);
  record_->set_cause(pb::HOLD_CAUSE_OPERATOR);
  EXPECT_EQ(describe_holds(23h), "");
}

}  // namespace
}  // namespace tidemark::coordinator
