#include "support/memory_file_system.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace tidemark {

struct MemoryFileSystem::Inode {
  using Entries = std::map<std::string, std::shared_ptr<Inode>, std::less<>>;

  bool is_directory = false;
  uint64_t link_count = 0;
  Entries entries;
  Entries durable_entries;
  FileContent content;
  int64_t modification_time_ns = 0;
  const File* lock_holder = nullptr;
  uint64_t sync_error_count = 0;
  uint64_t detachment_count = 0;
  // The content of a VolatileFile, which is valid while the file system has this power_loss_count_.
  std::vector<uint8_t> volatile_bytes;
  uint64_t power_loss_count = 0;
  // Shared by a file that has had a bit flip and by its later snapshots, all of which it lists. Otherwise null.
  std::shared_ptr<std::vector<std::weak_ptr<Inode>>> corrupt_copies;
};

namespace {

using Inode = MemoryFileSystem::Inode;

constexpr uint64_t kUnlimitedDiskBytes = uint64_t{1} << 50;

std::vector<std::string_view> split_path(std::string_view path) {
  std::vector<std::string_view> names;
  for (const auto part : std::views::split(path, '/')) {
    const std::string_view name(part);
    if (!name.empty() && name != ".") names.push_back(name);
  }
  return names;
}

void set_entry(Inode::Entries& entries, const std::string& name, const std::shared_ptr<Inode>& inode) {
  if (inode) {
    entries[name] = inode;
  } else {
    entries.erase(name);
  }
}

uint64_t sum_allocated_bytes(const Inode& inode, std::set<const Inode*>& counted_links) {
  if (inode.link_count > 1 && !counted_links.insert(&inode).second) return 0;
  uint64_t bytes = inode.content.get_allocated_bytes();
  for (const auto& [name, child] : inode.entries) bytes += sum_allocated_bytes(*child, counted_links);
  return bytes;
}

uint64_t sum_allocated_bytes(const Inode& inode) {
  std::set<const Inode*> counted_links;
  return sum_allocated_bytes(inode, counted_links);
}

// `copies` preserves the hard links within the tree.
std::shared_ptr<Inode> copy_tree(const Inode& inode, std::map<const Inode*, std::shared_ptr<Inode>>& copies) {
  std::shared_ptr<Inode>& copy = copies[&inode];
  if (copy) return copy;
  copy = std::make_shared<Inode>(Inode{.is_directory = inode.is_directory,
                                       .content = inode.content,
                                       .modification_time_ns = inode.modification_time_ns,
                                       .volatile_bytes = inode.volatile_bytes,
                                       .power_loss_count = inode.power_loss_count,
                                       .corrupt_copies = inode.corrupt_copies});
  if (copy->corrupt_copies) copy->corrupt_copies->push_back(copy);
  copy->content.make_durable();
  for (const auto& [name, child] : inode.entries) copy->entries[name] = copy_tree(*child, copies);
  copy->durable_entries = copy->entries;
  return copy;
}

std::shared_ptr<Inode> copy_tree(const Inode& inode) {
  std::map<const Inode*, std::shared_ptr<Inode>> copies;
  return copy_tree(inode, copies);
}

void visit_tree(Inode& inode, const std::function<void(Inode&)>& visit_inode) {
  visit_inode(inode);
  for (const auto& [name, child] : inode.entries) visit_tree(*child, visit_inode);
}

}  // namespace

class MemoryFileSystem::OpenFile final : public File {
 public:
  OpenFile(MemoryFileSystem& owner, std::string path, std::shared_ptr<Inode> inode)
      : owner_(owner), path_(std::move(path)), inode_(std::move(inode)), boot_count_(owner.boot_count_) {}
  ~OpenFile() override {
    if (holds_lock_ && inode_->lock_holder == this) inode_->lock_holder = nullptr;
  }

