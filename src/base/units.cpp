#include "base/units.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <cctype>
#include <charconv>
#include <ctime>
#include <optional>
#include <regex>
#include <span>

namespace tidemark {
namespace {

// Holds the product of a 64-bit number and a 64-bit multiplier.
using WideInteger = unsigned __int128;

constexpr size_t kMaximumTextLength = 64;
constexpr size_t kMaximumDigitCount = 20;
constexpr uint64_t kBitsPerByte = 8;

struct Unit {
  std::string_view names;  // Lower case, each followed by a space.
  uint64_t multiplier;
};

// A bare prefix is binary, as in dd and qemu-img.
constexpr std::array kSizeUnits = std::to_array<Unit>({
    {" b byte bytes ", 1},
    {"kb ", 1'000},
    {"mb ", 1'000'000},
    {"gb ", 1'000'000'000},
    {"tb ", 1'000'000'000'000},
    {"pb ", 1'000'000'000'000'000},
    {"k ki kib ", uint64_t{1} << 10},
    {"m mi mib ", uint64_t{1} << 20},
    {"g gi gib ", uint64_t{1} << 30},
    {"t ti tib ", uint64_t{1} << 40},
    {"p pi pib ", uint64_t{1} << 50},
});

constexpr std::array kBitUnits = std::to_array<Unit>({
    {"bit bits bps ", 1},
    {"kbit kbps ", 1'000},
    {"mbit mbps ", 1'000'000},
    {"gbit gbps ", 1'000'000'000},
    {"tbit tbps ", 1'000'000'000'000},
});

constexpr std::array kDurationUnits = std::to_array<Unit>({
    {"us µs usec microsecond microseconds ", 1},
    {"ms msec millisecond milliseconds ", Duration(1ms).count()},
    {"s sec secs second seconds ", Duration(1s).count()},
    {"m min mins minute minutes ", Duration(1min).count()},
    {"h hr hrs hour hours ", Duration(1h).count()},
    {"d day days ", Duration(24h).count()},
    {"w week weeks ", Duration(7 * 24h).count()},
});

bool is_digit(char character) { return character >= '0' && character <= '9'; }
bool is_space(char character) { return character == ' ' || character == '\t'; }

std::string_view trim_spaces(std::string_view text) {
  while (!text.empty() && is_space(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_space(text.back())) text.remove_suffix(1);
  return text;
}

// Removes the longest prefix of `text` whose characters satisfy `predicate`, and returns it.
template <typename Predicate>
std::string_view take_prefix(std::string_view& text, Predicate predicate) {
  const std::string_view prefix(text.begin(), std::ranges::find_if_not(text, predicate));
  text.remove_prefix(prefix.size());
  return prefix;
}

std::optional<uint64_t> find_multiplier(std::span<const Unit> units, std::string_view name) {
  const std::string pattern = fmt::format(" {} ", boost::to_lower_copy(std::string(name)));
  for (const Unit& unit : units) {
    if (fmt::format(" {}", unit.names).contains(pattern)) return unit.multiplier;
  }
  return std::nullopt;
}

// Removes a decimal number and its unit from the front of `text`, and returns their product, rounded down.
std::optional<uint64_t> take_quantity(std::string_view& text, std::span<const Unit> units) {
  std::string digits(take_prefix(text, is_digit));
  std::string_view fraction;
  if (text.starts_with('.')) {
    text.remove_prefix(1);
    fraction = take_prefix(text, is_digit);
  }
  digits += fraction;
  take_prefix(text, is_space);
  const std::optional<uint64_t> multiplier = find_multiplier(
      units, take_prefix(text, [](char character) { return !is_digit(character) && !is_space(character); }));
  take_prefix(text, is_space);
  if (digits.empty() || digits.size() > kMaximumDigitCount || !multiplier) return std::nullopt;

  WideInteger value = 0;
  for (const char digit : digits) value = value * 10 + (digit - '0');
  value *= *multiplier;
  for (size_t index = 0; index < fraction.size(); ++index) value /= 10;
  if (value > INT64_MAX) return std::nullopt;
  return static_cast<uint64_t>(value);
}

std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  text = trim_spaces(text);
  const std::optional<uint64_t> value = take_quantity(text, units);
  return text.empty() ? value : std::nullopt;
}

// Formats `value` with at most one decimal.
std::string format_decimal(double value) {
  std::string text = fmt::format("{:.1f}", value);
  if (text.ends_with(".0")) text.resize(text.size() - 2);
  return text;
}

std::string format_two_units(Duration duration, Duration major_unit, char major_name, Duration minor_unit,
                             char minor_name) {
  std::string text = fmt::format("{}{}", duration / major_unit, major_name);
  if (const auto minor_count = duration % major_unit / minor_unit; minor_count > 0) {
    text += fmt::format("{}{}", minor_count, minor_name);
  }
  return text;
}

// Removes the text that matches `format`, as for strptime, from the front of `text`. Returns whether it matched.
bool take_time_fields(std::string_view& text, const char* format, std::tm& fields) {
  const std::string terminated_text(text);
  const char* end = strptime(terminated_text.c_str(), format, &fields);
  if (end != nullptr) text.remove_prefix(end - terminated_text.c_str());
  return end != nullptr;
}

// Removes the fraction of a second, if there is one, from the front of `text`.
Duration take_second_fraction(std::string_view& text) {
  if (text.size() < 2 || (text[0] != '.' && text[0] != ',') || !is_digit(text[1])) return 0us;
  text.remove_prefix(1);
  return Duration(std::stoi(fmt::format("{:0<6.6}", take_prefix(text, is_digit))));
}

}  // namespace

Result<uint64_t> parse_count(std::string_view text) {
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error != std::errc() || end != text.end()) {
    return make_error(ErrorCode::kInvalidArgument, "{:?} is not a whole number of at least 0", text);
  }
  return count;
}

Result<uint64_t> parse_size(std::string_view text) {
  if (const std::optional<uint64_t> bytes = parse_quantity(text, kSizeUnits)) return *bytes;
  return make_error(ErrorCode::kInvalidArgument, "invalid size \"{}\"; expected a form such as 4096, 64MiB or 2GB",
                    text);
}

Result<uint64_t> parse_rate(std::string_view text) {
  const size_t separator = std::min(text.find('/'), text.size());
  std::string amount(trim_spaces(text.substr(0, separator)));
  if (amount.size() <= kMaximumTextLength &&
      (separator == text.size() ||
       find_multiplier(kDurationUnits, trim_spaces(text.substr(separator + 1))) == Duration(1s).count())) {
    static const std::regex bit_symbol("[KMGT]b$");
    static const std::regex ambiguous_unit("([kmgt]b|[KMGT]ib|B[Pp][Ss])$");
    if (std::regex_search(amount, ambiguous_unit)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "rate \"{}\" could mean bits or bytes; use a form such as 2GB/s or 10Gbit/s", text);
    }
    if (std::regex_search(amount, bit_symbol)) amount += "it";
    if (const std::optional<uint64_t> bytes = parse_quantity(amount, kSizeUnits)) return *bytes;
    if (const std::optional<uint64_t> bits = parse_quantity(amount, kBitUnits)) return *bits / kBitsPerByte;
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid rate \"{}\"; expected a form such as 2GB/s or 10Gbit/s",
                    text);
}

Result<Duration> parse_duration(std::string_view text) {
  std::string_view rest = trim_spaces(text);
  if (rest == "0") return 0us;
  // After a larger unit, as in 1H30M, M can only mean minutes.
  static const std::regex month_or_minute("^[0-9. ]+M([^A-Za-z]|$)");
  if (std::regex_search(std::string(rest.substr(0, kMaximumTextLength)), month_or_minute)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "duration \"{}\" could mean months or minutes; use a form such as 180d or 6min", text);
  }
  uint64_t total_us = 0;
  while (const std::optional<uint64_t> part_us = take_quantity(rest, kDurationUnits)) {
    total_us += *part_us;
    // Leaves room to add a duration to any time.
    if (total_us > INT64_MAX / 4) break;
    if (rest.empty()) return Duration(total_us);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid duration \"{}\"; expected a number with a unit, such as 40ms, 30s or 24h", text);
}

Result<WallTime> parse_time(std::string_view text) {
  const std::string upper_case_text = boost::to_upper_copy(std::string(trim_spaces(text)));
  std::string_view rest = upper_case_text;
  std::tm fields{};
  // strptime would also accept a year of two digits.
  if (rest.find('-') != 4 || !(take_time_fields(rest, "%FT%R", fields) || take_time_fields(rest, "%F %R", fields))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid time \"{}\"; expected a form such as 2025-01-31T14:05:00Z or 2025-01-31 15:05+01", text);
  }
  const Duration fraction = take_time_fields(rest, ":%S", fields) ? take_second_fraction(rest) : 0us;
  rest = trim_spaces(rest);
  if (rest.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "time \"{}\" has no time zone; append Z for UTC or an offset such as +01:00", text);
  }
  // Other abbreviations are ambiguous: CST and IST each name three zones.
  const bool is_zone_valid = rest == "UTC" || rest == "GMT" || (take_time_fields(rest, "%z", fields) && rest.empty());
  const Duration zone_offset = 1s * fields.tm_gmtoff;
  if (!is_zone_valid || std::chrono::abs(zone_offset) >= 24h) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid time \"{}\"; it must end with Z, UTC, GMT or an offset such as +01 or -05:30", text);
  }
  const auto date = std::chrono::year(fields.tm_year + 1900) / (fields.tm_mon + 1) / fields.tm_mday;
  if (!date.ok()) return make_error(ErrorCode::kInvalidArgument, "time \"{}\" has a date that does not exist", text);
  return WallTime(std::chrono::sys_days(date)) + 1h * fields.tm_hour + 1min * fields.tm_min + 1s * fields.tm_sec +
         fraction - zone_offset;
}

