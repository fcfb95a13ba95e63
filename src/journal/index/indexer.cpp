#include "journal/index/indexer.h"

#include "base/units.h"
#include "journal/layers/compaction_policy.h"

namespace tidemark::journal {
namespace {

constexpr size_t kIndexerMergeFanIn = 4;
constexpr size_t kMergeStepEntries = 512 * 1024;
constexpr uint32_t kMergeReadPages = 64;
constexpr uint64_t kRebuildStepBytes = 256 * kMebibyte;

// Returns the oldest kIndexerMergeFanIn consecutive runs of the lowest tier that has so many, or none.
std::span<const IndexRun> choose_merge_inputs(std::span<const IndexRun> runs) {
  std::span<const IndexRun> best;
  for (size_t first = 0; first + kIndexerMergeFanIn <= runs.size(); ++first) {
    const std::span<const IndexRun> candidate = runs.subspan(first, kIndexerMergeFanIn);
    const uint32_t tier = candidate.front().descriptor.tier;
    if (!std::ranges::all_of(candidate, [&](const IndexRun& run) { return run.descriptor.tier == tier; })) continue;
    if (best.empty() || tier < best.front().descriptor.tier) best = candidate;
  }
  return best;
}

std::vector<IndexEntry> merge_segment_entries(const SegmentList& segments) {
  Segment merged;
  for (const auto& segment : segments) {
    for (const auto& run : segment->runs) merged.add_run(run);
  }
  if (merged.runs.empty()) return {};
  std::shared_ptr<const MemoryRun> total = merged.runs.back();
  for (auto run = std::next(merged.runs.rbegin()); run != merged.runs.rend(); ++run) {
    total = std::make_shared<const MemoryRun>(**run, *total);
  }
  return total->get_entries();
}

}  // namespace

// A merge of runs that proceeds in steps, so that a large one does not delay trimming.
class Indexer::Merge {
 public:
  Merge(std::span<const IndexRun> inputs, RunWriter writer, std::string output_path)
      : writer_(std::move(writer)), output_path_(std::move(output_path)) {
    for (const IndexRun& run : inputs) inputs_.push_back({run});
  }

  const std::string& get_output_path() const { return output_path_; }
  std::set<uint64_t> get_input_ids() const {
    std::set<uint64_t> ids;
    for (const Input& input : inputs_) ids.insert(input.run.descriptor.id);
    return ids;
  }

  // Returns the merged run once it is complete. Entries at or below `applied_gsn` are dropped.
  Result<std::optional<IndexRun>> run_step(Gsn applied_gsn, DamageLog& damage_log) {
    for (size_t count = 0; count < kMergeStepEntries; ++count) {
      Input* lowest = nullptr;
      for (Input& input : inputs_) {
        if (input.is_drained()) RETURN_IF_ERROR(refill_input(input, applied_gsn, damage_log));
        if (!input.is_drained() && (lowest == nullptr || input.get_entry() < lowest->get_entry())) lowest = &input;
      }
      if (lowest == nullptr) return writer_.finish();
      RETURN_IF_ERROR(writer_.add_entry(lowest->get_entry()));
      ++lowest->entry_index;
    }
    return std::nullopt;
  }

 private:
  struct Input {
    bool is_drained() const { return entry_index == entries.size(); }
    const IndexEntry& get_entry() const { return entries[entry_index]; }

    IndexRun run;
    uint32_t next_page_index = 0;
    std::vector<IndexEntry> entries;
    size_t entry_index = 0;
  };

  static Status refill_input(Input& input, Gsn applied_gsn, DamageLog& damage_log) {
    const RunDescriptor& descriptor = input.run.descriptor;
    const Gsn after_gsn = std::max(descriptor.after_gsn, applied_gsn);
    // Trimming has removed the file of a run that it passed.
    while (input.is_drained() && input.next_page_index < descriptor.page_count && after_gsn < descriptor.last_gsn) {
      auto entries = input.run.read_entries(input.next_page_index, kMergeReadPages);
      if (has_error_code(entries, ErrorCode::kCorruption)) damage_log.record_run_damage(descriptor.id);
      RETURN_IF_ERROR(entries);
      input.entries = *std::move(entries);
      std::erase_if(input.entries, [&](const IndexEntry& entry) {
        return entry.key.gsn <= after_gsn || entry.key.gsn > descriptor.last_gsn;
      });
      input.entry_index = 0;
      input.next_page_index += kMergeReadPages;
    }
    return {};
  }

