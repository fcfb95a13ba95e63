// Unsigned arithmetic that does not wrap.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tidemark {

constexpr uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

}  // namespace tidemark
