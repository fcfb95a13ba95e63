#include "object_store/directory_store.h"

#include <sys/stat.h>
#include <unistd.h>

#include <atomic>

#include "base/scope_exit.h"
#include "base/units.h"
#include "io/files/local_files.h"

namespace tidemark {
namespace {

// Holds hundreds of commits, and deleting the superseded ones frees as much again.
constexpr uint64_t kReservedBytes = 4 * kMebibyte;
// For the directory entry, and the last block of a file.
constexpr uint64_t kFileOverheadBytes = 16 * kKibibyte;

// Tells the store's directory from the mount point below it by a marker file. Thread-safe.
class RootDirectory {
 public:
  explicit RootDirectory(Path path) : path_(std::move(path)) {}

  const Path& get_path() const { return path_; }

  Status check_mount() {
    if (access((path_ / "").c_str(), X_OK) != 0) {
      return make_error(ErrorCode::kIoError, "{}", make_file_error("access", path_).error().message);
    }
    const bool had_marker = has_seen_marker_;
    if (is_existing_path(marker_path_)) {
      has_seen_marker_ = true;
    } else if (had_marker) {
      return make_error(ErrorCode::kIoError, "path={} is missing, so its directory is probably not mounted",
                        marker_path_.native());
    }
    return {};
  }

  Status create_marker() {
    if (has_seen_marker_) return {};
    RETURN_IF_ERROR(PosixFileSystem().open_file(marker_path_, OpenMode::kCreateIfMissing));
    has_seen_marker_ = true;
    return PosixFileSystem().sync_directory(path_);
  }

  Status fill_reserve() {
    ASSIGN_OR_RETURN(const auto marker, PosixFileSystem().open_file(marker_path_, OpenMode::kExisting));
    ASSIGN_OR_RETURN(const uint64_t size_bytes, marker->get_size());
    if (size_bytes >= kReservedBytes) return {};
    RETURN_IF_ERROR(marker->write(size_bytes, Buffer::allocate_zeros(kReservedBytes - size_bytes).get_span()));
    return marker->sync();
  }

  // Returns false if the reserve is empty.
  Result<bool> release_reserve(uint64_t released_bytes) {
    ASSIGN_OR_RETURN(const auto marker, PosixFileSystem().open_file(marker_path_, OpenMode::kExisting));
    ASSIGN_OR_RETURN(const uint64_t size_bytes, marker->get_size());
    RETURN_IF_ERROR(marker->resize(size_bytes - std::min(size_bytes, released_bytes)));
    return size_bytes != 0;
  }