  Status read(uint64_t offset, MutableByteSpan destination) override {
    const std::lock_guard lock(owner_.mutex_);
    RETURN_IF_ERROR(check_open());
    if (path_.starts_with(owner_.faults_.path_prefix)) owner_.pending_read_delay_ = owner_.faults_.read_delay;
    if (owner_.draw_fault(path_, owner_.faults_.read_error_probability)) return make_injected_error("read");
    if (const Extent unreadable = owner_.faults_.unreadable_extent; unreadable.length != 0 &&
                                                                    path_.starts_with(owner_.faults_.path_prefix) &&
                                                                    unreadable.overlaps({offset, destination.size()})) {
      return make_injected_error("read");
    }
    inode_->content.read(offset, destination);
    if (is_detached()) std::ranges::fill(destination, 0);
    return {};
  }

  Status read_uncached(uint64_t offset, MutableByteSpan destination) override {
    const std::lock_guard lock(owner_.mutex_);
    owner_.read_bytes_total_ += destination.size();
    return read(offset, destination);
  }

  bool try_read_cached(uint64_t offset, MutableByteSpan destination) override {
    const std::lock_guard lock(owner_.mutex_);
    return !owner_.draw_fault(path_, owner_.faults_.cache_miss_probability) && read(offset, destination);
  }

  Status write(uint64_t offset, ByteSpan source) override { return write_vector(offset, {&source, 1}); }

  Status write_uncached(uint64_t offset, ByteSpan aligned_source) override {
    const auto address = reinterpret_cast<uintptr_t>(aligned_source.data());
    TIDEMARK_CHECK((offset | aligned_source.size() | address) % kDirectIoAlignmentBytes == 0,
                   "unaligned direct write at offset={} with length={}", offset, aligned_source.size());
    return write(offset, aligned_source);
  }

  Status write_vector(uint64_t offset, std::span<const ByteSpan> sources) override {
    const std::lock_guard lock(owner_.mutex_);
    RETURN_IF_ERROR(begin_modification());
    uint64_t length = 0;
    for (const ByteSpan source : sources) length += source.size();
    owner_.written_bytes_total_ += length;
    // A disk remaps an unreadable sector that is written whole. A partial write has to read it first.
    if (Extent& unreadable = owner_.faults_.unreadable_extent;
        unreadable.length != 0 && path_.starts_with(owner_.faults_.path_prefix)) {
      const Extent sector{round_down(unreadable.offset, kDirectIoAlignmentBytes), kDirectIoAlignmentBytes};
      if (sector.overlaps({offset, length})) {
        if (offset > sector.offset || offset + length < sector.offset + sector.length)
          return make_injected_error("write");
        unreadable = {};
      }
    }
    Status status;
    if (owner_.draw_fault(path_, owner_.faults_.write_error_probability)) {
      status = make_injected_error("write");
      length = owner_.random_.draw_below(length + 1);
    }
    while (owner_.capacity_bytes_ && length > 0 &&
           inode_->content.count_unallocated_bytes({offset, length}) > owner_.get_available_bytes()) {
      status = make_error(ErrorCode::kNoSpace, "no space left for path={}", path_);
      length /= 2;
    }
    if (!status) length = std::max(offset, round_down(offset + length, FileContent::kSectorBytes)) - offset;
    for (const ByteSpan source : sources) {
      const ByteSpan prefix = source.first(std::min<uint64_t>(source.size(), length));
      inode_->content.write(offset, prefix);
      offset += prefix.size();
      length -= prefix.size();
    }
    return status;
  }

  Status write_zeros(Extent extent, bool /*may_deallocate*/) override {
    const std::lock_guard lock(owner_.mutex_);
    RETURN_IF_ERROR(begin_modification());
    if (owner_.draw_fault(path_, owner_.faults_.write_error_probability)) return make_injected_error("write_zeros");
    if (extent.length > 0) inode_->content.write_zeros(extent);
    return {};
  }

  Status resize(uint64_t size_bytes) override {
    const std::lock_guard lock(owner_.mutex_);
    RETURN_IF_ERROR(begin_modification());
    inode_->content.resize(size_bytes);
    return {};
  }

  Status update_modification_time() override {
    const std::lock_guard lock(owner_.mutex_);
    return begin_modification();
  }

  Status sync() override {
    const std::lock_guard lock(owner_.mutex_);
    RETURN_IF_ERROR(begin_sync());
    inode_->content.sync();
    return {};
  }

