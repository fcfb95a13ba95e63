// Time types. Only a Runtime reads clocks.
#pragma once

#include <chrono>
#include <cstdint>

namespace tidemark {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

inline int64_t to_microseconds(WallTime time) { return time.time_since_epoch().count(); }
inline WallTime to_wall_time(int64_t time_us) { return WallTime(Duration(time_us)); }
inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace tidemark
