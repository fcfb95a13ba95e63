// Moves the live records of sparsely used files into new data files, with large sequential requests.
//
// A merge meets a file's records in key order, which is random order in a log segment. So it only assigns their new
// locations, and the data is copied afterwards, one new file at a time. The copy is not verified: a record keeps its
// checksum, so damage moves with it and stops nothing.
#pragma once

#include <deque>
#include <unordered_map>

#include "journal/layers/layer.h"
#include "journal/layers/move_sorter.h"

namespace tidemark::journal {

// Not thread-safe.
class FileEvacuator {
 public:
  explicit FileEvacuator(const Directory& directory) : directory_(directory), moves_(directory) {}

  // Consecutive sources share a destination.
  void add_source(const DataFile& source, FileKey destination_key);
  bool has_source(FileKey key) const { return sources_.contains(key); }
  // Changes `entry`, which is in a source, to its new location.
  Status relocate_entry(IndexEntry& entry);

  // After the last entry: returns the destination that write_next_file writes, or nullopt if none is left.
  std::optional<FileKey> find_next_destination();
  // Writes `destination` durably.
  Result<Evacuation> write_next_file(DataFile destination);

 private:
  struct Destination {
    DataFileDescriptor descriptor;
    std::vector<FileKey> source_keys;
  };

  struct Source {
    std::shared_ptr<const CachedFile> file;
    Destination* destination = nullptr;
    uint32_t index = 0;  // Counts the calls of add_source.
  };

  Directory directory_;
  MoveSorter moves_;
  std::unordered_map<FileKey, Source> sources_;
  std::deque<Destination> destinations_;
};

}  // namespace tidemark::journal
