#include "base/units.h"

#include <gmock/gmock.h>

namespace tidemark {
namespace {

using testing::HasSubstr;

TEST(UnitsTest, ParsesSizes) {
  EXPECT_EQ(parse_size("4096"), 4096U);
  EXPECT_EQ(parse_size("64MiB"), 64 * kMebibyte);
  EXPECT_EQ(parse_size("2GB"), 2'000'000'000U);
  EXPECT_EQ(parse_size(" 1.5 gib "), 1536 * kMebibyte);
  EXPECT_EQ(parse_size("8k"), 8192U);
  EXPECT_EQ(parse_size("0.1MB"), 100'000U);
  EXPECT_EQ(parse_size("512 bytes"), 512U);
}

TEST(UnitsTest, RejectsInvalidSizes) {
  for (const char* text : {"", "-1", "MiB", ".", "1.2.3", "1e3", "10 parsecs", "1 2", "1MiB 2", "9000000PiB", "nan",
                           "99999999999999999999999"}) {
    EXPECT_TRUE(has_error_code(parse_size(text), ErrorCode::kInvalidArgument)) << text;
  }
}

TEST(UnitsTest, ParsesRates) {
  EXPECT_EQ(parse_rate("2GB/s"), 2'000'000'000U);
  EXPECT_EQ(parse_rate("1 MiB / sec"), kMebibyte);
  EXPECT_EQ(parse_rate("1MB"), 1'000'000U);
  EXPECT_EQ(parse_rate("10Gbit/s"), 1'250'000'000U);
  EXPECT_EQ(parse_rate("8Mbps"), 1'000'000U);
  for (const char* text : {"", "/s", "1MB/h", "1MB/", "8MBps"}) EXPECT_FALSE(parse_rate(text)) << text;
}

TEST(UnitsTest, NeverReadsBitsAsBytes) {
  EXPECT_EQ(parse_rate("1Gb/s"), 125'000'000U);
  EXPECT_EQ(parse_rate("800 Mb"), 100'000'000U);
  for (const char* text : {"1gb/s", "100mb/s", "1Gib/s", "8MBPS"}) {
    EXPECT_THAT(parse_rate(text).error().message, HasSubstr("bits or bytes")) << text;
  }
}

TEST(UnitsTest, NeverReadsMonthsAsMinutes) {
  for (const char* text : {"6M", "6 M", "1.5M", "1M15d"}) {
    EXPECT_THAT(parse_duration(text).error().message, HasSubstr("months or minutes")) << text;
  }
  EXPECT_EQ(parse_duration("6 MIN"), 6min);
  EXPECT_EQ(parse_duration("1H30M"), 90min);
}

TEST(UnitsTest, ParsesTimesFromLogsAndQueries) {
  const WallTime expected = *parse_time("2027-01-08T01:49:00Z");
  EXPECT_EQ(parse_time("2027-01-08 02:49:56+01"), expected + 56s);
  EXPECT_EQ(parse_time("2027-01-08 01:49:56.123456+00"), expected + 56s + 123456us);
  EXPECT_EQ(parse_time("2027-01-08 01:49:56,123 GMT"), expected + 56s + 123ms);
  EXPECT_EQ(parse_time("2027-01-07 20:19:56 -0530"), expected + 56s);
  EXPECT_EQ(parse_time("2027-01-08 01:49 utc"), expected);
  EXPECT_EQ(parse_time("2027-01-08T01:49Z"), expected);
  for (const char* text : {"27-01-08 01:49Z", "2027-01-08 01:49 CST", "2027-01-08 01:49 GMT+1", "2027-01-08 01:49+1",
                           "2027-01-08 01:49+25", "2027-01-08 01:49.5Z", "2027-01-08 01:49:75Z",
                           "2027-01-08 01:49 PM UTC", "2027-01-08 01:49"}) {
    EXPECT_FALSE(parse_time(text)) << text;
  }
}

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(parse_duration("40ms"), 40ms);
  EXPECT_EQ(parse_duration("30 S"), 30s);
  EXPECT_EQ(parse_duration("1.5h"), 90min);
  EXPECT_EQ(parse_duration("1h30m"), 90min);
  EXPECT_EQ(parse_duration("2 days 1 hour"), 49h);
  EXPECT_EQ(parse_duration("0"), 0s);
  for (const char* text : {"", "30", "-5s", "1h30", "s", "5 fortnights", "9999999999d"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

TEST(UnitsTest, ParsesAndFormatsTimes) {
  const WallTime expected = to_wall_time(1'709'210'096'123'456);
  EXPECT_EQ(format_time(expected), "2024-02-29T12:34:56.123456Z");
  EXPECT_EQ(parse_time("2024-02-29T12:34:56.123456Z"), expected);
  EXPECT_EQ(parse_time("2024-02-29 14:04:56.123456789+01:30"), expected);
  EXPECT_EQ(parse_time("2024-02-29t07:34:56.1-05:00"), expected - 23456us);
  EXPECT_EQ(format_time(to_wall_time(-1)), "1969-12-31T23:59:59.999999Z");
}

TEST(UnitsTest, RejectsInvalidTimes) {
  EXPECT_THAT(parse_time("2024-02-29T12:34:56").error().message, HasSubstr("no time zone"));
  for (const char* text : {"", "2023-02-29T00:00:00Z", "2024-13-01T00:00:00Z", "2024-01-01T24:00:00Z", "2024-01-01"}) {
    EXPECT_FALSE(parse_time(text)) << text;
  }
}

TEST(UnitsTest, FormatsSizesAndDurations) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(1536), "1.5 KiB");
  EXPECT_EQ(format_size(UINT64_MAX), "16 EiB");
  EXPECT_EQ(format_duration(40ms), "40ms");
  EXPECT_EQ(format_duration(-1500ms), "-1.5s");
  EXPECT_EQ(format_duration(90min), "1h30m");
  EXPECT_EQ(format_duration(72h), "3d");
}

TEST(UnitsTest, ValidatesNames) {
  EXPECT_TRUE(validate_name("volume", "host0-vol_1.a"));
  EXPECT_TRUE(validate_name("volume", std::string(64, 'a')));
  for (const std::string& name :
       std::vector<std::string>{"", "../a", "a/b", "-a", "a b", "<b>", "a\n", "\xff", std::string(65, 'a')}) {
    EXPECT_FALSE(validate_name("volume", name)) << name;
  }
}

}  // namespace
}  // namespace tidemark
