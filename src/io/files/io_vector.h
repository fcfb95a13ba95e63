// The arguments of vectored writes.
#pragma once

#include <sys/uio.h>

#include <boost/container/small_vector.hpp>
#include <climits>
#include <span>

#include "base/buffer.h"

namespace tidemark {

// The unwritten remainder of a sequence of byte ranges.
class IoVector {
 public:
  explicit IoVector(std::span<const ByteSpan> parts) {
    vectors_.reserve(parts.size());
    for (const ByteSpan part : parts) {
      if (!part.empty()) vectors_.push_back({const_cast<uint8_t*>(part.data()), part.size()});
    }
  }

  bool is_empty() const { return first_index_ == vectors_.size(); }

  // Returns as many elements as one system call accepts.
  std::span<iovec> get_next_elements() {
    return {vectors_.data() + first_index_, std::min<size_t>(vectors_.size() - first_index_, IOV_MAX)};
  }

  void consume_bytes(size_t byte_count) {
    while (byte_count > 0) {
      iovec& vector = vectors_[first_index_];
      const size_t consumed_bytes = std::min(byte_count, vector.iov_len);
      vector.iov_base = static_cast<uint8_t*>(vector.iov_base) + consumed_bytes;
      vector.iov_len -= consumed_bytes;
      byte_count -= consumed_bytes;
      if (vector.iov_len == 0) ++first_index_;
    }
  }

 private:
  boost::container::small_vector<iovec, 4> vectors_;
  size_t first_index_ = 0;
};

}  // namespace tidemark
