#include "trace.h"

#include <fstream>

#include "journal/index/extents.h"
#include "support.h"

namespace tidemark::bench {

void read_trace(const std::string& capture_directory, const std::function<void(const TraceWrite&)>& visit) {
  std::streamoff warmup_bytes = 0;
  std::ifstream trace(capture_directory + "/trace", std::ios::binary);
  if (!trace || !(std::ifstream(capture_directory + "/warmup_bytes") >> warmup_bytes)) {
    unwrap_result<void>(make_error(ErrorCode::kNotFound, "{} has no output of capture-postgres", capture_directory));
  }
  struct {
    VolumeId volume_id;
    uint32_t length;
    uint64_t offset;
  } header{};
  while (trace.read(reinterpret_cast<char*>(&header), sizeof(header))) {
    const bool is_warmup = trace.tellg() < warmup_bytes;
    // nbdkit turns a request for zeros into writes that are larger than a batch.
    for (const Extent part : journal::split_extent({0, header.length}, 16 * kMebibyte)) {
      const TraceWrite write{header.volume_id, header.offset + part.offset, Buffer::allocate(part.length), is_warmup};
      if (trace.read(reinterpret_cast<char*>(write.data.data()), static_cast<std::streamsize>(part.length)))
        visit(write);
    }
  }
}

}  // namespace tidemark::bench
