#include "simulation/history.h"

#include <gtest/gtest.h>

namespace tidemark::simulation {
namespace {

// Two volumes of two cells each.
class HistoryTest : public testing::Test {
 protected:
  void write(const std::string& volume, CellRange cells, WriteId id, bool is_durable = false) {
    history.acknowledge_write(history.begin_write(volume, cells, id), is_durable);
  }
  void check_image(VolumeImage first, VolumeImage second, TickRange window = {}) const {
    history.check_image({{"a", first}, {"b", second}}, window, "image");
  }

  Scheduler scheduler{0};
  EventCounter counter{scheduler};
  const std::vector<VolumeLayout> layouts = {{.name = "a", .region_bytes = 512, .region_offsets = {0}},
                                             {.name = "b", .region_bytes = 512, .region_offsets = {0}}};
  History history{counter, layouts};
};

TEST_F(HistoryTest, RejectsAWriteWithoutItsDependencyOnAnotherVolume) {
  write("a", {0, 1}, 1);
  write("b", {0, 1}, 2);
  check_image({0, 0}, {0, 0});
  check_image({1, 0}, {0, 0});
  check_image({1, 0}, {2, 0});
  EXPECT_DEATH(check_image({0, 0}, {2, 0}), "not a consistent cut");
}

TEST_F(HistoryTest, AcceptsEitherOrderOfConcurrentWrites) {
  const auto first = history.begin_write("a", {0, 1}, 1);
  write("a", {0, 1}, 2);
  history.acknowledge_write(first, false);
  const Tick now = counter.take_tick();
  check_image({1, 0}, {0, 0}, {now, now});
  check_image({2, 0}, {0, 0}, {now, now});
  EXPECT_DEATH(check_image({0, 0}, {0, 0}, {now, now}), "not a consistent cut");
}

TEST_F(HistoryTest, DistinguishesTheWritesOfZeros) {
  write("a", {0, 1}, 1);
  write("b", {0, 1}, 2);
  write("b", {0, 1}, 3);
  write("a", {0, 1}, kZerosId);
  check_image({0, 0}, {3, 0});
  EXPECT_DEATH(check_image({0, 0}, {2, 0}), "not a consistent cut");
}

TEST_F(HistoryTest, RejectsAPartOfAnAcknowledgedWriteButNotOfAFailedOne) {
  history.fail_write(history.begin_write("b", {0, 2}, 1));
  write("a", {0, 2}, 2);
  check_image({2, 2}, {1, 0});
  EXPECT_DEATH(check_image({2, 0}, {0, 0}), "only a part of write=2");
}

TEST_F(HistoryTest, InheritsUnacknowledgedWritesButNoOverwrittenValues) {
  write("a", {0, 2}, 1);
  history.fail_write(history.begin_write("a", {0, 1}, 2));
  history.begin_write("a", {1, 1}, 3);
  History next(counter, layouts, {{"a", {2, 1}}});
  next.inherit_possible_values(history, "a");
  const Tick now = counter.take_tick();
  EXPECT_TRUE(next.is_consistent("a", {1, 1}, {}));
  EXPECT_FALSE(next.is_consistent("a", {0, 1}, {}));
  EXPECT_FALSE(next.is_consistent("a", {1, 1}, {now, now}));
  EXPECT_TRUE(next.is_consistent("a", {2, 3}, {now, now}));
  next.acknowledge_write(next.begin_write("a", {1, 1}, 4), false);
  EXPECT_FALSE(next.is_consistent("a", {2, 3}, {counter.take_tick(), kNever}));
}

TEST_F(HistoryTest, RejectsAnInheritedWriteAfterTheFirstAcknowledgement) {
  history.begin_write("a", {0, 1}, 1);
  History next(counter, layouts);
  next.inherit_possible_values(history, "a");
  const auto read_first_cell = [&](WriteId id) {
    next.record_read("a", 0, {id}, {counter.take_tick(), counter.take_tick()}, "production");
  };
  next.acknowledge_write(next.begin_write("a", {1, 1}, 2), false);
  read_first_cell(0);
  EXPECT_DEATH(read_first_cell(1), "after a later connection's");
}

TEST_F(HistoryTest, PowerLossMayDropOnlyUnflushedWrites) {
  write("a", {0, 1}, 1);
  history.record_flush("a", counter.take_tick());
  write("a", {0, 1}, 2);
  EXPECT_DEATH(history.record_crash("a", {0, 0}, true), "impossible data");
  EXPECT_DEATH(history.record_crash("a", {1, 0}, false), "impossible data");
  history.record_crash("a", {1, 0}, true);
  write("a", {1, 1}, 3);
  write("b", {0, 1}, 4);
  check_image({1, 3}, {4, 0});
  EXPECT_DEATH(check_image({2, 3}, {4, 0}), "not a consistent cut");
}

TEST_F(HistoryTest, RejectsAPartialRestore) {
  write("a", {0, 1}, 1);
  write("b", {0, 1}, 2);
  history.record_restore({{"a", {0, 0}}, {"b", {0, 0}}});
  write("a", {1, 1}, 3);
  check_image({0, 3}, {0, 0});
  EXPECT_DEATH(check_image({0, 3}, {2, 0}), "not a consistent cut");
}

TEST(VolumeLayoutTest, DecodesItsContentAndRejectsAChangedOrMisplacedByte) {
  const VolumeLayout layout{.name = "a", .region_bytes = 4096, .region_offsets = {0, 8192}};
  const Buffer content = layout.generate_content({17, 3}, 7);
  EXPECT_EQ(layout.decode_content({17, 3}, content.get_span(), "test"), VolumeImage({7, 7, 7}));
  EXPECT_DEATH(layout.decode_content({1, 3}, content.get_span(), "test"), "wrong bytes");
  content.get_span().back() ^= 1;
  EXPECT_DEATH(layout.decode_content({17, 3}, content.get_span(), "test"), "wrong bytes");
}

}  // namespace
}  // namespace tidemark::simulation