  Status sync_extents(std::span<const Extent> extents) override {
    const std::lock_guard lock(owner_.mutex_);
    RETURN_IF_ERROR(begin_sync());
    for (const Extent extent : extents) inode_->content.sync_extent(extent);
    return {};
  }

  Status evict_cached_pages() override {
    const std::lock_guard lock(owner_.mutex_);
    RETURN_IF_ERROR(check_open());
    if (inode_->content.evict_abandoned_pages()) {
      for (const auto& callback : owner_.eviction_callbacks_) callback(path_);
    }
    return {};
  }

  Result<std::optional<Extent>> find_next_data(uint64_t offset) override {
    const std::lock_guard lock(owner_.mutex_);
    RETURN_IF_ERROR(check_open());
    return is_detached() ? std::nullopt : inode_->content.find_next_data(offset);
  }

  Result<FileAttributes> get_attributes() override {
    const std::lock_guard lock(owner_.mutex_);
    RETURN_IF_ERROR(check_open());
    if (is_detached()) return FileAttributes();
    return FileAttributes{inode_->content.get_size(), inode_->content.get_allocated_bytes(),
                          inode_->modification_time_ns, path_ == owner_.block_device_path, inode_->link_count};
  }

  Status check_writeback() override {
    const std::lock_guard lock(owner_.mutex_);
    if (std::exchange(sync_error_count_, inode_->sync_error_count) == inode_->sync_error_count) return {};
    return make_injected_error("sync");
  }

  Status check_path() override {
    const std::lock_guard lock(owner_.mutex_);
    RETURN_IF_ERROR(check_open());
    const std::shared_ptr<Inode> named = owner_.detached_paths_.contains(path_) ? nullptr : owner_.find_inode(path_);
    if (named == inode_ && !is_detached()) return {};
    return make_error(named ? ErrorCode::kConflict : ErrorCode::kNotFound, "path={} was replaced or removed", path_);
  }

  Status lock_exclusively() override {
    const std::lock_guard lock(owner_.mutex_);
    RETURN_IF_ERROR(check_open());
    if (inode_->lock_holder != nullptr && inode_->lock_holder != this) {
      return make_error(ErrorCode::kFailedPrecondition, "path={} is locked", path_);
    }
    inode_->lock_holder = this;
    holds_lock_ = true;
    return {};
  }

 private:
  bool is_detached() const { return detachment_count_ != inode_->detachment_count; }

  Status check_open() const {
    if (boot_count_ != owner_.boot_count_) {
      return make_error(ErrorCode::kIoError, "path={} was opened before a crash", path_);
    }
    return owner_.check_running(path_);
  }

  // As on Linux, every file that was open during a failure reports it once.
  Status begin_sync() {
    ++owner_.sync_count_;
    RETURN_IF_ERROR(check_open());
    RETURN_IF_ERROR(owner_.begin_mutation(path_));
    if (owner_.draw_fault(path_, owner_.faults_.sync_error_probability)) {
      inode_->content.abandon_unsynced_pages();
      ++inode_->sync_error_count;
    }
    return check_writeback();
  }

  Status begin_modification() {
    RETURN_IF_ERROR(check_open());
    if (is_detached()) return make_error(ErrorCode::kNoSpace, "path={} is detached", path_);
    RETURN_IF_ERROR(owner_.begin_mutation(path_));
    inode_->modification_time_ns = static_cast<int64_t>(owner_.mutation_count_);
    return {};
  }

  std::unexpected<Error> make_injected_error(std::string_view operation) const {
    return make_error(ErrorCode::kIoError, "injected {} error on path={}", operation, path_);
  }

  MemoryFileSystem& owner_;
  std::string path_;
  std::shared_ptr<Inode> inode_;
  uint64_t boot_count_;
  uint64_t sync_error_count_ = inode_->sync_error_count;
  uint64_t detachment_count_ = inode_->detachment_count;
  bool holds_lock_ = false;
};

class MemoryFileSystem::OpenVolatileFile final : public VolatileFile {
 public:
  OpenVolatileFile(MemoryFileSystem& owner, std::shared_ptr<Inode> inode)
      : owner_(owner), inode_(std::move(inode)), boot_count_(owner.boot_count_) {}

