// Reads the content of etcd at one revision, from a mirror or from a snapshot.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/store/control_mirror.h"

namespace tidemark {

// Its source must outlive it.
class RecordReader {
 public:
  explicit RecordReader(const ControlMirror& mirror) : mirror_(&mirror) {}
  explicit RecordReader(const StoreSnapshot& snapshot) : snapshot_(&snapshot) {}

  std::optional<StoreEntry> find_entry(const std::string& key) const;
  // Returns 0 if `key` is absent.
  int64_t get_key_revision(const std::string& key) const;
  std::vector<std::string> list_keys(const std::string& prefix) const;

  // Returns the default message if `key` is absent.
  template <typename Message>
  Message read_value(const std::string& key) const {
    Message value;
    const std::optional<StoreEntry> entry = find_entry(key);
    TIDEMARK_CHECK(!entry || value.ParseFromString(entry->value), "malformed value in etcd for key={}", key);
    return value;
  }

  template <typename Message>
  std::vector<Message> read_values(const std::string& prefix) const {
    std::vector<Message> values;
    for (const std::string& key : list_keys(prefix)) values.push_back(read_value<Message>(key));
    return values;
  }

 private:
  const ControlMirror* mirror_ = nullptr;
  const StoreSnapshot* snapshot_ = nullptr;
};

}  // namespace tidemark
