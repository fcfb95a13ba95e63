#include "recovery/storage/overlay_set.h"

#include <charconv>
#include <set>

#include "base/check.h"
#include "base/units.h"
#include "protocol/gsn.h"
#include "recovery/storage/copy_state_file.h"

namespace tidemark {
namespace {

// An overlay is renamed to this entry of its directory before its removal, so that a crash leaves no partial overlay.
constexpr const char* kRemovedOverlaySuffix = "/removed";
constexpr size_t kMaximumRunCount = 1024;
constexpr uint64_t kMaximumReadBytes = kMebibyte;

std::optional<pb::OverlayId> parse_overlay_id(std::string_view name) {
  const size_t first_separator = name.find('+');
  const size_t second_separator = name.find('+', first_separator + 1);
  if (second_separator == std::string_view::npos) return std::nullopt;
  VolumeId volume_id = 0;
  const Result<Gsn> at = parse_gsn(name.substr(first_separator + 1, second_separator - first_separator - 1));
  if (!at || std::from_chars(name.begin(), name.begin() + first_separator, volume_id).ec != std::errc()) {
    return std::nullopt;
  }
  pb::OverlayId overlay_id;
  overlay_id.set_image_id(std::string(name.substr(second_separator + 1)));
  overlay_id.set_volume_id(volume_id);
  *overlay_id.mutable_at() = to_proto(*at);
  return overlay_id;
}

// Applies the part of `write` that is in `extent`.
Status write_part(ImageOverlay& overlay, const OverlayWrite& write, Extent extent) {
  if (write.is_lost) return overlay.mark_lost(extent);
  if (write.data.empty()) return overlay.write_zeros(extent);
  return overlay.write(extent.offset,
                       write.data.get_span().subspan(extent.offset - write.extent.offset, extent.length));
}

}  // namespace

std::string format_overlay_id(const pb::OverlayId& overlay_id) {
  return fmt::format("{}+{}+{}", overlay_id.volume_id(), from_proto(overlay_id.at()), overlay_id.image_id());
}

BufferChain encode_overlay_writes(const std::vector<OverlayWrite>& writes, OverlayWriteMessages& messages) {
  BufferChain payload;
  for (const OverlayWrite& write : writes) {
    pb::OverlayUpdate::Write& message = *messages.Add();
    *message.mutable_overlay() = write.overlay_id;
    *message.mutable_extent() = to_proto(write.extent);
    message.set_is_zeros(write.data.empty());
    message.set_is_lost(write.is_lost);
    if (!write.data.empty()) payload.push_back(write.data);
  }
  return payload;
}

Result<std::vector<OverlayWrite>> decode_overlay_writes(const OverlayWriteMessages& messages, Buffer payload) {
  std::vector<OverlayWrite> writes;
  for (const pb::OverlayUpdate::Write& message : messages) {
    RETURN_IF_ERROR(validate_name("image", message.overlay().image_id()));
    const uint64_t length = message.is_zeros() ? 0 : message.extent().length();
    if (length > payload.size()) {
      return make_error(ErrorCode::kInvalidArgument, "length={} exceeds payload_bytes={}", length, payload.size());
    }
    writes.push_back(
        {message.overlay(), from_proto(message.extent()), payload.get_slice(0, length), message.is_lost()});
    payload = payload.get_suffix(length);
  }
  return writes;
}

Error OverlaySet::Entry::make_damage_error() const {
  return {has_no_source ? ErrorCode::kLostData : ErrorCode::kCorruption,
          fmt::format("the writes to image={} are damaged: {}", state.id().image_id(), damage.value_or(""))};
}

void OverlaySet::Entry::mark_incomplete(std::string cause) {
  TIDEMARK_PROBE("copy_overlay_incomplete");
  if (!damage) damage = std::move(cause);
  state.set_is_incomplete(true);
  state.set_is_exact(false);
  overlay.reset();
  is_modified = true;
}

void OverlaySet::Entry::collect_corrupt_extents() {
  if (!overlay) return;
  for (const Extent extent : overlay->take_damaged_extents()) corrupt_extents.add(extent);
}

OverlaySet::OverlaySet(FileSystem& file_system, std::string copy_directory, std::shared_ptr<JournalCache> cache,
                       BaseReader read_base)
    : file_system_(file_system),
      cache_(std::move(cache)),
      copy_directory_(std::move(copy_directory)),
      directory_(copy_directory_ + "/overlays"),
      read_base_(std::move(read_base)) {}

Status OverlaySet::load(uint64_t stored_version) {
  const std::scoped_lock directory_lock(directory_mutex_);
  RETURN_IF_ERROR(file_system_.create_directories(directory_));
  RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  RETURN_IF_ERROR(file_system_.remove_path(directory_ + kRemovedOverlaySuffix));
  ASSIGN_OR_RETURN(const auto states, read_overlay_states(file_system_, copy_directory_));
  for (const auto& [index, state] : states)
    entries_[format_overlay_id(state.id())] = {.state = state, .list_index = index};
  ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  for (const std::string& name : names) {
    const std::optional<pb::OverlayId> overlay_id = parse_overlay_id(name);
    if (overlay_id && !entries_.contains(name)) find_or_add_entry(*overlay_id).state.set_version(stored_version);
  }
  for (auto& [name, entry] : entries_) RETURN_IF_ERROR(load_overlay(entry, std::ranges::binary_search(names, name)));
  return {};
}

// No other thread has the set yet.
Status OverlaySet::load_overlay(Entry& entry, bool has_directory) {
  if (!has_directory || entry.state.is_incomplete()) {
    entry.mark_incomplete(has_directory ? "this copy lacks some of them" : "their directory is missing");
    return {};
  }
  const Result<std::shared_ptr<ImageOverlay>> overlay = open_files(entry.state.id());
  if (has_error_code(overlay, ErrorCode::kCorruption)) {
    entry.mark_incomplete(overlay.error().message);
    return {};
  }
  ASSIGN_OR_RETURN(entry.overlay, overlay);
  ASSIGN_OR_RETURN(const bool has_revision, entry.overlay->load_revision());
  const uint64_t revision = entry.overlay->get_revision();
  if (!has_revision || revision != entry.state.table_revision()) entry.state.set_is_exact(false);
  if (has_revision && revision < entry.state.table_revision()) {
    entry.mark_incomplete(
        fmt::format("their files have revision={}, below revision={}", revision, entry.state.table_revision()));
    return {};
  }
  // An unlisted overlay without blocks is from a first write that was never flushed.
  if (revision == 0 && !entry.state.is_exact()) entry.state.set_version(0);
  Status status = entry.overlay->check_files();
  if (!has_error_code(status, ErrorCode::kCorruption)) return status;
  entry.damage = status.error().message;  // The blocks of its other files stay readable.
  return {};
}

OverlaySet::Entry& OverlaySet::find_or_add_entry(const pb::OverlayId& overlay_id) {
  const std::string name = format_overlay_id(overlay_id);
  if (const auto entry = entries_.find(name); entry != entries_.end()) return entry->second;
  std::set<size_t> used_indexes;
  for (const auto& [other_name, other] : entries_) used_indexes.insert(other.list_index);
  Entry entry;
  *entry.state.mutable_id() = overlay_id;
  while (used_indexes.contains(entry.list_index)) ++entry.list_index;
  const std::scoped_lock lock(mutex_);
  return entries_[name] = std::move(entry);
}

Result<std::shared_ptr<ImageOverlay>> OverlaySet::open_files(const pb::OverlayId& overlay_id) {
  return ImageOverlay::open(file_system_, directory_ + "/" + format_overlay_id(overlay_id), cache_,
                            std::bind_front(read_base_, overlay_id));
}

Result<std::shared_ptr<ImageOverlay>> OverlaySet::find_overlay(const pb::OverlayId& overlay_id) {
  const std::string name = format_overlay_id(overlay_id);
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(name);
  if (entry == entries_.end()) return nullptr;
  if (entry->second.state.is_incomplete()) return std::unexpected(entry->second.make_damage_error());
  return entry->second.overlay;
}

Result<std::vector<OverlayWrite>> OverlaySet::read_blocks(const pb::ReadOverlay& request) {
  {
    const std::scoped_lock lock(mutex_);
    const auto entry = entries_.find(format_overlay_id(request.id()));
    const uint64_t version = entry == entries_.end() ? 0 : entry->second.state.version();
    if (version < request.minimum_version()) {
      return make_error(ErrorCode::kNotFound, "the overlay has version={}, below minimum_version={}", version,
                        request.minimum_version());
    }
  }
  ASSIGN_OR_RETURN(const auto overlay, find_overlay(request.id()));
  std::vector<OverlayWrite> writes;
  uint64_t offset = round_down(request.offset(), kOverlayBlockBytes);
  uint64_t remaining_bytes = round_down(std::min(request.maximum_bytes(), kMaximumReadBytes), kOverlayBlockBytes);
  while (overlay && remaining_bytes != 0 && writes.size() < kMaximumRunCount) {
    ASSIGN_OR_RETURN(ImageOverlay::Run run, overlay->read_next_run(offset, remaining_bytes));
    if (run.extent.length == 0) break;
    offset = run.extent.get_end();
    remaining_bytes -= std::max<uint64_t>(run.data.size(), kOverlayBlockBytes);
    writes.push_back({request.id(), run.extent, std::move(run.data), run.is_lost});
  }
  return writes;
}

Status OverlaySet::apply_write(const OverlayWrite& write) {
  if (!entries_.contains(format_overlay_id(write.overlay_id))) {
    ASSIGN_OR_RETURN(auto overlay, open_files(write.overlay_id));
    Entry& entry = find_or_add_entry(write.overlay_id);
    const std::scoped_lock lock(mutex_);
    entry.overlay = std::move(overlay);
    entry.state.set_is_exact(true);
  }
  Entry& entry = find_or_add_entry(write.overlay_id);
  // Without a replacement, the write is skipped, and the overlay's version says that the source must have it.
  const Status status = entry.overlay ? write_part(*entry.overlay, write, write.extent) : Status();
  if (!has_error_code(status, ErrorCode::kCorruption)) return status;
  const std::scoped_lock lock(mutex_);
  entry.mark_incomplete(status.error().message);
  return {};
}

Status OverlaySet::apply_writes(const std::vector<OverlayWrite>& writes, uint64_t version) {
  const std::scoped_lock directory_lock(directory_mutex_);
  Status status;
  for (auto write = writes.begin(); status && write != writes.end(); ++write) status = apply_write(*write);
  const std::scoped_lock lock(mutex_);
  for (const OverlayWrite& write : writes) {
    const auto entry = entries_.find(format_overlay_id(write.overlay_id));
    if (entry == entries_.end()) continue;
    entry->second.is_modified = true;
    if (status && version != 0) {
      entry->second.state.set_version(version);
    } else {
      entry->second.state.set_is_exact(false);
    }
  }
  return status;
}

void OverlaySet::apply_state(const pb::OverlayState& state) {
  const std::scoped_lock directory_lock(directory_mutex_);
  Entry& entry = find_or_add_entry(state.id());
  const std::scoped_lock lock(mutex_);
  const bool is_usable = entry.overlay && !entry.state.is_incomplete();
  if (state.is_incomplete() && is_usable && entry.state.version() >= state.version()) return;
  if (state.is_incomplete() || !is_usable) entry.mark_incomplete("this copy lacks some of them");
  const bool is_exact = state.is_exact() && !entry.state.is_incomplete();
  entry.is_modified |= entry.state.version() != state.version() || entry.state.is_exact() != is_exact;
  entry.state.set_version(state.version());
  entry.state.set_is_exact(is_exact);
}

void OverlaySet::define_version(uint64_t version) {
  const std::scoped_lock lock(directory_mutex_, mutex_);
  for (auto& [name, entry] : entries_) {
    // The other copies supply a table sector only for a version that they have.
    entry.collect_corrupt_extents();
    if (entry.state.is_exact() || entry.damage || !entry.corrupt_extents.is_empty()) continue;
    entry.state.set_version(version);
    entry.state.set_is_exact(true);
    entry.is_modified = true;
  }
}

Status OverlaySet::write_list_slot(size_t index, const std::optional<pb::OverlayState>& state) {
  if (!state_file_) {
    ASSIGN_OR_RETURN(state_file_, file_system_.open_file(get_state_path(copy_directory_), OpenMode::kExisting));
  }
  return write_overlay_state(*state_file_, index, state);
}

Status OverlaySet::flush_entry(Entry& entry) {
  if (entry.overlay) RETURN_IF_ERROR(entry.overlay->flush());
  // The revision of damaged files is unknown.
  const uint64_t revision =
      entry.damage || !entry.overlay ? entry.state.table_revision() : entry.overlay->get_revision();
  {
    const std::scoped_lock lock(mutex_);
    entry.state.set_table_revision(revision);
  }
  RETURN_IF_ERROR(write_list_slot(entry.list_index, entry.state));
  entry.is_modified = false;
  return {};
}

Status OverlaySet::commit_entry(Entry& entry) {
  RETURN_IF_ERROR(flush_entry(entry));
  return state_file_->sync();
}

Status OverlaySet::flush() {
  const std::scoped_lock directory_lock(directory_mutex_);
  for (auto& [name, entry] : entries_) {
    if (entry.is_modified) RETURN_IF_ERROR(flush_entry(entry));
  }
  return {};
}

Status OverlaySet::remove_files(const std::string& name) {
  const std::string removed_path = directory_ + kRemovedOverlaySuffix;
  RETURN_IF_ERROR(file_system_.create_directories(directory_));
  RETURN_IF_ERROR(file_system_.remove_path(removed_path));
  const Status renamed = file_system_.rename_path(directory_ + "/" + name, removed_path);
  if (!has_error_code(renamed, ErrorCode::kNotFound)) RETURN_IF_ERROR(renamed);
  // A power loss could otherwise undo the rename and leave a partial overlay.
  RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  return file_system_.remove_path(removed_path);
}

Status OverlaySet::remove_overlay(const pb::OverlayId& overlay_id) {
  const std::string name = format_overlay_id(overlay_id);
  const std::scoped_lock directory_lock(directory_mutex_);
  const auto entry = entries_.find(name);
  if (entry == entries_.end()) return {};
  const std::shared_ptr<ImageOverlay> overlay = entry->second.overlay;  // Its files are closed without the mutex.
  {
    const std::scoped_lock lock(mutex_);
    entry->second.mark_incomplete("the image is closed");
  }
  RETURN_IF_ERROR(remove_files(name));
  RETURN_IF_ERROR(write_list_slot(entry->second.list_index, std::nullopt));
  const std::scoped_lock lock(mutex_);
  entries_.erase(entry);
  return {};
}

Status OverlaySet::check_files() {
  for (const pb::OverlayState& state : list_states()) {
    const std::scoped_lock directory_lock(directory_mutex_);
    const auto entry = entries_.find(format_overlay_id(state.id()));
    if (entry == entries_.end() || entry->second.damage || !entry->second.overlay) continue;
    const Status status = entry->second.overlay->check_files();
    if (!status && status.error().code != ErrorCode::kCorruption) return status;
    const std::scoped_lock lock(mutex_);
    if (!status) entry->second.damage = status.error().message;
  }
  return {};
}

Result<bool> OverlaySet::scrub(uint64_t maximum_bytes) {
  for (const pb::OverlayState& state : list_states()) {
    const std::string name = format_overlay_id(state.id());
    const std::shared_ptr<ImageOverlay> overlay = find_overlay(state.id()).value_or(nullptr);
    if (!overlay || state.is_incomplete() || name < scrubbed_name_) continue;
    if (std::exchange(scrubbed_name_, name) != name) scrub_offset_ = 0;
    while (true) {
      if (maximum_bytes < kOverlayBlockBytes) return false;
      const Result<ImageOverlay::Run> run =
          overlay->read_next_run(scrub_offset_, round_down(maximum_bytes, kOverlayBlockBytes));
      if (has_error_code(run, ErrorCode::kCorruption)) return false;  // The next call follows its repair.
      RETURN_IF_ERROR(run);
      if (run->extent.length == 0) break;
      scrub_offset_ = run->extent.get_end();
      maximum_bytes -= std::max<uint64_t>(run->data.size(), kOverlayBlockBytes);
    }
  }
  scrubbed_name_.clear();
  return true;
}

Result<bool> OverlaySet::repair_block(const pb::OverlayId& overlay_id, uint64_t offset, ByteSpan source) {
  const std::scoped_lock directory_lock(directory_mutex_);
  const auto found = entries_.find(format_overlay_id(overlay_id));
  if (found == entries_.end() || !found->second.overlay) return true;
  Entry& entry = found->second;
  const Result<bool> is_repaired = entry.overlay->repair_block(offset, source);
  if (has_error_code(is_repaired, ErrorCode::kCorruption))
    return make_error(ErrorCode::kUnavailable, "the table is corrupt too");
  if (!is_repaired.value_or(false)) return is_repaired;
  {
    const std::scoped_lock lock(mutex_);
    if (source.empty()) entry.state.set_is_exact(false);
    entry.corrupt_extents.remove({offset, kOverlayBlockBytes});
  }
  RETURN_IF_ERROR(commit_entry(entry));
  return true;
}

Status OverlaySet::check_table(const pb::OverlayId& overlay_id, Extent extent) {
  const std::shared_ptr<ImageOverlay> overlay = find_overlay(overlay_id).value_or(nullptr);
  if (overlay) RETURN_IF_ERROR(overlay->list_unwritten_extents(extent));
  return {};
}

Status OverlaySet::replace_sector(const pb::OverlayId& overlay_id, uint64_t offset,
                                  const std::vector<ImageOverlay::Run>& runs) {
  const std::scoped_lock directory_lock(directory_mutex_);
  const auto found = entries_.find(format_overlay_id(overlay_id));
  if (found == entries_.end() || !found->second.overlay || found->second.state.is_incomplete()) return {};
  Entry& entry = found->second;
  RETURN_IF_ERROR(entry.overlay->replace_sector(offset, runs));
  {
    const std::scoped_lock lock(mutex_);
    entry.state.set_is_exact(false);
    entry.collect_corrupt_extents();
    entry.corrupt_extents.remove({offset, ImageOverlay::kSectorBytes});
  }
  return commit_entry(entry);
}

Result<uint64_t> OverlaySet::begin_replacement(const pb::OverlayId& overlay_id) {
  const std::string name = format_overlay_id(overlay_id);
  const std::scoped_lock directory_lock(directory_mutex_);
  const auto found = entries_.find(name);
  if (found == entries_.end()) return make_error(ErrorCode::kConflict, "the overlay was removed");
  Entry& entry = found->second;
  {
    const std::scoped_lock lock(mutex_);
    entry.mark_incomplete("");
    entry.corrupt_extents = {};
  }
  RETURN_IF_ERROR(commit_entry(entry));
  RETURN_IF_ERROR(remove_files(name));
  ASSIGN_OR_RETURN(auto overlay, open_files(overlay_id));
  const std::scoped_lock lock(mutex_);
  entry.overlay = std::move(overlay);
  return entry.state.version();
}

Status OverlaySet::fill_replacement(const pb::OverlayId& overlay_id, const std::vector<OverlayWrite>& writes) {
  const std::scoped_lock directory_lock(directory_mutex_);
  const auto found = entries_.find(format_overlay_id(overlay_id));
  if (found == entries_.end() || !found->second.overlay) {
    return make_error(ErrorCode::kConflict, "the replacement of the overlay was interrupted");
  }
  Entry& entry = found->second;
  for (const OverlayWrite& write : writes) {
    ASSIGN_OR_RETURN(const auto parts, entry.overlay->list_unwritten_extents(write.extent));
    for (const Extent part : parts) RETURN_IF_ERROR(write_part(*entry.overlay, write, part));
  }
  if (!writes.empty()) return {};
  RETURN_IF_ERROR(entry.overlay->flush());
  {
    const std::scoped_lock lock(mutex_);
    entry.state.set_is_incomplete(false);
    entry.damage.reset();
    entry.has_no_source = false;
  }
  return commit_entry(entry);
}

void OverlaySet::set_has_no_source(const pb::OverlayId& overlay_id, bool has_no_source) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(format_overlay_id(overlay_id));
  if (entry != entries_.end()) entry->second.has_no_source = has_no_source;
}