  void read(uint64_t offset, MutableByteSpan destination) override {
    const std::lock_guard lock(owner_.mutex_);
    std::ranges::copy(get_bytes(offset, destination.size()), destination.begin());
  }

  void write(uint64_t offset, ByteSpan source) override {
    const std::lock_guard lock(owner_.mutex_);
    if (owner_.is_halted_ || boot_count_ != owner_.boot_count_) return;
    std::ranges::copy(source, get_bytes(offset, source.size()).begin());
  }

 private:
  MutableByteSpan get_bytes(uint64_t offset, uint64_t length) {
    if (inode_->volatile_bytes.size() < offset + length) inode_->volatile_bytes.resize(offset + length);
    return MutableByteSpan(inode_->volatile_bytes).subspan(offset, length);
  }

  MemoryFileSystem& owner_;
  std::shared_ptr<Inode> inode_;
  uint64_t boot_count_;
};

MemoryFileSystem::MemoryFileSystem(uint64_t seed)
    : random_(seed), root_(std::make_shared<Inode>(Inode{.is_directory = true})) {}

Result<std::shared_ptr<File>> MemoryFileSystem::open_file(const std::string& path, OpenMode mode) {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(check_running(path));
  if (mode == OpenMode::kReadOnly) mode = OpenMode::kExisting;
  if (detached_paths_.contains(path)) {
    return make_error(mode == OpenMode::kExisting ? ErrorCode::kNotFound : ErrorCode::kIoError, "path={} is detached",
                      path);
  }
  std::shared_ptr<Inode> inode = find_inode(path);
  if (inode && mode == OpenMode::kCreateNew) return make_error(ErrorCode::kIoError, "path={} exists", path);
  if (!inode) {
    if (mode == OpenMode::kExisting) return make_error(ErrorCode::kNotFound, "path={} does not exist", path);
    inode = std::make_shared<Inode>();
    ASSIGN_OR_RETURN(const EntryChange change, prepare_change(path, inode));
    RETURN_IF_ERROR(begin_mutation(path));
    apply_operation({change});
  }
  if (inode->is_directory) return make_error(ErrorCode::kIoError, "path={} is a directory", path);
  auto file = std::make_shared<OpenFile>(*this, path, inode);
  if (mode == OpenMode::kTruncate && inode->content.get_size() > 0) RETURN_IF_ERROR(file->resize(0));
  return file;
}

Result<std::unique_ptr<VolatileFile>> MemoryFileSystem::open_volatile_file(const std::string& path,
                                                                           uint64_t /*size_bytes*/) {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(open_file(path, OpenMode::kCreateIfMissing));
  std::shared_ptr<Inode> inode = find_inode(path);
  if (std::exchange(inode->power_loss_count, power_loss_count_) != power_loss_count_) inode->volatile_bytes.clear();
  return std::make_unique<OpenVolatileFile>(*this, std::move(inode));
}

Status MemoryFileSystem::create_directories(const std::string& path) {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(check_running(path));
  std::shared_ptr<Inode> directory = root_;
  for (const std::string_view name : split_path(path)) {
    if (!directory->entries.contains(name)) {
      RETURN_IF_ERROR(begin_mutation(path));
      apply_operation({{directory, std::string(name), std::make_shared<Inode>(Inode{.is_directory = true})}});
      commit_operations(directory);
    }
    directory = directory->entries.find(name)->second;
    if (!directory->is_directory) return make_error(ErrorCode::kIoError, "path={} contains a regular file", path);
  }
  return {};
}

Result<std::vector<std::string>> MemoryFileSystem::list_directory(const std::string& path) {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(check_running(path));
  ASSIGN_OR_RETURN(const auto directory, find_directory(path));
  const auto names = std::views::keys(directory->entries);
  return std::vector<std::string>(names.begin(), names.end());
}