 private:
  const Path path_;
  const Path marker_path_ = path_ / "tidemark-store";
  std::atomic<bool> has_seen_marker_ = false;
};

Result<std::string> create_file(RootDirectory& root, const std::string& key, const BufferChain& content,
                                uint64_t temporary_number) {
  PosixFileSystem file_system;
  const Path path = root.get_path() / key;
  const std::string temporary_path = fmt::format("{}.partial-{}", path.native(), temporary_number);
  RETURN_IF_ERROR(file_system.create_directories(path.parent_path()));
  {
    ASSIGN_OR_RETURN(const auto file, file_system.open_file(temporary_path, OpenMode::kCreateNew));
    const ScopeExit remove_temporary_file([&] { unlink(temporary_path.c_str()); });
    std::vector<ByteSpan> parts;
    std::ranges::transform(content, std::back_inserter(parts), &Buffer::get_span);
    RETURN_IF_ERROR(file->write_vector(0, parts));
    RETURN_IF_ERROR(file->sync());
    if (link(temporary_path.c_str(), path.c_str()) != 0) {
      if (errno == EEXIST) return make_error(ErrorCode::kAlreadyExists, "path={} exists", path.native());
      return make_file_error("link", path);
    }
  }
  RETURN_IF_ERROR(file_system.sync_directory(path.parent_path()));
  return kNullVersion;
}

Result<std::string> create_data_file(RootDirectory& root, const std::string& key, const BufferChain& content,
                                     uint64_t temporary_number) {
  RETURN_IF_ERROR(root.create_marker());
  // The marker may belong to another user, whose appliances then keep the reserve.
  if (const Status filled = root.fill_reserve(); has_error_code(filled, ErrorCode::kNoSpace)) RETURN_IF_ERROR(filled);
  return create_file(root, key, content, temporary_number);
}

Result<std::string> create_metadata_file(RootDirectory& root, const std::string& key, const BufferChain& content,
                                         uint64_t temporary_number) {
  RETURN_IF_ERROR(root.create_marker());
  while (true) {
    Result<std::string> version = create_file(root, key, content, temporary_number);
    if (!has_error_code(version, ErrorCode::kNoSpace) ||
        !root.release_reserve(get_total_size(content) + kFileOverheadBytes).value_or(false))
      return version;
  }
}

Result<Buffer> read_file(RootDirectory& root, const std::string& key, Extent range) {
  ASSIGN_OR_RETURN(const auto file, PosixFileSystem().open_file(root.get_path() / key, OpenMode::kReadOnly));
  ASSIGN_OR_RETURN(const FileAttributes attributes, file->get_attributes());
  Buffer bytes =
      Buffer::allocate(std::min(range.length, attributes.size_bytes - std::min(attributes.size_bytes, range.offset)));
  RETURN_IF_ERROR(file->read(range.offset, bytes.get_span()));
  return bytes;
}

ListedObject describe_stored_file(const std::string& key, const struct stat& status) {
  return {{key, kNullVersion},
          static_cast<uint64_t>(status.st_size),
          to_wall_time(status.st_mtim.tv_sec * 1'000'000 + status.st_mtim.tv_nsec / 1000)};
}

Result<std::vector<ListedObject>> list_file_versions(RootDirectory& root, const std::string& key) {
  const Path path = root.get_path() / key;
  struct stat status{};
  if (stat(path.c_str(), &status) == 0) return std::vector{describe_stored_file(key, status)};
  if (errno == ENOENT) return std::vector<ListedObject>();
  return make_file_error("stat", path);
}

Result<ObjectListing> list_files(RootDirectory& root, const std::string& directory,
                                 const std::optional<ObjectId>& marker, size_t page_size) {
  const Result<std::vector<std::string>> names = PosixFileSystem().list_directory(root.get_path() / directory);
  ObjectListing listing;
  if (has_error_code(names, ErrorCode::kNotFound)) return listing;
  if (!names) return std::unexpected(names.error());
  for (const std::string& name : *names) {
    const ObjectId id{Path(directory) / name, kNullVersion};
    if (marker && id.key <= marker->key) continue;
    struct stat status{};
    if (stat((root.get_path() / id.key).c_str(), &status) != 0) {
      if (errno == ENOENT) continue;
      return make_file_error("stat", root.get_path() / id.key);
    }
    if (S_ISDIR(status.st_mode)) {
      listing.subdirectories.push_back(id.key);
    } else {
      listing.objects.push_back(describe_stored_file(id.key, status));
    }
    if (listing.objects.size() + listing.subdirectories.size() == page_size) {
      listing.next_marker = id;
      break;
    }
  }
  return listing;
}

Status delete_file(RootDirectory& root, const std::string& key) {
  const Path path = root.get_path() / key;
  if (unlink(path.c_str()) != 0 && errno != ENOENT) return make_file_error("unlink", path);
  return {};
}

Result<uint64_t> read_available_bytes(RootDirectory& root) {
  ASSIGN_OR_RETURN(const DiskSpace space, PosixFileSystem().get_disk_space(root.get_path()));
  // A FUSE file system without statfs reports zeros.
  return space.total_bytes == 0 ? UINT64_MAX : space.available_bytes;
}

class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(Runtime& runtime, DeviceJobQueue jobs, Path root_directory)
      : runtime_(runtime), root_(std::make_shared<RootDirectory>(std::move(root_directory))), jobs_(std::move(jobs)) {}

  Task<Result<std::string>> create_object(std::string key, BufferChain content,
                                          std::optional<WallTime> /*lock_end_time*/) override {
    return run_while_mounted(create_data_file, key, content, runtime_.generate_random());
  }
  Task<Result<std::string>> create_metadata_object(std::string key, BufferChain content,
                                                   std::optional<WallTime> /*lock_end_time*/) override {
    return run_while_mounted(create_metadata_file, key, content, runtime_.generate_random());
  }
  Task<Result<std::vector<ListedObject>>> list_versions(std::string key) override {
    return run_while_mounted(list_file_versions, key);
  }
  Task<Result<Buffer>> read_object(ObjectId id, Extent range) override {
    return run_while_mounted(read_file, id.key, range);
  }
  Task<Result<ObjectListing>> list_objects(std::string directory, std::optional<ObjectId> marker,
                                           size_t page_size) override {
    return run_while_mounted(list_files, directory, marker, page_size);
  }
  Task<Status> delete_object(ObjectId id) override { return run_while_mounted(delete_file, id.key); }
  Task<Status> extend_lock(ObjectId /*id*/, WallTime /*lock_end_time*/) override { return check_object_lock(); }
  Task<Status> check_object_lock() override {
    co_return make_error(ErrorCode::kFailedPrecondition, "directory={} cannot lock its files",
                         root_->get_path().native());
  }
  Task<Result<uint64_t>> get_available_bytes() override { return run_while_mounted(read_available_bytes); }

 private:
  template <typename T, typename... Parameters, typename... Arguments>
  Task<Result<T>> run_while_mounted(Result<T> (*function)(RootDirectory&, Parameters...), Arguments... arguments) {
    return run_job(jobs_, [root = root_, function, arguments...]() -> Result<T> {
      RETURN_IF_ERROR(root->check_mount());
      Result<T> result = function(*root, arguments...);
      RETURN_IF_ERROR(root->check_mount());
      return result;
    });
  }

  Runtime& runtime_;
  const std::shared_ptr<RootDirectory> root_;
  DeviceJobQueue jobs_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_directory_store(Runtime& runtime, DeviceJobQueue jobs, std::string root_directory) {
  return std::make_unique<DirectoryStore>(runtime, std::move(jobs), std::move(root_directory));
}

}  // namespace tidemark
