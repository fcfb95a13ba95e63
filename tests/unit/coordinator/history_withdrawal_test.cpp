#include "coordinator/history_withdrawal.h"

#include <gmock/gmock.h>

#include "coordinator/pins.h"
#include "history_fixture.h"

namespace tidemark::coordinator {
namespace {

template <typename Message>
Versioned<Message> make_versioned(const Message& message) {
  return {"key", std::make_shared<const Message>(message)};
}

// Stream 1 covers 1.1-1.100. Stream 2 has been truncated to 1.1-1.10, and points 1.5 and 1.15 are pinned.
class LostPinTest : public HistoryFixture {
 protected:
  void SetUp() override {
    add_streams(2);
    cover_range(1, 1, 1, 100);
    cover_range(2, 1, 1, 10);
    set_pin(retention, make_pin(kBookmarkPinPrefix + "intact", make_point(1, 5)));
    set_pin(retention, make_pin(kBookmarkPinPrefix + "lost", make_point(1, 15)));
  }

  void add_image(const std::string& image_id, uint64_t index, const std::vector<StreamId>& stream_ids) {
    pb::ImageRecord image;
    image.set_id(image_id);
    *image.mutable_point() = to_proto(make_point(1, index));
    image.mutable_stream_ids()->Add(stream_ids.begin(), stream_ids.end());
    images_.push_back(make_versioned(image));
  }

  // Returns the ids of the revoked images.
  std::vector<std::string> commit_withdrawal() {
    GroupDraft draft{
        DraftValue(make_versioned(spec)), DraftValue(make_versioned(retention)), DraftValue(make_versioned(state)), {}};
    std::vector<std::string> image_ids = withdraw_lost_pins(draft, points, images_);
    EXPECT_EQ(draft.other_keys.writes.size(), image_ids.size());
    retention = *draft.retention;
    apply_definitions();
    return image_ids;
  }

  void set_trim_point(uint64_t index) {
    *retention.mutable_trim_point() = to_proto(Gsn{1, index});
    apply_definitions();
  }

  std::vector<Versioned<pb::ImageRecord>> images_;
};

TEST_F(LostPinTest, PinAboveTheSummaryIsNotOfferedBelowTheTrimPoint) {
  set_trim_point(20);
  EXPECT_EQ(format_ranges(), "1.5-1.5");
}

TEST_F(LostPinTest, PinInAGapStaysWithdrawnAfterTheGapIsTrimmed) {
  cover_range(2, 1, 30, 100);
  commit_withdrawal();
  set_trim_point(50);
  commit_withdrawal();
  EXPECT_EQ(format_ranges(), "1.5-1.5 1.50-1.100");
  EXPECT_TRUE(points.is_offered({1, 15}, {"host2"}));
}

TEST_F(LostPinTest, OnlyImagesThatIncludeTheTruncatedStreamAtALostPointAreRevoked) {
  add_image("intact", 10, {1, 2});
  add_image("lost", 11, {1, 2});
  add_image("without_host2", 11, {1});
  EXPECT_THAT(commit_withdrawal(), testing::ElementsAre("lost"));
}

TEST_F(LostPinTest, StreamWithoutASummaryWithdrawsNothing) {
  add_stream(3);
  add_image("intact", 10, {1, 2, 3});
  EXPECT_THAT(commit_withdrawal(), testing::IsEmpty());
  EXPECT_THAT(retention.pins(0).excluded_hosts(), testing::IsEmpty());
}

}  // namespace
}  // namespace tidemark::coordinator