Status MemoryFileSystem::rename_path(const std::string& old_path, const std::string& new_path) {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(begin_mutation(old_path));
  const std::shared_ptr<Inode> inode = find_inode(old_path);
  if (!inode) return make_error(ErrorCode::kNotFound, "path={} does not exist", old_path);
  if (const auto target = find_inode(new_path); target && !target->entries.empty()) {
    return make_error(ErrorCode::kIoError, "path={} is a non-empty directory", new_path);
  }
  ASSIGN_OR_RETURN(const EntryChange removal, prepare_change(old_path, nullptr));
  ASSIGN_OR_RETURN(const EntryChange creation, prepare_change(new_path, inode));
  apply_operation({removal, creation});
  return {};
}

Status MemoryFileSystem::link_file(const std::string& existing_path, const std::string& new_path) {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(begin_mutation(new_path));
  const std::shared_ptr<Inode> inode = find_inode(existing_path);
  if (!inode) return make_error(ErrorCode::kNotFound, "path={} does not exist", existing_path);
  if (find_inode(new_path)) return make_error(ErrorCode::kIoError, "path={} exists", new_path);
  ASSIGN_OR_RETURN(const EntryChange creation, prepare_change(new_path, inode));
  apply_operation({creation});
  return {};
}

Status MemoryFileSystem::remove_path(const std::string& path) {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(check_running(path));
  return find_inode(path) ? remove_tree(path) : Status();
}

Status MemoryFileSystem::sync_directory(const std::string& path) {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(begin_mutation(path));
  ASSIGN_OR_RETURN(const auto directory, find_directory(path));
  if (draw_fault(path, faults_.sync_error_probability)) {
    return make_error(ErrorCode::kIoError, "injected sync error on path={}", path);
  }
  ++sync_count_;
  commit_operations(directory);
  return {};
}

Result<DiskSpace> MemoryFileSystem::get_disk_space(const std::string& path) {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(check_running(path));
  return DiskSpace{capacity_bytes_.value_or(kUnlimitedDiskBytes), get_available_bytes()};
}

Result<std::string> MemoryFileSystem::find_mount_point(const std::string& path) {
  const std::lock_guard lock(mutex_);
  const auto entry = detached_paths_.find(path);
  const bool is_unmounted = entry != detached_paths_.end() && entry->second;
  return path.starts_with(mount_point_) && !is_unmounted ? mount_point_ : "/";
}

void MemoryFileSystem::detach_file(const std::string& path, bool is_unmounted) {
  const std::lock_guard lock(mutex_);
  detached_paths_[path] = is_unmounted;
  if (const std::shared_ptr<Inode> inode = find_inode(path)) ++inode->detachment_count;
}

void MemoryFileSystem::set_faults(Faults faults) {
  const std::lock_guard lock(mutex_);
  faults_ = std::move(faults);
}

Duration MemoryFileSystem::take_read_delay() {
  const std::lock_guard lock(mutex_);
  return std::exchange(pending_read_delay_, {});
}

void MemoryFileSystem::set_capacity(std::optional<uint64_t> capacity_bytes) {
  const std::lock_guard lock(mutex_);
  capacity_bytes_ = capacity_bytes;
}

void MemoryFileSystem::halt() {
  const std::lock_guard lock(mutex_);
  is_halted_ = true;
}

void MemoryFileSystem::halt_after(uint64_t mutation_count, std::function<void()> on_halt) {
  const std::lock_guard lock(mutex_);
  halt_mutation_count_ = mutation_count_ + mutation_count;
  on_halt_ = std::move(on_halt);
}

bool MemoryFileSystem::is_halted() const {
  const std::lock_guard lock(mutex_);
  return is_halted_;
}

void MemoryFileSystem::restart() {
  const std::lock_guard lock(mutex_);
  is_halted_ = false;
  halt_mutation_count_.reset();
  ++boot_count_;
  visit_tree(*root_, [](Inode& inode) { inode.lock_holder = nullptr; });
}

void MemoryFileSystem::lose_power(PowerLossMode mode) {
  const std::lock_guard lock(mutex_);
  unsynced_operations_.remove_if(
      [&](const DirectoryOperation&) { return mode == PowerLossMode::kDropAll || random_.draw_boolean(); });
  commit_operations(nullptr);
  visit_tree(*root_, [](Inode& inode) { inode.link_count = 0; });
  visit_tree(*root_, [&](Inode& inode) {
    ++inode.link_count;
    inode.entries = inode.durable_entries;
    inode.content.lose_power(mode, random_);
  });
  ++power_loss_count_;
  restart();
}

