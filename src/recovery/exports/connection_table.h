// The NBD connections that may write to a stream's exports, and which of their pending writes a copy has applied.
#pragma once

#include <map>
#include <vector>

#include "protocol/gsn.h"
#include "recovery/copy.pb.h"

namespace tidemark {

// Each copy has one in memory. A primary sends each change to its backups before or with the write that it describes.
// A connection that is absent is revoked, so losing entries is always safe. No I/O.
class ConnectionTable {
 public:
  struct Entry {
    pb::ExportConnection connection;
    uint64_t lowest_pending_request_id = 0;
    // By request identifier: the batch that holds the write.
    std::map<uint64_t, StreamPosition> applied_writes;
  };

  const std::map<uint64_t, Entry>& get_entries() const { return entries_; }
  void apply_change(const pb::ConnectionChange& change);
  // Returns the changes that make another table equal to this one.
  std::vector<pb::ConnectionChange> build_snapshot() const;
  // Makes the table agree with the copy, which becomes the primary of `view` with a log that ends at `tail_position`.
  // `restart_view` is the last view that began from a disk.
  void begin_view(uint64_t view, uint64_t restart_view, StreamPosition tail_position);

 private:
  std::map<uint64_t, Entry> entries_;  // By connection identifier, which increases in the order of registration.
  uint64_t view_ = 0;
};

}  // namespace tidemark
