#include "archive/key_store.h"

#include "archive/commit_log.h"
#include "archive/directory_passes.h"
#include "archive/key_usage.h"
#include "archive/object_format.h"

namespace tidemark::archive {
namespace {

struct StoredKeys {
  uint64_t sequence_number = 0;
  std::vector<Key> keys;
};

Archive replace_keys(Archive archive, std::vector<Key> keys) {
  archive.keyring = std::make_shared<Keyring>(std::move(keys));
  return archive;
}

std::unexpected<Error> make_wrong_key_error(const Archive& archive) {
  return make_error(ErrorCode::kUnknownKey, "key_id={:016x} is not this archive's key",
                    archive.keyring->get_newest_key_id());
}

Task<Result<StoredKeys>> read_keys(Archive archive, Access access) {
  CO_ASSIGN_OR_RETURN(const Commit commit, co_await read_newest_commit(archive, kKeyDirectory));
  const uint64_t key_id = archive.keyring->get_newest_key_id();
  const bool has_other_key = commit.skipping_error && commit.skipping_error->code == ErrorCode::kUnknownKey;
  if (commit.sequence_number == 0) {
    if (has_other_key) co_return make_wrong_key_error(archive);
    co_return std::unexpected(commit.skipping_error.value_or(Error{ErrorCode::kNotFound, "the URL has no archive"}));
  }
  if (has_other_key && access == Access::kWrite) {
    co_return make_error(
        ErrorCode::kUnknownKey,
        "key_id={:016x} has been rotated; copy archive_key_file from an appliance that has the new key", key_id);
  }
  CO_ASSIGN_OR_RETURN(const auto message, parse_message<pb::ArchiveKeyring>(commit.content));
  const auto has_key_size = [](const std::string& key) { return key.size() == sizeof(Key); };
  if (message.keys().empty() || !std::ranges::all_of(message.keys(), has_key_size)) {
    co_return make_error(ErrorCode::kCorruption, "the archive's list of keys is invalid");
  }
  StoredKeys stored{commit.sequence_number};
  for (const std::string& key : message.keys()) std::ranges::copy(key, stored.keys.emplace_back().begin());
  co_return stored;
}

// Losing a race is no error, since the caller reads the outcome.
Task<Status> write_keys(Archive archive, uint64_t previous_sequence_number) {
  pb::ArchiveKeyring message;
  for (const Key& key : archive.keyring->get_keys()) message.add_keys(key.data(), key.size());
  // Every object depends on the keys, so they are stored twice.
  Result<uint64_t> sequence_number = previous_sequence_number;
  for (int copy_index = 0; copy_index < 2 && sequence_number; ++copy_index) {
    sequence_number = co_await append_commit(archive, kKeyDirectory, *sequence_number, message.SerializeAsString(), {});
  }
  if (sequence_number || sequence_number.error().code == ErrorCode::kStaleEpoch) co_return Status();
  co_return std::unexpected(sequence_number.error());
}

// Stores `stored` with the keys of `archive` that any commit uses. Returns false if there is none. The other keys must
// stay out: one may have replaced this archive's leaked key in another archive.
Task<Result<bool>> store_used_keys(Archive archive, StoredKeys stored) {
  CO_ASSIGN_OR_RETURN(const KeyUsage usage, co_await read_archive_key_usage(archive, /*includes_streams=*/true));
  std::vector<Key> keys = stored.keys;
  const auto is_stored = [&](uint64_t key_id) { return !keys.empty() && Keyring(keys).find_key(key_id) != nullptr; };
  if (usage.missing_key_id && !is_stored(*usage.missing_key_id)) {
    co_return make_error(ErrorCode::kUnknownKey,
                         "the archive has lost its list of keys, and uses key_id={:016x}, which archive_key_file "
                         "lacks; copy a file that has it",
                         *usage.missing_key_id);
  }
  if (usage.key_ids.empty()) co_return false;
  // The stored newest key stays the newest unless a used key follows it in the file.
  bool is_newer = stored.keys.empty();
  for (const Key& key : archive.keyring->get_keys()) {
    if (usage.key_ids.contains(compute_key_id(key)) && std::ranges::count(keys, key) == 0)
      keys.insert(is_newer ? keys.end() : keys.end() - 1, key);
    is_newer = is_newer || key == stored.keys.back();
  }
  CO_RETURN_IF_ERROR(co_await write_keys(replace_keys(archive, std::move(keys)), stored.sequence_number));
  co_return true;
}

Task<Result<Archive>> load_keys_for_reading(Archive archive) {
  const Result<StoredKeys> stored = co_await read_keys(archive, Access::kRead);
  if (stored) {
    std::vector<Key> keys = archive.keyring->get_keys();
    std::erase_if(keys, [&](const Key& key) { return std::ranges::count(stored->keys, key) > 0; });
    keys.insert(keys.end(), stored->keys.begin(), stored->keys.end());
    co_return replace_keys(archive, std::move(keys));
  }
  if (is_damage(stored.error()) || stored.error().code == ErrorCode::kUnknownKey) {
    CO_ASSIGN_OR_RETURN(const KeyUsage usage, co_await read_archive_key_usage(archive, /*includes_streams=*/false));
    if (!usage.key_ids.empty()) co_return archive;
    if (usage.missing_key_id) co_return make_wrong_key_error(archive);
  }
  co_return std::unexpected(stored.error());
}

}  // namespace

Task<Result<Archive>> load_keys(Archive archive, Access access) {
  if (access == Access::kRead) co_return co_await load_keys_for_reading(std::move(archive));
  CO_ASSIGN_OR_RETURN(StoredKeys stored, co_await read_keys(archive, access));
  co_return replace_keys(archive, std::move(stored.keys));
}

Task<Result<Archive>> create_archive(Archive archive) {
  Result<Archive> existing = co_await load_keys(archive, Access::kWrite);
  if (existing || !is_damage(existing.error())) co_return existing;
  CO_ASSIGN_OR_RETURN(const bool has_commits, co_await store_used_keys(archive, {}));
  if (!has_commits && existing.error().code == ErrorCode::kNotFound)
    CO_RETURN_IF_ERROR(co_await write_keys(replace_keys(archive, {archive.keyring->get_newest_key()}), 0));
  co_return co_await load_keys(archive, Access::kWrite);
}

Task<Result<bool>> rebuild_lost_keys(Archive archive, std::string group_directory) {
  const Result<StoredKeys> stored = co_await read_keys(archive, Access::kWrite);
  if (!stored && !is_damage(stored.error())) co_return std::unexpected(stored.error());
  if (stored) {
    const auto is_stored = [&](const Key& key) { return std::ranges::count(stored->keys, key) > 0; };
    if (std::ranges::all_of(archive.keyring->get_keys(), is_stored)) co_return false;
    CO_ASSIGN_OR_RETURN(KeyUsage usage, co_await read_recent_key_usage(archive, std::move(group_directory)));
    for (const Key& key : stored->keys) usage.key_ids.erase(compute_key_id(key));
    if (usage.key_ids.empty()) co_return false;
  }
  co_return co_await store_used_keys(archive, stored.value_or(StoredKeys()));
}

Task<Result<Archive>> rotate_key(Archive archive, Key new_key) {
  std::vector<Key> known_keys = archive.keyring->get_keys();
  known_keys.insert(known_keys.begin(), new_key);
  CO_ASSIGN_OR_RETURN(StoredKeys stored, co_await read_keys(replace_keys(archive, known_keys), Access::kWrite));
  if (stored.keys.back() != new_key) {
    stored.keys.push_back(new_key);
    CO_RETURN_IF_ERROR(co_await write_keys(replace_keys(archive, stored.keys), stored.sequence_number));
  }
  co_return co_await load_keys(replace_keys(archive, {new_key}), Access::kWrite);
}

Task<Result<bool>> restore_lost_keys(Archive archive) {
  const Result<StoredKeys> stored = co_await read_keys(archive, Access::kWrite);
  if (stored && stored->keys.back() == archive.keyring->get_newest_key()) co_return false;
  if (!stored && !is_damage(stored.error())) co_return std::unexpected(stored.error());
  CO_RETURN_IF_ERROR(co_await write_keys(archive, stored ? stored->sequence_number : 0));
  co_return true;
}

Task<Status> lock_keys(ObjectStore& store, WallTime lock_end_time) {
  return lock_needed_objects(store, kKeyDirectory, [](const std::string&) { return true; }, lock_end_time);
}

}  // namespace tidemark::archive
