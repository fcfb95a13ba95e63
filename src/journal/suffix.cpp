#include "journal/suffix.h"

#include "base/units.h"
#include "journal/journal_state.h"

namespace tidemark {
namespace journal {
namespace {

// Checksums include a file's number, so the two journals use disjoint ranges. The base has the numbers below the first
// constant if it is rebuilt, and at least the second constant of new ones otherwise.
constexpr uint64_t kLowestSuffixFileId = uint64_t{1} << 22;
constexpr uint64_t kReservedFileIdCount = uint64_t{1} << 16;
// A base with higher numbers is rebuilt.
constexpr uint64_t kHighestSuffixFileId = uint64_t{1} << 31;

uint64_t parse_file_id(std::string_view path) {
  return parse_numbered_name(path.substr(0, path.rfind('-') + 1), path).value_or(0);
}

Result<uint64_t> choose_first_file_id(FileSystem& file_system, const std::string& base_directory) {
  const Result<std::vector<std::string>> names = file_system.list_directory(base_directory);
  if (has_error_code(names, ErrorCode::kNotFound)) return kLowestSuffixFileId;
  RETURN_IF_ERROR(names);
  uint64_t file_id = kLowestSuffixFileId;
  for (const std::string& name : *names)
    file_id = std::max(file_id, round_up(parse_file_id(name) + kReservedFileIdCount, kReservedFileIdCount));
  return file_id > kHighestSuffixFileId ? kLowestSuffixFileId : file_id;
}

std::set<std::string> list_layout_paths(const Layout& layout) {
  std::set<std::string> paths = list_layer_paths(layout.layers);
  for (const IndexRun& run : layout.runs) paths.insert(run.file->get_path());
  for (size_t index = 0; index < layout.segments.size(); ++index) paths.insert(layout.segments[index].file->get_path());
  return paths;
}

// Whether the base must first be trimmed to its end, because `suffix` no longer has the start of its log.
bool needs_trimmed_base(const View& suffix) {
  return suffix.get_first_segment_id() != suffix.layout->suffix->first_file_id();
}

Status check_base_fits(const View& base, const View& suffix) {
  const pb::JournalManifest::Suffix& start = *suffix.layout->suffix;
  for (const std::string& path : list_layout_paths(*base.layout)) {
    if (parse_file_id(path) < start.first_file_id()) continue;
    return make_error(ErrorCode::kLimitExceeded, "path={} is not below first_file_id={}", path, start.first_file_id());
  }
  if (base.layout->legacy) return make_error(ErrorCode::kUnavailable, "the journal of 0.3.0 is being converted");
  if (base.layout->floor_gsn > suffix.get_highest_gsn())
    return make_error(ErrorCode::kUnavailable, "the log has not reached floor_gsn={}", base.layout->floor_gsn);
  if (needs_trimmed_base(suffix) && base.layout->applied_gsn < base.get_highest_gsn())
    return make_error(ErrorCode::kUnavailable, "trimming has not reached gsn={}", base.get_highest_gsn());
  return {};
}

// An image stays readable if both journals have kept their part of it.
Result<std::set<Gsn>> combine_pins(const View& base, const View& suffix) {
  std::set<Gsn> pins;
  for (const Gsn pin : base.layout->pins) {
    if (pin <= base.get_highest_gsn() || suffix.check_retained(pin)) pins.insert(pin);
  }
  for (const Gsn pin : suffix.layout->pins) {
    if (base.check_retained(pin)) pins.insert(pin);
  }
  const auto check_target = [&](const Revert& revert) {
    // Otherwise the source of the base's snapshot has already applied the revert.
    return revert.gsn > base.layout->floor_gsn ? base.check_retained(revert.target) : Status();
  };
  for (const Revert& revert : suffix.layout->trimmed_reverts) {
    RETURN_IF_ERROR(check_target(revert));
    // A pin of the base can make the revert active.
    if (revert.target <= base.get_highest_gsn() && base.check_retained(revert.target)) pins.insert(revert.target);
  }
  for (const Revert& revert : suffix.list_reverts()) {
    RETURN_IF_ERROR(check_target(revert));
    if (revert.target < base.get_highest_gsn()) TIDEMARK_PROBE("journal_suffix_reverted_into_base");
    if (revert.target < std::max(base.layout->floor_gsn, suffix.layout->floor_gsn)) pins.insert(revert.target);
  }
  return pins;
}

template <typename T>
void prepend_elements(std::vector<T>& elements, const std::vector<T>& prefix) {
  elements.insert(elements.begin(), prefix.begin(), prefix.end());
}

}  // namespace

Result<Layout> combine_layouts(const View& base, const View& suffix) {
  RETURN_IF_ERROR(check_base_fits(base, suffix));
  const Layout& older = *base.layout;
  Layout layout = *suffix.layout;
  layout.suffix = nullptr;
  ASSIGN_OR_RETURN(layout.pins, combine_pins(base, suffix));
  layout.floor_gsn = std::max(layout.floor_gsn, older.floor_gsn);
  layout.needs_full_merge |= older.needs_full_merge || !layout.trimmed_reverts.empty();
  prepend_elements(layout.layers, older.layers);
  prepend_elements(layout.trimmed_reverts, older.trimmed_reverts);
  layout.repairs.insert(older.repairs.begin(), older.repairs.end());
  layout.volume_ids.insert(older.volume_ids.begin(), older.volume_ids.end());
  layout.inherited_reverts = older.inherited_reverts;
  if (needs_trimmed_base(suffix)) {
    TIDEMARK_PROBE("journal_trimmed_suffix_completed");
    std::erase_if(layout.inherited_reverts, [&](const Revert& revert) { return revert.gsn <= layout.applied_gsn; });
    return layout;
  }
  layout.applied_gsn = older.applied_gsn;
  layout.largest_reencoded_bytes = older.largest_reencoded_bytes;
  prepend_elements(layout.runs, older.runs);
  prepend_elements(layout.reverts, older.reverts);
  const SegmentSequence newer_segments = std::exchange(layout.segments, older.segments);
  for (size_t index = 0; index < newer_segments.size(); ++index) layout.add_segment(newer_segments[index]);
  return layout;
}

Status link_layout_files(const Directory& directory, Layout& layout) {
  for (const std::string& path : list_layout_paths(layout)) {
    const std::string link_path = directory.get_path(path.substr(path.rfind('/') + 1));
    if (link_path == path) continue;
    RETURN_IF_ERROR(directory.file_system.remove_path(link_path));  // Of an earlier attempt.
    RETURN_IF_ERROR(directory.file_system.link_file(path, link_path));
  }
  for (auto& layer : layout.layers) {
    ASSIGN_OR_RETURN(layer, Layer::open(directory, layer->get_descriptor()));
  }
  for (IndexRun& run : layout.runs) run = IndexRun::open(directory, run.descriptor, RunKind::kLog);
  const SegmentSequence segments = std::exchange(layout.segments, {});
  for (size_t index = 0; index < segments.size(); ++index)
    layout.add_segment(Segment::open(directory, segments[index].descriptor));
  return directory.sync();
}

}  // namespace journal

Status StreamJournal::create_suffix(FileSystem& file_system, const std::string& directory,
                                    const pb::StreamSummary& start, const std::string& base_directory) {
  ASSIGN_OR_RETURN(const uint64_t first_file_id, journal::choose_first_file_id(file_system, base_directory));
  pb::JournalManifest manifest = journal::Layout{.applied_gsn = from_proto(start.highest_gsn())}.encode();
  manifest.set_first_tail_segment_id(first_file_id);
  manifest.mutable_suffix()->set_first_file_id(first_file_id);
  *manifest.mutable_suffix()->mutable_start() = start;
  manifest.mutable_suffix()->mutable_start()->clear_ranges();
  const journal::Directory target{file_system, make_journal_cache(0), directory};
  RETURN_IF_ERROR(journal::begin_initialization(target));
  return journal::finish_initialization(target, manifest, start);
}

}  // namespace tidemark
