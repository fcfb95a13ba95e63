#include "coordinator/pairing/follow_targets.h"

#include <gtest/gtest.h>

#include "coordinator/points/pins.h"
#include "history_fixture.h"

namespace tidemark::coordinator {
namespace {

using FollowOrderTest = HistoryFixture;

TEST_F(FollowOrderTest, TargetAfterAHandoverIsTheFirst) {
  add_stream(1).add_volumes()->add_sizes()->set_bytes(4096);
  const auto pin_stream = [&](const char* name, Gsn gsn) {
    Pin pin = make_pin({pb::PIN_OWNER_PAIRING, name}, {});
    (*pin.mutable_cut()->mutable_overrides())[1] = to_proto(gsn);
    set_pin(retention, std::move(pin));
  };
  const auto is_first_target = [&] { return build_follow_order(get_snapshot()).volumes(0).is_first_target(); };
  pin_stream("target", {1, 20});
  EXPECT_TRUE(is_first_target());
  pin_stream("applied", {1, 10});
  EXPECT_FALSE(is_first_target());
  (*state.mutable_pair()->mutable_handover_gsns())[1] = to_proto(Gsn{1, 10});
  EXPECT_TRUE(is_first_target());
}

}  // namespace
}  // namespace tidemark::coordinator
