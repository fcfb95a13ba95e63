#include "recovery/storage/space_share.h"

#include <gtest/gtest.h>

#include "control/disk_reserve.h"

namespace tidemark {
namespace {

// Two copies, whose logs are at their shares.
class SpaceShareTest : public testing::Test {
 protected:
  static constexpr uint64_t kDiskBytes = 100'000;
  static constexpr uint64_t kLogBytes = 16'000;
  static constexpr uint64_t kReserveBytes = kLogBytes / 4;

  SpaceShareTest() { copy.set_log_size(kLogBytes, kLogBytes); }

  // `free_bytes` is above the reserve for pins.
  SpaceShare compute_share(int64_t free_bytes) const {
    SpaceNeeds total = copy;
    SpaceNeeds other = copy;
    other.trimmed_bytes = 0;
    total.add_copy(other);
    return compute_space_share({kDiskBytes, get_pin_reserve_bytes(kDiskBytes) + free_bytes}, total, copy);
  }

  SpaceNeeds copy{.stored_bytes = 2 * kLogBytes};
};

TEST_F(SpaceShareTest, GarbageAndBacklogShareTheReserve) {
  for (const int64_t free_bytes : {0, 1000, 8000, 20'000}) {
    const SpaceShare share = compute_share(free_bytes);
    EXPECT_EQ(2 * share.spare_bytes, free_bytes);
    EXPECT_EQ(share.missing_bytes, kReserveBytes - std::min(kReserveBytes, share.spare_bytes));
  }
  EXPECT_EQ(compute_share(-1000).spare_bytes, 0);
  EXPECT_EQ(compute_share(-1000).missing_bytes, kReserveBytes + 500);
}

TEST_F(SpaceShareTest, BacklogDoesNotLowerTheSpareSpace) {
  const uint64_t spare_bytes = compute_share(6000).spare_bytes;
  copy.set_log_size(kLogBytes + 3000, kLogBytes);
  EXPECT_EQ(compute_share(0).spare_bytes, spare_bytes);
}

TEST_F(SpaceShareTest, GrowthOfTheLogToItsShareIsNotSpare) {
  copy.set_log_size(kLogBytes - 2000, kLogBytes);
  EXPECT_EQ(compute_share(4000).spare_bytes, 0);
}

TEST_F(SpaceShareTest, CopyThatTrimsKeepsItsReserveBeforeAnIdleOne) {
  copy.trimmed_bytes = 1000;
  EXPECT_EQ(compute_share(kReserveBytes).spare_bytes, kReserveBytes);
  EXPECT_EQ(compute_share(0).spare_bytes, 0);
}

TEST_F(SpaceShareTest, ReserveIsNotSpareWhileATrimWaitsForSpace) {
  copy.awaited_trim_bytes = 1;
  EXPECT_EQ(compute_share(2 * kReserveBytes).spare_bytes, 0);
}

}  // namespace
}  // namespace tidemark
