// A sparse in-memory FileSystem with crashes, power loss, I/O errors and snapshots.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>

#include "base/time.h"
#include "io/files/file_system.h"
#include "support/file_content.h"

namespace tidemark {

// Thread-safe. It must outlive its open files. The root directory exists, and relative paths start at it.
class MemoryFileSystem final : public FileSystem {
 public:
  // A file or a directory.
  struct Inode;
  using Snapshot = std::shared_ptr<const Inode>;

  // The probabilities apply to each operation on a path that starts with `path_prefix`.
  struct Faults {
    double read_error_probability = 0;
    double write_error_probability = 0;  // A failed write may have been applied in part.
    double sync_error_probability = 0;
    double cache_miss_probability = 0;  // Of File::try_read_cached.
    std::string path_prefix;
    Extent unreadable_extent;  // Every read that overlaps it fails.
    Duration read_delay{};     // Of each job of a SimulatedRuntime that reads.
  };

  explicit MemoryFileSystem(uint64_t seed = 0);

  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Result<std::unique_ptr<VolatileFile>> open_volatile_file(const std::string& path, uint64_t size_bytes) override;
  Status create_directories(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Status rename_path(const std::string& old_path, const std::string& new_path) override;
  Status link_file(const std::string& existing_path, const std::string& new_path) override;
  Status remove_path(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  Result<DiskSpace> get_disk_space(const std::string& path) override;
  Result<std::string> find_mount_point(const std::string& path) override;

  // Makes `directory` the mount point of the paths below it.
  void set_mount_point(std::string directory) { mount_point_ = std::move(directory); }
  // Until reattach_files, `path` is missing and cannot be created. Its open files stay empty for good, as those of a
  // removed disk do. With `is_unmounted`, its mount point is the root. The methods that ignore faults still find it.
  void detach_file(const std::string& path, bool is_unmounted);
  void reattach_files() { detached_paths_.clear(); }

  void set_faults(Faults faults);
  // Returns Faults::read_delay if a read has been subject to it since the previous call, or else 0.
  Duration take_read_delay();
  // `callback` gets the path of each file that has just lost the pages of a failed sync.
  void add_eviction_callback(std::function<void(const std::string&)> callback) {
    eviction_callbacks_.push_back(std::move(callback));
  }
  // Writes that need more space fail with kNoSpace. nullopt removes the limit.
  void set_capacity(std::optional<uint64_t> capacity_bytes);

  // Makes every operation fail without effect until restart or lose_power, as if the process had died.
  void halt();
  // Lets `mutation_count` more writes, syncs and directory operations run, then halts and calls `on_halt`. This
  // interrupts a job between two operations.
  void halt_after(uint64_t mutation_count, std::function<void()> on_halt = {});
  bool is_halted() const;
  // A process crash: invalidates the open files, keeps unsynced data, and ends a halt.
  void restart();
  // Like restart, but unsynced data and directory operations are dropped or torn.
  void lose_power(PowerLossMode mode = PowerLossMode::kTear);

  // The remaining methods ignore faults and halts. Their paths must exist.

  // Returns the paths of all regular files below `directory`.
  std::vector<std::string> list_files(const std::string& directory) const;
  FileContent get_content(const std::string& path) const;
  // Returns nullptr if the file is missing or has lost its content.
  std::unique_ptr<VolatileFile> inspect_volatile_file(const std::string& path);
  uint64_t get_used_bytes(const std::string& path = "/") const;
  uint64_t get_mutation_count() const;
  uint64_t get_written_bytes_total() const;
  uint64_t get_read_bytes_total() const;  // Only of File::read_uncached.
  uint64_t get_sync_count() const;
  // Makes a file's data durable, including the pages of a failed sync.
  void write_back(const std::string& path);
  // Returns a function that flips the bit back, also in later snapshots, unless its 8-byte word has been rewritten.
  std::function<void()> flip_bit(const std::string& path, uint64_t offset, unsigned bit_index = 0);
  // Copies a file or a directory tree, including its unsynced data.
  Snapshot take_snapshot(const std::string& path) const;
  // Durably replaces or creates `path`, whose parent must exist.
  void restore_snapshot(const std::string& path, const Snapshot& snapshot);

  // The attributes of this file say that it is a block device.
  std::string block_device_path;

 private:
  class OpenFile;
  class OpenVolatileFile;

  // Binds `name` in `directory` to `inode`, or removes it if `inode` is null.
  struct EntryChange {
    std::weak_ptr<Inode> directory;
    std::string name;
    std::shared_ptr<Inode> inode;
  };
  // Survives a power loss whole or not at all.
  using DirectoryOperation = std::vector<EntryChange>;

  std::shared_ptr<Inode> find_inode(const std::string& path) const;
  Inode& get_inode(const std::string& path) const;
  Result<std::shared_ptr<Inode>> find_directory(const std::string& path) const;
  Result<EntryChange> prepare_change(const std::string& path, std::shared_ptr<Inode> inode) const;
  void apply_operation(DirectoryOperation operation);
  void commit_operations(const std::shared_ptr<Inode>& directory);
  Status remove_tree(const std::string& path);
  Status check_running(const std::string& path) const;
  Status begin_mutation(const std::string& path);
  bool draw_fault(const std::string& path, double probability);
  uint64_t get_available_bytes() const;

  mutable std::recursive_mutex mutex_;
  SeededRandom random_;
  std::shared_ptr<Inode> root_;
  std::list<DirectoryOperation> unsynced_operations_;
  Faults faults_;
  Duration pending_read_delay_{};
  std::string mount_point_ = "/";
  std::map<std::string, bool> detached_paths_;  // The value is `is_unmounted`.
  std::optional<uint64_t> capacity_bytes_;
  uint64_t mutation_count_ = 0;  // Also the clock of modification times.
  uint64_t written_bytes_total_ = 0;
  uint64_t read_bytes_total_ = 0;
  uint64_t sync_count_ = 0;
  std::optional<uint64_t> halt_mutation_count_;
  std::function<void()> on_halt_;
  std::vector<std::function<void(const std::string&)>> eviction_callbacks_;
  bool is_halted_ = false;
  uint64_t boot_count_ = 0;
  uint64_t power_loss_count_ = 0;
};

}  // namespace tidemark
