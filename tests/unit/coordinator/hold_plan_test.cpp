#include "coordinator/workflows/hold_plan.h"

#include "coordinator/coordinator.pb.h"
#include "history_fixture.h"

namespace tidemark::coordinator {
namespace {

class HoldPlanTest : public HistoryFixture {
 protected:
  void add_resync_holds(const std::string& host, int hold_count) {
    for (int index = 0; index < hold_count; ++index) bookmarks.emplace_back().add_protected_hosts(host);
  }

  std::optional<size_t> select_excess_hold(bool is_group_locked = false) const {
    std::vector<const pb::BookmarkRecord*> records;
    records.reserve(bookmarks.size());
    for (const pb::BookmarkRecord& bookmark : bookmarks) records.push_back(&bookmark);
    return select_excess_resync_hold(records, is_group_locked);
  }

  std::vector<pb::BookmarkRecord> bookmarks;
};

TEST_F(HoldPlanTest, HoldHasAStreamThatAFailoverHasExcludedFromItsHostsPoints) {
  add_streams(2);
  spec.mutable_streams(1)->set_host("host1");
  pb::CoordinatorState::Exclusion& exclusion = *state.add_exclusions();
  exclusion.set_generation(1);
  exclusion.add_stream_ids(2);
  apply_definitions();
  for (const StreamId stream_id : {1, 2}) cover_range(stream_id, 1, 1, 10);
  cover_range(1, get_generation_base(1) + 1, 1, 5);

  const std::vector<Hold> holds = plan_newest_holds(get_snapshot(), pb::HOLD_CAUSE_ACCEPT, {2});
  ASSERT_EQ(holds.size(), 1);
  EXPECT_EQ(holds[0].cut.find_stream_gsn(2), (Gsn{1, 10}));
}

TEST_F(HoldPlanTest, PowerLossOfManyHostsEndsNoHold) {
  for (int index = 0; index < 40; ++index) add_resync_holds(fmt::format("host{}", index), 2);
  EXPECT_EQ(select_excess_hold(), std::nullopt);
}

TEST_F(HoldPlanTest, RepeatedResyncsEndOnlyHoldsOfTheirOwnHost) {
  add_resync_holds("host1", 3);
  add_resync_holds("host2", 16);
  EXPECT_EQ(select_excess_hold(), std::nullopt);
  add_resync_holds("host2", 1);
  EXPECT_EQ(select_excess_hold(), 4);
  EXPECT_EQ(select_excess_hold(/*is_group_locked=*/true), std::nullopt);
  add_resync_holds("host2", 77);
  EXPECT_EQ(select_excess_hold(/*is_group_locked=*/true), 4);
}

}  // namespace
}  // namespace tidemark::coordinator
