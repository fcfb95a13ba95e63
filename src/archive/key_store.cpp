#include "archive/key_store.h"

#include "archive/commit_log.h"
#include "archive/directory_passes.h"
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

Task<Result<StoredKeys>> read_keys(Archive archive, Access access) {
  CO_ASSIGN_OR_RETURN(const Commit commit, co_await read_newest_commit(archive, kKeyDirectory));
  const uint64_t key_id = archive.keyring->get_newest_key_id();
  const bool has_other_key = commit.skipping_error && commit.skipping_error->code == ErrorCode::kUnknownKey;
  if (commit.sequence_number == 0) {
    if (has_other_key) co_return make_error(ErrorCode::kUnknownKey, "key_id={:016x} is not this archive's key", key_id);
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

}  // namespace

Task<Result<Archive>> load_keys(Archive archive, Access access) {
  CO_ASSIGN_OR_RETURN(StoredKeys stored, co_await read_keys(archive, access));
  co_return replace_keys(archive, std::move(stored.keys));
}

Task<Result<Archive>> create_archive(Archive archive) {
  Result<Archive> existing = co_await load_keys(archive, Access::kWrite);
  if (!has_error_code(existing, ErrorCode::kNotFound)) co_return existing;
  CO_RETURN_IF_ERROR(co_await write_keys(replace_keys(archive, {archive.keyring->get_newest_key()}), 0));
  co_return co_await load_keys(archive, Access::kWrite);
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
