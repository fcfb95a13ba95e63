// The etcd values of the largest group. The simulation's large_group runs a whole failover with fewer hosts.
#include <gtest/gtest.h>

#include <random>

#include "control/store/compressing_store.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/points/bookmarks.h"
#include "coordinator/workflows/hold_plan.h"
#include "history_fixture.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

// A transaction also has the specification and the state, and etcd accepts 1,536 KiB.
constexpr size_t kMaximumStoredBytes = size_t{768} << 10;

// Each host has a random name of the maximum length, and stops 10 s after the previous one.
class RecordSizeTest : public HistoryFixture {
 protected:
  RecordSizeTest() {
    for (size_t index = 0; index < kMaximumStreamCount; ++index) {
      pb::StreamSpec& stream = *spec.add_streams();
      stream.set_id(random_());
      while (stream.host().size() < 64) *stream.mutable_host() += fmt::format("{:016x}", random_());
    }
    apply_definitions();
    for (const pb::StreamSpec& stream : spec.streams()) {
      last_index_ += stream.id() == spec.streams(500).id() ? 1000 : 10;
      append_write(stream.id(), 1, last_index_);
      cover_range(stream.id(), 1, 1, last_index_);
    }
  }

  static size_t measure_stored_bytes(const google::protobuf::Message& message) {
    const size_t stored_bytes = encode_store_value(message.SerializeAsString()).size();
    RecordProperty("value_bytes", std::to_string(message.ByteSizeLong()));
    RecordProperty("stored_bytes", std::to_string(stored_bytes));
    return stored_bytes;
  }

  std::mt19937_64 random_{1};
  uint64_t last_index_ = 0;
};

TEST_F(RecordSizeTest, NewerPointsAreBoundedAndIncludeThoseThatAddMost) {
  HostSet stopped_hosts;
  for (int index = 0; index < 500; ++index) stopped_hosts.insert(spec.streams(index).host());
  trim_to(make_point(2, 1));
  EXPECT_EQ(retention.pins_size(), kMaximumNewerPointPinCount + 1);
  EXPECT_EQ(points.find_latest_point(stopped_hosts), make_point(1, 6000));
  EXPECT_EQ(points.list_latest_host_points().at(spec.streams().rbegin()->host()), make_point(1, last_index_));
  EXPECT_LT(measure_stored_bytes(retention), kMaximumStoredBytes);
}

TEST_F(RecordSizeTest, HoldsOfOneFailoverFitIntoItsTransaction) {
  std::vector<Hold> holds =
      plan_newest_holds(get_snapshot(), pb::HOLD_CAUSE_EXCLUSION, points.list_streams_at(kMaximumGsn));
  for (Hold& hold : plan_newer_holds(get_snapshot(), holds.at(0).cut)) holds.push_back(std::move(hold));
  size_t stored_bytes = 0;
  for (const Hold& hold : holds) stored_bytes += measure_stored_bytes(build_bookmark_record("name", hold.cut));
  EXPECT_EQ(holds.size(), 8);
  EXPECT_LT(stored_bytes, kMaximumStoredBytes);
}

TEST_F(RecordSizeTest, KeptPointsMayLackEveryHost) {
  for (uint64_t index = 1; index <= 400; ++index) {
    set_pin(retention,
            make_pin({pb::PIN_OWNER_KEPT_POINT, std::to_string(index)}, make_point(1, index), list_active_hosts(spec)));
    for (const pb::StreamSpec& stream : spec.streams())
      *(*retention.mutable_adoptions())[stream.id()].add_lost_gsns() = to_proto(Gsn{1, index});
  }
  EXPECT_LT(measure_stored_bytes(retention), kMaximumStoredBytes);
}

TEST_F(RecordSizeTest, PinsMayHave64DifferentFinalCuts) {
  for (uint64_t index = 1; index <= 64; ++index) {
    Pin pin = make_pin(get_bookmark_pin_id(std::to_string(index)), {});
    for (const pb::StreamSpec& stream : spec.streams()) {
      const Gsn gsn{get_generation_base(index) + 1, (index << 30) + (random_() % 10'000)};
      (*pin.mutable_cut()->mutable_overrides())[stream.id()] = to_proto(gsn);
    }
    set_pin(retention, std::move(pin));
  }
  EXPECT_LT(measure_stored_bytes(retention), kMaximumStoredBytes);
}

}  // namespace
}  // namespace tidemark::coordinator
