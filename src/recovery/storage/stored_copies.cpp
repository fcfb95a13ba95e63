#include "recovery/storage/stored_copies.h"

#include <charconv>

#include "journal/log/damaged_tail.h"
#include "recovery/legacy/conversions.h"
#include "recovery/storage/copy_directory.h"
#include "recovery/storage/copy_files.h"
#include "recovery/storage/copy_state_file.h"

namespace tidemark {
namespace {

constexpr size_t kIdLength = 16;
constexpr size_t kParentNameLength = 2 * kIdLength + 1;

struct CopyName {
  uint64_t group_id = 0;
  StreamId stream_id = 0;  // Of the parent, if `image_id` is set.
  std::string image_id;
};

std::optional<uint64_t> parse_id(std::string_view text) {
  uint64_t id = 0;
  std::from_chars(text.begin(), text.end(), id, 16);
  return format_id(id) == text ? std::optional(id) : std::nullopt;
}

// By the path of the copy's directory, which may exist only as the previous copy or the suffix.
Result<std::map<std::string, CopyName>> list_copy_names(FileSystem& file_system, const std::string& copies_directory) {
  std::map<std::string, CopyName> copies;
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(copies_directory));
  for (std::string_view name : names) {
    if (name.ends_with(kPreviousCopySuffix)) name.remove_suffix(kPreviousCopySuffix.size());
    if (name.ends_with(kSuffixExtension)) name.remove_suffix(kSuffixExtension.size());
    const bool is_child = name.find(kChildInfix) == kParentNameLength && !name.contains('.');
    if (name.size() != kParentNameLength && !is_child) continue;
    const auto group_id = parse_id(name.substr(0, kIdLength));
    const auto stream_id = parse_id(name.substr(kIdLength + 1, kIdLength));
    if (!group_id || !stream_id) continue;
    copies[fmt::format("{}/{}", copies_directory, name)] = {
        *group_id, *stream_id, std::string(is_child ? name.substr(kParentNameLength + kChildInfix.size()) : "")};
  }
  return copies;
}

// A copy returns to its previous one when it is opened.
Result<pb::StoredCopyState> read_effective_state(FileSystem& file_system, const std::string& directory) {
  Result<pb::StoredCopyState> state = read_copy_state(file_system, directory + kPreviousCopySuffix);
  if (state) return state;
  return read_copy_state(file_system, directory);
}

}  // namespace

Result<StoredCopies> list_stored_copies(FileSystem& file_system, const std::string& copies_directory) {
  ASSIGN_OR_RETURN(auto names, list_copy_names(file_system, copies_directory));
  for (const auto& [path, name] : names) {
    if (name.image_id.empty()) RETURN_IF_ERROR(detach_overlays(file_system, path));
  }
  ASSIGN_OR_RETURN(names, list_copy_names(file_system, copies_directory));
  StoredCopies copies;
  for (const auto& [path, name] : names) {
    const ChildStream child{name.stream_id, name.image_id};
    const StreamId stream_id = name.image_id.empty() ? name.stream_id : child.compute_id();
    copies.group_ids[stream_id] = name.group_id;
    if (name.image_id.empty()) continue;
    copies.children[stream_id] = child;
    if (is_child_unconverted(file_system, path)) {
      copies.unconverted_stream_ids.insert(stream_id);
      copies.child_states[stream_id] = make_converted_state(stream_id);
    }
    if (const auto state = read_copy_state(file_system, path); state && state->view() != 0)
      copies.child_states[stream_id] = *state;
  }
  return copies;
}

Result<pb::GetStoredGroup::Reply> read_stored_copies(FileSystem& file_system,
                                                     const std::map<StreamId, std::string>& directories) {
  pb::GetStoredGroup::Reply reply;
  for (const auto& [stream_id, directory] : directories) {
    Result<pb::StoredCopyState> state = read_effective_state(file_system, directory);
    const bool is_missing = has_error_code(state, ErrorCode::kNotFound);
    // An interrupted creation can leave an empty state file. The catalog shows whether a child was ever written.
    if (is_missing || (has_error_code(state, ErrorCode::kCorruption) && directory.contains(kChildInfix))) {
      ASSIGN_OR_RETURN(const bool has_batch,
                       journal::has_stored_batch(file_system, CopyFiles::get_journal_directory(directory)));
      if (has_batch && is_missing) reply.add_stateless_stream_ids(stream_id);
      if (!has_batch || is_missing) continue;
    }
    if (has_error_code(state, ErrorCode::kCorruption)) state = pb::StoredCopyState();
    RETURN_IF_ERROR(state);
    pb::GetStoredGroup::Reply::Copy& copy = *reply.add_copies();
    copy.set_stream_id(stream_id);
    copy.set_history_id(state->history_id());
    copy.set_view(state->view());
  }
  return reply;
}

Status remove_or_quarantine_copy(FileSystem& file_system, const std::string& directory, uint64_t first_view,
                                 const std::string& suffix) {
  if (!directory.ends_with(kSuffixExtension))
    RETURN_IF_ERROR(remove_or_quarantine_copy(file_system, directory + kSuffixExtension, first_view, suffix));
  if (first_view == 0) return remove_copy(file_system, directory);
  const Result<pb::StoredCopyState> state = read_effective_state(file_system, directory);
  const bool is_superseded = state && state->view() != 0 && state->view() < first_view;
  return is_superseded ? append_copy_suffix(file_system, directory, suffix) : remove_copy(file_system, directory);
}

}  // namespace tidemark