  std::vector<Input> inputs_;
  RunWriter writer_;
  std::string output_path_;
};

Indexer::Indexer(JournalState& state) : state_(state) {}
Indexer::~Indexer() = default;

uint64_t Indexer::allocate_run_id() {
  const std::shared_ptr<const View> view = state_.get_view();
  for (const IndexRun& run : view->layout->runs) next_run_id_ = std::max(next_run_id_, run.descriptor.id + 1);
  if (view->layout->suffix) next_run_id_ = std::max<uint64_t>(next_run_id_, view->layout->suffix->first_file_id());
  return next_run_id_++;
}

Result<std::optional<IndexRun>> Indexer::write_run(const SegmentList& segments, std::set<VolumeId>& volume_ids) {
  const std::vector<IndexEntry> entries = merge_segment_entries(segments);
  if (entries.empty()) return std::nullopt;
  const RunDescriptor descriptor{.id = allocate_run_id(),
                                 .after_gsn = segments.front()->descriptor.start.last_gsn,
                                 .last_gsn = segments.back()->descriptor.total.last_gsn};
  ASSIGN_OR_RETURN(RunWriter writer, RunWriter::create(state_.get_directory(), descriptor, RunKind::kLog));
  for (const IndexEntry& entry : entries) {
    volume_ids.insert(volume_ids.end(), entry.key.volume_id);
    RETURN_IF_ERROR(writer.add_entry(entry));
  }
  return writer.finish();
}

Result<bool> Indexer::index_sealed_segments(Gsn reencoding_start) {
  const SegmentList tail = state_.get_view()->tail;
  size_t count = 0;
  uint64_t output_bytes = 0;
  bool has_reencoded = false;
  while (!has_reencoded && count < std::min(tail.size() - 1, kMaximumIndexedSegments)) {
    output_bytes += 2 * tail[count]->descriptor.total.record_count * sizeof(IndexEntry);
    if (output_bytes > get_write_budget_bytes(state_.get_available_bytes())) break;
    ASSIGN_OR_RETURN(has_reencoded, reencoder_.try_reencode(tail[count++]->descriptor.id, reencoding_start));
  }
  if (count == 0) return false;
  const std::shared_ptr<const View> view = state_.get_view();
  const SegmentList sealed(view->tail.begin(), view->tail.begin() + static_cast<ptrdiff_t>(count));
  Layout layout = *view->layout;
  ASSIGN_OR_RETURN(const std::optional<IndexRun> run, write_run(sealed, layout.volume_ids));
  if (run) layout.runs.push_back(*run);
  if (has_reencoded) {
    layout.largest_reencoded_bytes =
        std::max(layout.largest_reencoded_bytes, tail[count - 1]->descriptor.total.end_offset);
  }
  for (const auto& segment : sealed) {
    RETURN_IF_ERROR(write_segment_footer(*segment));
    if (has_entry_footer(segment->descriptor))
      RETURN_IF_ERROR(write_entry_footer(*segment, merge_segment_entries({segment})));
    ASSIGN_OR_RETURN(const auto file, segment->file->open());
    RETURN_IF_ERROR(
        file->sync());  // A repair of a batch header needs the footer, and that damage prevents its rebuild.
    layout.add_segment({segment->descriptor, segment->file});
    layout.reverts.insert(layout.reverts.end(), segment->reverts.begin(), segment->reverts.end());
  }
  layout.first_tail_segment_id = sealed.back()->descriptor.id + 1;
  state_.stage_layout(std::move(layout));
  return true;
}

Result<bool> Indexer::rebuild_damaged_run() {
  const std::shared_ptr<const View> view = state_.get_view();
  const auto is_damaged = [&](const IndexRun& run) {
    return state_.get_damage_log().is_run_damaged(run.descriptor.id);
  };
  if (std::ranges::none_of(view->layout->runs, is_damaged)) return false;
  Layout layout = *view->layout;
  auto damaged = std::ranges::find_if(layout.runs, is_damaged);
  TIDEMARK_PROBE("journal_index_rebuilt");
  RETURN_IF_ERROR(cancel_merge());

  // The oldest segments of the damaged run get a new run, and the damaged one shrinks.
  RunDescriptor& descriptor = damaged->descriptor;
  const size_t first = view->find_segment([&](const LogSpan& total) { return total.last_gsn > descriptor.after_gsn; });
  size_t end = first;
  for (uint64_t bytes = 0; bytes < kRebuildStepBytes && descriptor.after_gsn < descriptor.last_gsn; ++end) {
    const LogSpan& total = layout.segments[end].descriptor.total;
    bytes += total.end_offset;
    descriptor.after_gsn = total.last_gsn;
  }
  ASSIGN_OR_RETURN(const SegmentList segments,
                   rescan_segments(layout.segments.list_segments(first, end), state_.get_damage_log()));
  ASSIGN_OR_RETURN(const std::optional<IndexRun> run, write_run(segments, layout.volume_ids));
  if (descriptor.after_gsn >= descriptor.last_gsn) damaged = layout.runs.erase(damaged);
  if (run) layout.runs.insert(damaged, *run);
  RETURN_IF_ERROR(state_.commit_layout(std::move(layout)));
  record_replaced_runs(*view->layout);
  RETURN_IF_ERROR(remove_replaced_runs());
  return true;
}

Result<bool> Indexer::continue_merge() {
  const std::shared_ptr<const Layout> layout = state_.get_view()->layout;
  DamageLog& damage_log = state_.get_damage_log();
  if (!merge_) {
    const std::span<const IndexRun> inputs = choose_merge_inputs(layout->runs);
    const auto is_damaged = [&](const IndexRun& run) { return damage_log.is_run_damaged(run.descriptor.id); };
    if (inputs.empty() || std::ranges::any_of(inputs, is_damaged)) return false;
    uint64_t output_bytes = 0;
    for (const IndexRun& input : inputs) output_bytes += input.get_file_bytes();
    if (output_bytes > get_write_budget_bytes(state_.get_available_bytes())) return false;
    const RunDescriptor descriptor{.id = allocate_run_id(),
                                   .tier = inputs.front().descriptor.tier + 1,
                                   .after_gsn = inputs.front().descriptor.after_gsn,
                                   .last_gsn = inputs.back().descriptor.last_gsn};
    const Directory& directory = state_.get_directory();
    ASSIGN_OR_RETURN(RunWriter writer, RunWriter::create(directory, descriptor, RunKind::kLog));
    merge_ = std::make_unique<Merge>(inputs, std::move(writer),
                                     directory.get_path(format_numbered_name(kRunPrefix, descriptor.id)));
  }
  const Result<std::optional<IndexRun>> merged_run = merge_->run_step(layout->applied_gsn, damage_log);
  if (has_error_code(merged_run, ErrorCode::kCorruption)) {
    RETURN_IF_ERROR(cancel_merge());
    return true;
  }
  RETURN_IF_ERROR(merged_run);
  if (*merged_run) RETURN_IF_ERROR(install_merged_run(**merged_run, merge_->get_input_ids()));
  return true;
}

Status Indexer::install_merged_run(const IndexRun& merged_run, const std::set<uint64_t>& input_ids) {
  const std::shared_ptr<const Layout> previous = state_.get_view()->layout;
  Layout layout = *previous;
  const auto is_input = [&](const IndexRun& run) { return input_ids.contains(run.descriptor.id); };
  const auto first_input = std::ranges::find_if(layout.runs, is_input);
  if (first_input == layout.runs.end()) return cancel_merge();  // Trimming has passed every input.
  *first_input = merged_run;
  std::erase_if(layout.runs, is_input);
  merge_.reset();
  state_.stage_layout(std::move(layout));
  record_replaced_runs(*previous);
  return {};
}

Status Indexer::cancel_merge() {
  if (!merge_) return {};
  const std::string path = merge_->get_output_path();
  merge_.reset();
  return state_.get_directory().file_system.remove_path(path);
}

void Indexer::record_replaced_runs(const Layout& previous) {
  const std::shared_ptr<const Layout> layout = state_.get_view()->layout;
  std::ranges::copy_if(previous.runs, std::back_inserter(replaced_runs_), [&](const IndexRun& run) {
    return std::ranges::find(layout->runs, run.file, &IndexRun::file) == layout->runs.end();
  });
}

Status Indexer::remove_replaced_runs() {
  if (replaced_runs_.empty() || state_.has_staged_layout()) return {};
  state_.wait_for_readers();
  for (const IndexRun& run : std::exchange(replaced_runs_, {})) {
    state_.get_damage_log().remove_run_damage(run.descriptor.id);
    RETURN_IF_ERROR(state_.get_directory().file_system.remove_path(run.file->get_path()));
  }
  return {};
}

Result<SegmentList> rescan_segments(std::span<const std::shared_ptr<const Segment>> segments, DamageLog& damage_log) {
  SegmentList rescanned_segments;
  for (const auto& segment : segments) {
    uint64_t failed_offset = 0;
    Result<Segment> rescanned = rescan_segment(*segment, &failed_offset);
    if (has_error_code(rescanned, ErrorCode::kCorruption)) {
      damage_log.record_log_damage(*segment, failed_offset, std::nullopt);
    }
    RETURN_IF_ERROR(rescanned);
    rescanned_segments.push_back(std::make_shared<Segment>(*std::move(rescanned)));
  }
  return rescanned_segments;
}

}  // namespace tidemark::journal