Status OverlaySet::check_writable(const pb::OverlayId& overlay_id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(format_overlay_id(overlay_id));
  if (entry == entries_.end() || !entry->second.damage) return {};
  Error error = entry->second.make_damage_error();
  if (!entry->second.has_no_source) error.code = ErrorCode::kUnavailable;
  return std::unexpected(std::move(error));
}

std::vector<OverlayDamage> OverlaySet::list_damages() {
  const std::scoped_lock lock(mutex_);
  std::vector<OverlayDamage> damages;
  for (auto& [name, entry] : entries_) {
    if (entry.damage) {
      damages.push_back({entry.state, *entry.damage, {}, entry.has_no_source});
    } else if (entry.overlay) {
      entry.collect_corrupt_extents();
      if (entry.corrupt_extents.is_empty()) continue;
      damages.push_back({entry.state, "a block fails its checksum", entry.corrupt_extents.list_extents()});
    }
  }
  return damages;
}

std::vector<pb::OverlayState> OverlaySet::list_states() {
  const std::scoped_lock lock(mutex_);
  std::vector<pb::OverlayState> states;
  for (const auto& [name, entry] : entries_)
    states.emplace_back(entry.state).set_is_incomplete(entry.damage.has_value());
  return states;
}

std::map<std::string, uint64_t> OverlaySet::list_allocated_bytes() {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, uint64_t> sizes;
  for (const auto& [name, entry] : entries_) {
    if (entry.overlay) sizes[entry.state.id().image_id()] += entry.overlay->get_allocated_bytes();
  }
  return sizes;
}

}  // namespace tidemark
