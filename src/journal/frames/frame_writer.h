// Writes the frames of one commit to the active segment, in whole pages.
//
// A large commit uses direct I/O, since filling new pages of the page cache can be ten times slower than the disk. A
// small one stays cached for its readers. See journal/layers.md.
#pragma once

#include <vector>

#include "io/files/file_system.h"

namespace tidemark::journal {

// Not thread-safe.
class FrameWriter {
 public:
  // Call it whenever the next write does not continue the previous one.
  void reset_position() { has_position_ = false; }
  Status write_frames(File& file, uint64_t offset, const BufferChain& frame_bytes);

 private:
  bool has_position_ = false;
  std::vector<uint8_t> partial_page_;  // The bytes that precede the next frame in its page.
};

}  // namespace tidemark::journal
