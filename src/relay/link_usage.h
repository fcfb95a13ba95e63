// The bytes of each group's batches that a relay has forwarded and whose commit is outstanding. It does no I/O.
#pragma once

#include <cstdint>
#include <map>

namespace tidemark {

class LinkUsage {
 public:
  // A negative `bytes` ends a transfer.
  void add_bytes(uint64_t group_id, int64_t bytes);
  // Whether the group has far less in flight than the groups that own most of the bytes.
  bool is_light(uint64_t group_id) const;

 private:
  std::map<uint64_t, int64_t> group_bytes_;  // No value is 0.
};

}  // namespace tidemark
