#include "control/monitoring/condition_tracker.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

// In `observations`, '1' means that the condition holds. Returns the kind of each observation's event, or '.'.
std::string list_event_kinds(std::string_view observations) {
  const std::vector<Condition> conditions = {{{"S", "the link is down"}, {"E", "the link is up"}}};
  ConditionTracker tracker;
  std::string kinds;
  for (const char observation : observations) {
    const auto events = tracker.add_observation(observation == '1' ? conditions : std::vector<Condition>());
    kinds += events.empty() ? "." : events.front().kind;
  }
  return kinds;
}

TEST(ConditionTrackerTest, RecordsEachStartAndEndOnce) { EXPECT_EQ(list_event_kinds("011110000111"), "...S...E...S"); }

TEST(ConditionTrackerTest, AnExpectedConditionNeitherStartsNorEnds) {
  Condition condition{{"S", "the lag is high"}, {"E", "the lag is low"}, true};
  ConditionTracker tracker;
  size_t event_count = 0;
  std::vector<size_t> event_counts;
  for (const bool is_expected : {true, false, true}) {
    condition.is_expected = is_expected;
    for (int count = 0; count < 5; ++count) event_count += tracker.add_observation({condition}).size();
    event_counts.push_back(event_count);
  }
  EXPECT_EQ(event_counts, (std::vector<size_t>{0, 1, 1}));
}

TEST(ConditionTrackerTest, IgnoresBriefChanges) { EXPECT_EQ(list_event_kinds("110111001001"), ".....S......"); }

}  // namespace
}  // namespace tidemark
