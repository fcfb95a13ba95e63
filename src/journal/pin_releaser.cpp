#include "journal/pin_releaser.h"

#include "base/units.h"
#include "journal/block_copier.h"

namespace tidemark::journal {
namespace {

constexpr int kMergeStepChunks = 2;
constexpr uint64_t kDeletionStepBytes = 8 * kMebibyte;

}  // namespace

std::set<Gsn> add_revert_targets(const View& view, std::set<Gsn> pins) {
  for (const Revert& revert : view.list_reverts()) pins.insert(revert.target);
  for (const Revert& revert : view.layout->inherited_reverts) pins.insert(revert.target);
  return pins;
}

Status PinReleaser::retire_pins(const std::set<Gsn>& pins) {
  const std::shared_ptr<const View> view = state_.get_view();
  const std::set<Gsn> needed_pins = add_revert_targets(*view, pins);
  const auto is_unneeded = [&](const auto& entry) { return !needed_pins.contains(entry.first); };
  if (std::ranges::none_of(view->layout->pins, is_unneeded)) return {};
  Layout layout = *view->layout;
  std::ranges::copy_if(layout.pins, std::inserter(layout.retired_pins, layout.retired_pins.end()), is_unneeded);
  std::erase_if(layout.pins, is_unneeded);
  return state_.commit_layout(std::move(layout));
}

Result<bool> PinReleaser::merge_retired_pin() {
  const std::shared_ptr<const View> view = state_.get_view();
  if (view->layout->retired_pins.empty()) return false;
  const Gsn retired_pin = view->layout->retired_pins.begin()->first;
  if (const auto newer = view->layout->pins.lower_bound(retired_pin); newer != view->layout->pins.begin()) {
    const Gsn older_pin = std::prev(newer)->first;
    if (cursor_.retired_pin != retired_pin || cursor_.older_pin != older_pin) cursor_ = {retired_pin, older_pin};
    ASSIGN_OR_RETURN(const bool is_merged, merge_next_chunks(*view));
    if (!is_merged) return true;
    TIDEMARK_PROBE("journal_pin_merged");
  }
  Layout layout = *view->layout;
  layout.retired_pins.erase(retired_pin);
  RETURN_IF_ERROR(state_.commit_layout(std::move(layout)));
  state_.wait_for_readers();
  released_pins_.push_back(retired_pin);
  return true;
}

Result<bool> PinReleaser::merge_next_chunks(const View& view) {
  BlockStore& source = *view.layout->retired_pins.at(cursor_.retired_pin);
  BlockStore& target = *view.layout->pins.at(cursor_.older_pin);
  for (int count = 0; count < kMergeStepChunks; ++count) {
    const std::optional<ChunkDescriptor> chunk = source.find_next_chunk(cursor_.volume_id, cursor_.offset);
    if (!chunk) {
      RETURN_IF_ERROR(target.flush());
      return true;
    }
    RETURN_IF_ERROR(inherit_blocks(view, *chunk, source, cursor_.older_pin, target));
    cursor_.volume_id = chunk->volume_id;
    cursor_.offset = chunk->offset + kChunkBytes;
  }
  return false;
}

// A pin's files are fragmented, and a file system that discards each extent as it frees it takes seconds to delete one.
Result<bool> PinReleaser::delete_released_pin() {
  if (released_pins_.empty()) return false;
  const Directory directory = state_.get_directory().get_subdirectory(format_pin_name(released_pins_.back()));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.file_system.list_directory(directory.path));
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const auto file, directory.file_system.open_file(directory.get_path(name), OpenMode::kExisting));
    ASSIGN_OR_RETURN(const FileAttributes attributes, file->get_attributes());
    if (attributes.allocated_bytes <= kDeletionStepBytes) continue;
    const uint64_t step_count = attributes.allocated_bytes / kDeletionStepBytes + 1;
    RETURN_IF_ERROR(file->resize(attributes.size_bytes - attributes.size_bytes / step_count));
    return true;
  }
  RETURN_IF_ERROR(directory.file_system.remove_path(directory.path));
  released_pins_.pop_back();
  return true;
}

}  // namespace tidemark::journal
