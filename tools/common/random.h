#pragma once

#include <cstdint>

namespace tools {

// The exclusive or of both halves of the 128-bit product.
inline uint64_t multiply_and_fold(uint64_t left, uint64_t right) {
  const __uint128_t product = static_cast<__uint128_t>(left) * right;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

// A counter-based generator (the wyrand construction): one multiplication per 8 bytes. Not cryptographic.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }

  uint64_t operator()() {
    state_ += 0xa0761d6478bd642f;
    return multiply_and_fold(state_, state_ ^ 0xe7037ed1a0b428db);
  }

  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

 private:
  uint64_t state_;
};

inline uint64_t combine_hashes(uint64_t left, uint64_t right) { return Random(Random(left)() ^ right)(); }

}  // namespace tools
