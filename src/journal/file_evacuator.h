// Moves the live records of sparsely used files into new data files, with large sequential requests.
//
// A merge meets a file's records in key order, which is random order in a log segment. So it only assigns their new
// locations, and the data is copied afterwards, one new file at a time. The copy is not verified: a record keeps its
// checksum, so damage moves with it and stops nothing.
#pragma once

#include <deque>
#include <map>

#include "journal/layer.h"

namespace tidemark::journal {

// Not thread-safe.
class FileEvacuator {
 public:
  // Consecutive sources share a destination.
  void add_source(const DataFile& source, FileKey destination_key);
  bool has_source(FileKey key) const { return sources_.contains(key); }
  // Changes `entry`, which is in a source, to its new location.
  void relocate_entry(IndexEntry& entry);

  // After the last entry: writes one destination durably, and returns its key and size, or nullopt if none is left.
  Result<std::optional<DataFileDescriptor>> write_next_file(const Directory& directory);

 private:
  struct Move {
    uint32_t source_offset = 0;
    uint32_t destination_offset = 0;
    uint32_t length = 0;
  };

  struct Destination {
    DataFileDescriptor descriptor;
    std::vector<FileKey> source_keys;
  };

  struct Source {
    std::shared_ptr<const CachedFile> file;
    Destination* destination = nullptr;
    std::vector<Move> moves;
  };

  static Status read_source(Source& source, MutableByteSpan destination);

  std::map<FileKey, Source> sources_;
  std::deque<Destination> destinations_;
};

}  // namespace tidemark::journal
