// The interface to a site's linearizable key-value store. Use it on the runtime's thread only.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"

namespace tidemark {

struct StoreEntry {
  std::string key;
  std::string value;
  int64_t revision = 0;     // Of the last modification.
  bool is_deleted = false;  // Only in the result of wait_for_changes.
};

struct StoreSnapshot {
  std::vector<StoreEntry> entries;
  int64_t revision = 0;
};

inline constexpr size_t kMaximumTransactionOperations = 128;

// Each list holds at most kMaximumTransactionOperations elements, and a key is written at most once.
struct Transaction {
  struct Condition {
    std::string key;
    int64_t revision = 0;  // 0 requires the key to be absent.
  };
  struct Write {
    std::string key;
    std::optional<std::string> value;  // nullopt deletes the key.
  };

  std::vector<Condition> conditions;
  std::vector<Write> writes;
};

// Every call ends within a few seconds, except wait_for_changes and a large read that makes progress. After
// kUnavailable or kTimeout, a transaction may have committed or may still commit.
class ControlStore {
 public:
  virtual ~ControlStore() = default;

  // Returns the entries whose keys start with `prefix`, in key order and at one revision.
  virtual Task<Result<StoreSnapshot>> read_prefix(std::string prefix) = 0;
  // Returns the store's revision after the transaction, or kConflict if a condition failed. One without writes is a
  // linearizable check of its conditions.
  virtual Task<Result<int64_t>> commit(Transaction transaction) = 0;
  // Returns the modifications of all keys after `after_revision`, in order, as whole transactions; the result's
  // revision is that of the last one. Waits for at least one. Fails when the connection is lost or the revision was
  // compacted. One call at a time.
  virtual Task<Result<StoreSnapshot>> wait_for_changes(int64_t after_revision) = 0;
};

}  // namespace tidemark
