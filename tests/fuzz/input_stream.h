// A ByteStream that replays a fuzzer's input.
#pragma once

#include <string>

#include "io/network/byte_stream.h"

namespace tidemark {

// Returns at most `maximum_read_bytes` per read, and discards what is written.
class InputStream final : public ByteStream {
 public:
  InputStream(std::string input, size_t maximum_read_bytes)
      : input_(std::move(input)), maximum_read_bytes_(maximum_read_bytes) {}

  Task<Result<size_t>> read_some(MutableByteSpan destination) override {
    TIDEMARK_CHECK(!destination.empty(), "empty destination");
    if (position_ == input_.size()) co_return make_error(ErrorCode::kUnavailable, "end of input");
    const size_t byte_count = std::min({destination.size(), maximum_read_bytes_, input_.size() - position_});
    std::ranges::copy(to_bytes(input_).subspan(position_, byte_count), destination.begin());
    position_ += byte_count;
    co_return byte_count;
  }

  Task<Status> write_all(std::span<const ByteSpan> /*parts*/) override { co_return {}; }
  void shut_down() override { position_ = input_.size(); }

 private:
  std::string input_;
  size_t maximum_read_bytes_;
  size_t position_ = 0;
};

}  // namespace tidemark
