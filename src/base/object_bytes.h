// Access to the bytes of a struct whose memory representation is its wire or on-disk format.
#pragma once

#include <type_traits>

#include "base/buffer.h"

namespace tidemark {

// A type without padding.
template <typename T>
concept FixedLayout = std::has_unique_object_representations_v<T>;

template <FixedLayout T>
ByteSpan get_object_bytes(const T& object) {
  return {reinterpret_cast<const uint8_t*>(&object), sizeof(T)};
}

template <FixedLayout T>
MutableByteSpan get_mutable_object_bytes(T& object) {
  return {reinterpret_cast<uint8_t*>(&object), sizeof(T)};
}

}  // namespace tidemark
