#include "splitter/write_path/flush_predictor.h"

#include <gmock/gmock.h>

namespace tidemark::splitter {
namespace {

TEST(FlushPredictorTest, PredictsOnlyWhileTheIntervalIsConstant) {
  FlushPredictor predictor;
  const auto run_interval = [&](int write_count) {
    std::vector<bool> predictions(write_count);
    std::generate(predictions.begin(), predictions.end(), [&] { return predictor.record_write(); });
    predictor.record_flush();
    return predictions;
  };
  for (int count = 0; count < 4; ++count) EXPECT_THAT(run_interval(2), testing::Each(false));
  EXPECT_THAT(run_interval(2), testing::ElementsAre(false, true));
  EXPECT_THAT(run_interval(3), testing::ElementsAre(false, true, false));
  EXPECT_THAT(run_interval(3), testing::Each(false));
}

}  // namespace
}  // namespace tidemark::splitter
