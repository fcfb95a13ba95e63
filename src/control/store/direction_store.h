// One direction's namespace in a site's etcd.
#pragma once

#include "base/direction.h"
#include "control/store/control_store.h"

namespace tidemark {

// A transaction writes a key of the other direction at this site by giving it this prefix.
inline constexpr std::string_view kPairedKeyPrefix = "paired/";

// The reverse direction's keys have the prefix "reverse/", and the forward direction has all others. Both share the
// store's revisions, so wait_for_changes reports a change of the other direction as a revision without entries.
class DirectionStore final : public ControlStore {
 public:
  DirectionStore(ControlStore& store, Direction direction) : store_(store), direction_(direction) {}

  Task<Result<StoreSnapshot>> read_prefix(std::string prefix) override;
  Task<Result<int64_t>> commit(Transaction transaction) override;
  Task<Result<StoreSnapshot>> wait_for_changes(int64_t after_revision) override;

 private:
  Task<Result<StoreSnapshot>> select_own_entries(Task<Result<StoreSnapshot>> read) const;

  ControlStore& store_;
  Direction direction_;
};

}  // namespace tidemark
