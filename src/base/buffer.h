// Reference-counted byte ranges.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/check.h"

namespace tidemark {

using ByteSpan = std::span<const uint8_t>;
using MutableByteSpan = std::span<uint8_t>;

inline ByteSpan to_bytes(std::string_view text) { return {reinterpret_cast<const uint8_t*>(text.data()), text.size()}; }
inline std::string_view to_text(ByteSpan bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

// A slice of a shared allocation. Copies share the bytes and may be passed to other threads; the bytes must not be
// modified once they are shared.
class Buffer {
 public:
  Buffer() = default;

  // The content is uninitialized.
  static Buffer allocate(size_t size) { return {std::make_shared_for_overwrite<uint8_t[]>(size), size}; }
  static Buffer allocate_zeros(size_t size) { return {std::make_shared<uint8_t[]>(size), size}; }
  static Buffer copy_from(ByteSpan bytes) {
    Buffer buffer = allocate(bytes.size());
    std::ranges::copy(bytes, buffer.data());
    return buffer;
  }

  uint8_t* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  MutableByteSpan get_span() const { return {data(), size_}; }

  Buffer get_slice(size_t offset, size_t length) const {
    TIDEMARK_CHECK(offset <= size_ && length <= size_ - offset, "offset={} length={} size={}", offset, length, size_);
    return {std::shared_ptr<uint8_t[]>(data_, data() + offset), length};
  }
  Buffer get_suffix(size_t offset) const { return get_slice(offset, size_ - offset); }

 private:
  Buffer(std::shared_ptr<uint8_t[]> data, size_t size) : data_(std::move(data)), size_(size) {}

  std::shared_ptr<uint8_t[]> data_;
  size_t size_ = 0;
};

// Buffers whose concatenation is one logical byte string.
using BufferChain = std::vector<Buffer>;

inline size_t get_total_size(const BufferChain& chain) {
  size_t size = 0;
  for (const Buffer& buffer : chain) size += buffer.size();
  return size;
}

inline Buffer concatenate_buffers(const BufferChain& chain) {
  if (chain.size() == 1) return chain.front();
  Buffer result = Buffer::allocate(get_total_size(chain));
  uint8_t* cursor = result.data();
  for (const Buffer& buffer : chain) cursor = std::copy_n(buffer.data(), buffer.size(), cursor);
  return result;
}

}  // namespace tidemark
