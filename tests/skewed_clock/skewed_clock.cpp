// Adds the seconds in the file that TIDEMARK_CLOCK_OFFSET_PATH names to every reading of the wall clock.
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <fstream>

using TimePoint = std::chrono::system_clock::time_point;

TimePoint read_real_clock() asm("__real_" NOW_SYMBOL);
TimePoint read_skewed_clock() asm("__wrap_" NOW_SYMBOL);

TimePoint read_skewed_clock() {
  static const char* const offset_path = std::getenv("TIDEMARK_CLOCK_OFFSET_PATH");
  int64_t offset_seconds = 0;
  if (offset_path != nullptr) std::ifstream(offset_path) >> offset_seconds;
  return read_real_clock() + std::chrono::seconds(offset_seconds);
}
