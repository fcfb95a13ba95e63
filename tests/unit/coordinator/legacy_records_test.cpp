#include "coordinator/legacy_records.h"

#include <gmock/gmock.h>

#include "history_fixture.h"

namespace tidemark::coordinator {
namespace {

using testing::ElementsAre;
using Intent = pb::FailoverIntent;

class LegacyRecordsTest : public HistoryFixture {
 protected:
  Pin& add_legacy_pin(std::string name, const HostSet& excluded_hosts = {}) {
    return *retention.add_pins() = make_pin({.name = std::move(name)}, make_point(1, 10), excluded_hosts);
  }

  void convert_records() {
    EXPECT_TRUE(has_legacy_records(state, retention));
    convert_legacy_records(spec, state, retention);
    EXPECT_FALSE(has_legacy_records(state, retention));
  }

  Intent convert_intent(Intent intent) {
    *state.mutable_failover() = std::move(intent);
    convert_records();
    return state.failover();
  }
};

TEST_F(LegacyRecordsTest, EveryPinNameGetsItsOwner) {
  const std::map<std::string, PinId> expected_ids{{"image/a-b", get_image_pin_id("a-b")},
                                                  {"bookmark/latest", get_bookmark_pin_id("latest")},
                                                  {"kept/1.10", {pb::PIN_OWNER_KEPT_POINT, "1.10"}},
                                                  {"overwrite/1.10", {pb::PIN_OWNER_OVERWRITE_CANDIDATE, "1.10"}},
                                                  {"failover", kFailoverPin},
                                                  {"undo", {pb::PIN_OWNER_FAILOVER, "undo"}},
                                                  {"failback_base", kFailbackBasePin},
                                                  {"restore", kRestorePin},
                                                  {"previous_restore", kPreviousRestorePin},
                                                  {"partial_rollback", {pb::PIN_OWNER_PARTIAL_ROLLBACK}},
                                                  {"unconfirmed_floor", {pb::PIN_OWNER_UNCONFIRMED_FLOOR}},
                                                  {"floor", kFloorPin},
                                                  {"newer/served", kServedPin},
                                                  {"newer/1.10", {pb::PIN_OWNER_NEWER_POINT, "1.10"}},
                                                  {"latest_without_hosts/1.11", {pb::PIN_OWNER_NEWER_POINT, "1.11"}},
                                                  {"latest", kLatestPin},
                                                  {"final/revision-3", {pb::PIN_OWNER_SESSION_END, "revision-3"}},
                                                  {"confirmed/1.10", {pb::PIN_OWNER_CONFIRMED_POINT, "1.10"}},
                                                  {"consistent", {pb::PIN_OWNER_CONSISTENT_IMAGE}},
                                                  {"production", {pb::PIN_OWNER_PRODUCTION_IMAGE}},
                                                  {"unknown", {.name = "unknown"}}};
  for (const auto& [name, id] : expected_ids) add_legacy_pin(name, {name});
  convert_records();
  std::map<std::string, PinId> actual_ids;
  for (const Pin& pin : retention.pins()) actual_ids[pin.excluded_hosts(0)] = get_pin_id(pin);
  EXPECT_EQ(actual_ids, expected_ids);
}

TEST_F(LegacyRecordsTest, TwoPinsOfANewerPointKeepEveryHostOfEither) {
  add_legacy_pin("newer/1.10", {"host1", "host2"});
  add_legacy_pin("latest_without_hosts/1.10", {"host2", "host3"});
  convert_records();
  ASSERT_EQ(retention.pins_size(), 1);
  EXPECT_THAT(retention.pins(0).excluded_hosts(), ElementsAre("host2"));
}

TEST_F(LegacyRecordsTest, UnresolvedFailoverContinuesInItsPhase) {
  Intent intent;
  EXPECT_EQ(convert_intent(intent).phase(), Intent::PHASE_FENCING);
  state.add_partly_restored_volume_ids(1);
  EXPECT_EQ(convert_intent(intent).phase(), Intent::PHASE_UNDOING_ROLLBACK);
  intent.set_legacy_is_draining(true);
  EXPECT_EQ(convert_intent(intent).phase(), Intent::PHASE_DRAINING);
}

TEST_F(LegacyRecordsTest, ResolvedFailoverKeepsItsPoint) {
  Intent intent;
  *intent.mutable_legacy_target() = to_proto(make_point(1, 10));
  *intent.mutable_first_point() = to_proto(make_point(get_generation_base(1), 1));
  add_legacy_pin("failover");
  EXPECT_EQ(convert_intent(intent).phase(), Intent::PHASE_BEGINNING);
  EXPECT_EQ(from_proto(state.failover().served_point()), make_point(1, 10));

  (*retention.mutable_pins(0)->mutable_cut()->mutable_overrides())[1] = to_proto(Gsn{1, 14});
  EXPECT_FALSE(convert_intent(intent).has_target_cut());
  EXPECT_EQ(from_proto(state.failover().served_point()), from_proto(intent.first_point()));
}

TEST_F(LegacyRecordsTest, FailoverInItsUndoGenerationResolvesItsTargetInTheNext) {
  Intent intent;
  intent.set_legacy_is_offering_undo_point(true);
  *intent.mutable_legacy_target() = to_proto(make_point(1, 5));
  *intent.mutable_first_point() = to_proto(make_point(get_generation_base(1), 1));
  intent = convert_intent(intent);
  EXPECT_EQ(intent.phase(), Intent::PHASE_STARTING);
  EXPECT_FALSE(intent.has_first_point());
  EXPECT_EQ(from_proto(intent.target_cut().point()), make_point(1, 5));
}

TEST_F(LegacyRecordsTest, FailbackBaseStandsForAnUnrecordedServedCut) {
  add_streams(2);
  spec.mutable_streams(1)->set_is_excluded(true);
  state.mutable_newer_points()->set_generation(1);
  add_legacy_pin("failback_base");
  convert_records();
  EXPECT_TRUE(state.newer_points().is_served_cut_estimated());
  const Pin* served = find_pin(retention, kServedPin);
  ASSERT_NE(served, nullptr);
  EXPECT_EQ(served->cut().overrides().size(), 1);
  EXPECT_EQ(from_proto(served->cut().overrides().at(1)), (Gsn{1, 10}));
}

}  // namespace
}  // namespace tidemark::coordinator