std::vector<std::string> MemoryFileSystem::list_files(const std::string& directory) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> paths;
  for (const auto& [name, child] : get_inode(directory).entries) {
    const std::string path = fmt::format("{}{}{}", directory, directory.ends_with('/') ? "" : "/", name);
    if (!child->is_directory) paths.push_back(path);
    std::ranges::move(list_files(path), std::back_inserter(paths));
  }
  return paths;
}

FileContent MemoryFileSystem::get_content(const std::string& path) const {
  const std::lock_guard lock(mutex_);
  return get_inode(path).content;
}

std::unique_ptr<VolatileFile> MemoryFileSystem::inspect_volatile_file(const std::string& path) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Inode> inode = find_inode(path);
  if (!inode || inode->power_loss_count != power_loss_count_) return nullptr;
  return std::make_unique<OpenVolatileFile>(*this, std::move(inode));
}

uint64_t MemoryFileSystem::get_used_bytes(const std::string& path) const {
  const std::lock_guard lock(mutex_);
  return sum_allocated_bytes(get_inode(path));
}

uint64_t MemoryFileSystem::get_written_bytes_total() const {
  const std::lock_guard lock(mutex_);
  return written_bytes_total_;
}

uint64_t MemoryFileSystem::get_read_bytes_total() const {
  const std::lock_guard lock(mutex_);
  return read_bytes_total_;
}

uint64_t MemoryFileSystem::get_sync_count() const {
  const std::lock_guard lock(mutex_);
  return sync_count_;
}

uint64_t MemoryFileSystem::get_mutation_count() const {
  const std::lock_guard lock(mutex_);
  return mutation_count_;
}

void MemoryFileSystem::write_back(const std::string& path) {
  const std::lock_guard lock(mutex_);
  get_inode(path).content.make_durable();
}

std::function<void()> MemoryFileSystem::flip_bit(const std::string& path, uint64_t offset, unsigned bit_index) {
  const std::lock_guard lock(mutex_);
  FileContent& content = get_inode(path).content;
  const std::shared_ptr<Inode> file = find_inode(path);
  if (!file->corrupt_copies) file->corrupt_copies = std::make_shared<std::vector<std::weak_ptr<Inode>>>(1, file);
  TIDEMARK_CHECK(offset < content.get_size(), "offset={} is past the end of path={}", offset, path);
  content.flip_bit(offset, bit_index);
  constexpr uint64_t kComparedBytes = 8;
  const uint64_t start = round_down(offset, kComparedBytes);
  std::vector<uint8_t> damaged_bytes(std::min(kComparedBytes, content.get_size() - start));
  content.read(start, damaged_bytes);
  return [this, copies = file->corrupt_copies, offset, bit_index, start, damaged_bytes] {
    const std::lock_guard undo_lock(mutex_);
    std::vector<uint8_t> bytes(damaged_bytes.size());
    for (const std::weak_ptr<Inode>& copy : *copies) {
      const std::shared_ptr<Inode> inode = copy.lock();
      if (!inode) continue;
      inode->content.read(start, bytes);
      if (offset < inode->content.get_size() && bytes == damaged_bytes) inode->content.flip_bit(offset, bit_index);
    }
  };
}

MemoryFileSystem::Snapshot MemoryFileSystem::take_snapshot(const std::string& path) const {
  const std::lock_guard lock(mutex_);
  return copy_tree(get_inode(path));
}

void MemoryFileSystem::restore_snapshot(const std::string& path, const Snapshot& snapshot) {
  const std::lock_guard lock(mutex_);
  const Result<EntryChange> change = prepare_change(path, copy_tree(*snapshot));
  TIDEMARK_CHECK(change.has_value(), "{}", change.error().message);
  apply_operation({*change});
  commit_operations(change->directory.lock());
}

std::shared_ptr<Inode> MemoryFileSystem::find_inode(const std::string& path) const {
  std::shared_ptr<Inode> inode = root_;
  for (const std::string_view name : split_path(path)) {
    const auto entry = inode->entries.find(name);
    if (entry == inode->entries.end()) return nullptr;
    inode = entry->second;
  }
  return inode;
}