std::string format_size(uint64_t bytes) {
  constexpr std::array kNames = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  auto value = static_cast<double>(bytes);
  size_t index = 0;
  for (; value >= kKibibyte; ++index) value /= kKibibyte;
  return fmt::format("{} {}", format_decimal(value), kNames[index]);
}

std::string format_duration(Duration duration) {
  if (duration < 0us) return "-" + format_duration(-std::max(duration, -Duration::max()));
  if (duration == 0us) return "0s";
  if (duration < 1ms) return fmt::format("{}us", duration.count());
  if (duration < 1s) return format_decimal(to_seconds(duration * 1000)) + "ms";
  if (duration < 1min) return format_decimal(to_seconds(duration)) + "s";
  if (duration < 1h) return format_two_units(duration, 1min, 'm', 1s, 's');
  if (duration < 48h) return format_two_units(duration, 1h, 'h', 1min, 'm');
  return format_two_units(duration, 24h, 'd', 1h, 'h');
}

std::string format_time(WallTime time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time.time_since_epoch());
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:06}Z", fmt::gmtime(static_cast<std::time_t>(seconds.count())),
                     (time.time_since_epoch() - seconds).count());
}

Status validate_name(std::string_view kind, std::string_view name) {
  static const std::regex pattern("[A-Za-z0-9][A-Za-z0-9._-]*");
  if (name.size() <= kMaximumTextLength && std::regex_match(name.begin(), name.end(), pattern)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid {} name {:?}; use 1 to 64 ASCII letters, digits, '.', '_' and '-', starting with a letter "
                    "or digit",
                    kind, name.substr(0, 2 * kMaximumTextLength));
}

}  // namespace tidemark
