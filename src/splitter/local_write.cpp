#include "splitter/local_write.h"

#include "base/checksum.h"

namespace tidemark::splitter {

Status apply_local_write(File& file, WriteLog& log, LocalWrite& write) {
  log.append_start(write.extent);
  if (write.is_zeros()) {
    RETURN_IF_ERROR(file.write_zeros(write.extent, write.may_deallocate));
    log.append_finish(write.extent, std::nullopt);
    return {};
  }
  RETURN_IF_ERROR(file.write(write.extent.offset, write.data.get_span()));
  write.data_checksum = compute_crc32c(write.data.get_span());
  log.append_finish(write.extent, write.data_checksum);
  return {};
}

}  // namespace tidemark::splitter