Inode& MemoryFileSystem::get_inode(const std::string& path) const {
  Inode* inode = find_inode(path).get();
  TIDEMARK_CHECK(inode != nullptr, "path={} does not exist", path);
  return *inode;
}

Result<std::shared_ptr<Inode>> MemoryFileSystem::find_directory(const std::string& path) const {
  std::shared_ptr<Inode> inode = find_inode(path);
  if (!inode || !inode->is_directory) return make_error(ErrorCode::kNotFound, "directory={} does not exist", path);
  return inode;
}

Result<MemoryFileSystem::EntryChange> MemoryFileSystem::prepare_change(const std::string& path,
                                                                       std::shared_ptr<Inode> inode) const {
  const std::vector<std::string_view> names = split_path(path);
  if (names.empty()) return make_error(ErrorCode::kIoError, "path={} is the root directory", path);
  ASSIGN_OR_RETURN(const auto parent, find_directory(path.substr(0, names.back().data() - path.data())));
  return EntryChange{parent, std::string(names.back()), std::move(inode)};
}

void MemoryFileSystem::apply_operation(DirectoryOperation operation) {
  for (const EntryChange& change : operation) {
    Inode::Entries& entries = change.directory.lock()->entries;
    if (entries.contains(change.name)) visit_tree(*entries[change.name], [](Inode& inode) { --inode.link_count; });
    if (change.inode) visit_tree(*change.inode, [](Inode& inode) { ++inode.link_count; });
    set_entry(entries, change.name, change.inode);
  }
  unsynced_operations_.push_back(std::move(operation));
}

// Commits the operations that involve `directory`, or all of them if it is null. Iterating from the newest lets a
// rename between directories include the older operations of both.
void MemoryFileSystem::commit_operations(const std::shared_ptr<Inode>& directory) {
  std::vector<std::shared_ptr<Inode>> directories = {directory, nullptr};
  std::list<DirectoryOperation> selected;
  for (auto next = unsynced_operations_.end(); next != unsynced_operations_.begin();) {
    const auto operation = std::prev(next);
    const auto is_involved = [&](const EntryChange& change) {
      return std::ranges::count(directories, change.directory.lock()) > 0;
    };
    if (directory && std::ranges::none_of(*operation, is_involved)) {
      next = operation;
      continue;
    }
    for (const EntryChange& change : *operation) {
      if (!is_involved(change)) directories.push_back(change.directory.lock());
    }
    selected.splice(selected.begin(), unsynced_operations_, operation);
  }
  for (const EntryChange& change : std::views::join(selected)) {
    if (const auto parent = change.directory.lock()) set_entry(parent->durable_entries, change.name, change.inode);
  }
}

Status MemoryFileSystem::remove_tree(const std::string& path) {
  const Inode& inode = get_inode(path);
  while (!inode.entries.empty()) RETURN_IF_ERROR(remove_tree(path + "/" + inode.entries.begin()->first));
  RETURN_IF_ERROR(begin_mutation(path));
  ASSIGN_OR_RETURN(const EntryChange removal, prepare_change(path, nullptr));
  apply_operation({removal});
  return {};
}

Status MemoryFileSystem::check_running(const std::string& path) const {
  if (is_halted_) return make_error(ErrorCode::kIoError, "the file system of path={} is halted", path);
  return {};
}

Status MemoryFileSystem::begin_mutation(const std::string& path) {
  if (!is_halted_ && halt_mutation_count_ == mutation_count_) {
    is_halted_ = true;
    if (on_halt_) on_halt_();
  }
  RETURN_IF_ERROR(check_running(path));
  ++mutation_count_;
  return {};
}

bool MemoryFileSystem::draw_fault(const std::string& path, double probability) {
  return path.starts_with(faults_.path_prefix) && random_.draw_boolean(probability);
}

uint64_t MemoryFileSystem::get_available_bytes() const {
  const uint64_t total_bytes = capacity_bytes_.value_or(kUnlimitedDiskBytes);
  return total_bytes - std::min(total_bytes, sum_allocated_bytes(*root_));
}

}  // namespace tidemark
