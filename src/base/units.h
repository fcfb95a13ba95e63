// Parsing and formatting of sizes, rates, durations, times and names.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/time.h"

namespace tidemark {

inline constexpr uint64_t kKibibyte = 1024;
inline constexpr uint64_t kMebibyte = 1024 * kKibibyte;
inline constexpr uint64_t kGibibyte = 1024 * kMebibyte;

// Accepts decimal digits.
Result<uint64_t> parse_count(std::string_view text);
// Accepts "4096", "64MiB", "2GB" and "1.5 gib". Returns bytes.
Result<uint64_t> parse_size(std::string_view text);
// Accepts a size with an optional "/s", and bit rates such as "10Gbit/s". Returns bytes per second.
Result<uint64_t> parse_rate(std::string_view text);
// Accepts "40ms", "30 s", "1.5h", "1h30m" and "2 days".
Result<Duration> parse_duration(std::string_view text);
// Accepts RFC 3339. A time without a zone is an error.
Result<WallTime> parse_time(std::string_view text);

// The results are rounded, for people.
std::string format_size(uint64_t bytes);
std::string format_duration(Duration duration);
// Returns RFC 3339 in UTC, with microseconds.
std::string format_time(WallTime time);

// Accepts the name of a node, group, volume or bookmark: 1 to 64 ASCII letters, digits, '.', '_' and '-', starting with
// a letter or digit. `kind` names the object in the error message.
Status validate_name(std::string_view kind, std::string_view name);

}  // namespace tidemark
