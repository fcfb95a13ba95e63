#include "control/store/direction_store.h"

namespace tidemark {
namespace {

constexpr std::string_view kReverseKeyPrefix = "reverse/";

std::string_view get_key_prefix(Direction direction) {
  return direction == Direction::kReverse ? kReverseKeyPrefix : "";
}

}  // namespace

Task<Result<StoreSnapshot>> DirectionStore::read_prefix(std::string prefix) {
  return select_own_entries(store_.read_prefix(prefix.insert(0, get_key_prefix(direction_))));
}

Task<Result<int64_t>> DirectionStore::commit(Transaction transaction) {
  for (Transaction::Condition& condition : transaction.conditions) condition.key.insert(0, get_key_prefix(direction_));
  for (Transaction::Write& write : transaction.writes) {
    if (write.key.starts_with(kPairedKeyPrefix)) {
      write.key.replace(0, kPairedKeyPrefix.size(), get_key_prefix(get_opposite(direction_)));
    } else {
      write.key.insert(0, get_key_prefix(direction_));
    }
  }
  return store_.commit(std::move(transaction));
}

Task<Result<StoreSnapshot>> DirectionStore::wait_for_changes(int64_t after_revision) {
  return select_own_entries(store_.wait_for_changes(after_revision));
}

Task<Result<StoreSnapshot>> DirectionStore::select_own_entries(Task<Result<StoreSnapshot>> read) const {
  CO_ASSIGN_OR_RETURN(StoreSnapshot snapshot, co_await std::move(read));
  std::erase_if(snapshot.entries, [this](const StoreEntry& entry) {
    return entry.key.starts_with(kReverseKeyPrefix) != (direction_ == Direction::kReverse);
  });
  for (StoreEntry& entry : snapshot.entries) entry.key.erase(0, get_key_prefix(direction_).size());
  co_return snapshot;
}

}  // namespace tidemark
