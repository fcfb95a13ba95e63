// A random generator whose results depend only on its seed, not on the standard library's distributions.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>

#include "base/time.h"

namespace tidemark {

class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : engine_(seed) {}

  uint64_t draw_bits() { return engine_(); }
  // `limit` must be positive.
  uint64_t draw_below(uint64_t limit) { return engine_() % limit; }
  // Both bounds are inclusive.
  uint64_t draw_between(uint64_t minimum, uint64_t maximum) { return minimum + draw_below(maximum - minimum + 1); }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_between(minimum.count(), maximum.count()));
  }
  bool draw_boolean(double probability = 0.5) {
    return probability > 0 && static_cast<double>(engine_() >> 11) * 0x1p-53 < probability;
  }

  // `container` must not be empty.
  template <typename Container>
  auto& draw_element(Container& container) {
    return *std::next(container.begin(), draw_below(container.size()));
  }
  template <typename T>
  T draw_choice(std::initializer_list<T> choices) {
    return draw_element(choices);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tidemark
