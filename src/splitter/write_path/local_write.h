// A write to a production volume.
#pragma once

#include "base/buffer.h"
#include "base/extent.h"

namespace tidemark::splitter {

struct LocalWrite {
  bool is_zeros() const { return data.empty(); }

  Extent extent;
  Buffer data;
  bool may_deallocate = false;
  uint32_t data_checksum = 0;   // CRC32C of `data`, or 0 if it has not been computed.
  bool precedes_flush = false;  // A prediction.
};

}  // namespace tidemark::splitter
