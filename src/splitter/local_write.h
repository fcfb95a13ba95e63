// One write to a production volume's file.
#pragma once

#include "splitter/write_log.h"

namespace tidemark::splitter {

struct LocalWrite {
  bool is_zeros() const { return data.empty(); }

  Extent extent;
  Buffer data;
  bool may_deallocate = false;
  uint32_t data_checksum = 0;  // CRC32C of `data`, or 0 if it has not been computed.
};

// Blocks. Writes to `file`, appends the start and the finish to `log`, and sets `write.data_checksum`. No overlapping
// write may run concurrently.
Status apply_local_write(File& file, WriteLog& log, LocalWrite& write);

}  // namespace tidemark::splitter
