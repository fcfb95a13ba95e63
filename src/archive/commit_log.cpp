#include "archive/commit_log.h"

#include <charconv>
#include <deque>
#include <ranges>

#include "archive/object_format.h"
#include "base/log.h"
#include "base/units.h"

namespace tidemark::archive {
namespace {

constexpr size_t kNumberDigitCount = 16;
constexpr size_t kFirstPageSize = 8;
constexpr uint64_t kMaximumCommitBytes = 32 * kMebibyte;

bool is_unreadable_commit(const Error& error) {
  return error.code == ErrorCode::kCorruption || error.code == ErrorCode::kUnknownKey ||
         error.code == ErrorCode::kIncompatibleVersion;
}

Task<Result<Buffer>> fetch_commit(ObjectStore& store, ObjectId id, uint64_t size_bytes) {
  return store.read_object(std::move(id), {0, std::clamp<uint64_t>(size_bytes, 1, kMaximumCommitBytes)});
}

Task<Result<Buffer>> read_commit(Archive archive, ObjectId id, uint64_t size_bytes) {
  CO_ASSIGN_OR_RETURN(const Buffer object, co_await fetch_commit(*archive.store, id, size_bytes));
  co_return co_await run_job(archive.runtime, [keyring = archive.keyring, id, object] {
    return open_only_block(*keyring, id.key, object.get_span());
  });
}

// Lists a directory by key, and requests each page only when it is needed.
class VersionCursor {
 public:
  VersionCursor(ObjectStore& store, std::string directory) : store_(store), directory_(std::move(directory)) {}

  // Returns the versions of the next key, oldest first, or none at the end.
  Task<Result<std::deque<ListedObject>>> read_next_key() {
    while (!has_last_page_ && (objects_.empty() || objects_.front().id.key == objects_.back().id.key)) {
      CO_ASSIGN_OR_RETURN(
          ObjectListing page,
          co_await store_.list_objects(directory_, marker_, marker_ ? ObjectStore::kMaximumPageSize : kFirstPageSize));
      std::ranges::move(page.objects, std::back_inserter(objects_));
      marker_ = std::move(page.next_marker);
      has_last_page_ = !marker_;
    }
    std::deque<ListedObject> versions;
    while (!objects_.empty() && (versions.empty() || objects_.front().id.key == versions.front().id.key)) {
      versions.push_front(std::move(objects_.front()));
      objects_.pop_front();
    }
    co_return versions;
  }

 private:
  ObjectStore& store_;
  const std::string directory_;
  std::deque<ListedObject> objects_;
  std::optional<ObjectId> marker_;
  bool has_last_page_ = false;
};

}  // namespace

// The complement makes a listing begin with the newest commit.
std::string format_commit_key(const std::string& directory, uint64_t sequence_number) {
  return fmt::format("{}/{:016x}", directory, ~sequence_number);
}

std::optional<uint64_t> parse_commit_key(std::string_view key) {
  const std::string_view digits = key.substr(key.rfind('/') + 1, kNumberDigitCount);
  uint64_t complement = 0;
  const auto result = std::from_chars(digits.begin(), digits.end(), complement, 16);
  return result.ptr - digits.begin() == kNumberDigitCount ? std::optional(~complement) : std::nullopt;
}

Task<Result<Commit>> read_newest_commit(Archive archive, std::string directory) {
  VersionCursor cursor(*archive.store, directory);
  Commit commit;
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::deque<ListedObject> versions, co_await cursor.read_next_key());
    if (versions.empty()) co_return commit;
    const std::optional<uint64_t> sequence_number = parse_commit_key(versions.front().id.key);
    if (!sequence_number || format_commit_key(directory, *sequence_number) != versions.front().id.key) continue;
    for (const ListedObject& version : versions) {
      if (version.creation_time > archive.as_of_time) continue;
      Result<Buffer> content = co_await read_commit(archive, version.id, version.size_bytes);
      if (content)
        co_return Commit{*sequence_number, std::move(*content), commit.skipping_error, version.creation_time};
      if (!is_unreadable_commit(content.error())) co_return std::unexpected(content.error());
      if (!commit.skipping_error || commit.skipping_error->code == ErrorCode::kCorruption) {
        commit.skipping_error = content.error();
      }
    }
  }
}

Task<Result<Commit>> read_usable_commit(Archive archive, std::string directory) {
  CO_ASSIGN_OR_RETURN(Commit commit, co_await read_newest_commit(archive, std::move(directory)));
  // A rotated key is expected to open only the earlier commits.
  if (!commit.skipping_error || commit.needs_newer_key()) co_return commit;
  if (commit.sequence_number == 0) co_return std::unexpected(*commit.skipping_error);
  spdlog::warn("archive_commit_skipped error={:?}", commit.skipping_error->message);
  co_return commit;
}

Task<Result<Commit>> read_commit_to_replace(Archive archive, std::string directory) {
  CO_ASSIGN_OR_RETURN(Commit commit, co_await read_newest_commit(archive, std::move(directory)));
  if (commit.skipping_error && (commit.sequence_number == 0 || commit.skipping_error->code != ErrorCode::kCorruption)) {
    co_return std::unexpected(*commit.skipping_error);
  }
  co_return commit;
}

Task<Result<std::optional<uint64_t>>> read_commit_key_id(Archive archive, ListedObject commit) {
  const Result<Buffer> object = co_await fetch_commit(*archive.store, commit.id, commit.size_bytes);
  if (has_error_code(object, ErrorCode::kNotFound)) co_return std::nullopt;
  CO_RETURN_IF_ERROR(object);
  co_return co_await run_job(
      archive.runtime, [keyring = archive.keyring, key = commit.id.key, bytes = *object]() -> std::optional<uint64_t> {
        const Result<Buffer> content = open_only_block(*keyring, key, bytes.get_span());
        if (!content && content.error().code != ErrorCode::kUnknownKey) return std::nullopt;
        return parse_key_id(key, bytes.get_span()).value();
      });
}

Task<Result<uint64_t>> append_commit(Archive archive, std::string directory, uint64_t previous_sequence_number,
                                     std::string content, std::optional<WallTime> lock_end_time) {
  const Buffer content_bytes = Buffer::copy_from(to_bytes(content));
  for (uint64_t sequence_number = previous_sequence_number + 1;; ++sequence_number) {
    const std::string key = format_commit_key(directory, sequence_number);
    const ObjectBuilder object = co_await run_job(archive.runtime, [keyring = archive.keyring, key, content_bytes] {
      ObjectBuilder builder(*keyring, key);
      builder.add_block(compress_block(content_bytes));
      return builder;
    });
    if (object.get_size() > kMaximumCommitBytes) {
      co_return make_error(ErrorCode::kLimitExceeded, "object={} would have size_bytes={}; the limit is {}", key,
                           object.get_size(), kMaximumCommitBytes);
    }
    const Result<std::string> version =
        co_await archive.store->create_metadata_object(key, object.get_content(), lock_end_time);
    if (version) co_return sequence_number;
    if (version.error().code != ErrorCode::kAlreadyExists) co_return std::unexpected(version.error());

    CO_ASSIGN_OR_RETURN(const std::string existing_version, co_await find_version(*archive.store, key));
    const Result<Buffer> existing = co_await read_commit(archive, {key, existing_version}, kMaximumCommitBytes);
    if (existing) co_return make_error(ErrorCode::kStaleEpoch, "another writer has created object={}", key);
    if (existing.error().code != ErrorCode::kCorruption) co_return std::unexpected(existing.error());
  }
}

}  // namespace tidemark::archive
