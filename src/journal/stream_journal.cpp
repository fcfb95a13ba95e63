#include "journal/stream_journal.h"

#include "base/check.h"
#include "journal/image_reader.h"
#include "journal/integrity/file_checker.h"
#include "journal/integrity/lost_data.h"
#include "journal/integrity/repair.h"
#include "journal/integrity/scrubber.h"
#include "journal/layers/compaction_policy.h"
#include "journal/layers/compactor.h"
#include "journal/layers/trimmer.h"
#include "journal/layers/volume_releaser.h"
#include "journal/legacy/migrator.h"
#include "journal/log/batch_queries.h"
#include "journal/log/log_queries.h"
#include "journal/snapshots/snapshot_reader.h"
#include "journal/suffix.h"
#include "protocol/archive_fetch.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace journal {
namespace {

// The oldest segments are a candidate each, and the others share as many candidates again.
constexpr size_t kFineCandidateCount = 32;

template <typename T>
bool is_disk_error(const Result<T>& result) {
  return has_error_code(result, ErrorCode::kIoError) || has_error_code(result, ErrorCode::kNoSpace);
}

Status check_extent(Extent extent) {
  if (extent.length <= kWholeVolume.length && extent.offset <= kWholeVolume.length - extent.length) return {};
  return make_error(ErrorCode::kInvalidArgument, "offset={} with length={} exceeds the largest volume", extent.offset,
                    extent.length);
}

Status initialize_if_new(const Directory& directory) {
  RETURN_IF_ERROR(directory.file_system.create_directories(directory.path));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.file_system.list_directory(directory.path));
  if (!names.empty() && !std::ranges::binary_search(names, kIncompleteMarkerName)) return {};
  RETURN_IF_ERROR(begin_initialization(directory));
  return finish_initialization(directory, Layout().encode(), {});
}

// Returns the newest label in the first `segment_count` segments, or 0.
int64_t find_last_time_us(const View& view, size_t segment_count) {
  for (size_t index = segment_count; index-- > 0;) {
    const LogSpan& total = view.get_segment(index).descriptor.total;
    if (total.has_labels()) return total.last_time_us;
  }
  return 0;
}

pb::ListChangedExtents::Reply encode_listing(const ExtentListing& listing) {
  pb::ListChangedExtents::Reply reply;
  for (const Extent extent : listing.extents) *reply.add_extents() = to_proto(extent);
  reply.set_next_offset(listing.next_offset);
  return reply;
}

// Returns the index after the last segment of each candidate. A hold can keep many segments below `trim_point`, which
// must not make the next trims coarse.
std::vector<size_t> list_candidate_ends(const View& view, Gsn trim_point) {
  std::vector<size_t> ends;
  const auto divide_segments_up_to = [&ends](size_t end) {
    size_t index = ends.empty() ? 0 : ends.back();
    const size_t step = (end - index + kFineCandidateCount - 1) / kFineCandidateCount;
    while (index < end) ends.push_back(index = std::min(index + step, end));
  };
  const size_t segment_count = view.get_segment_count();
  const size_t passed_count = view.find_segment([&](const LogSpan& span) { return span.last_gsn > trim_point; });
  const size_t first_fine_index = passed_count < kFineCandidateCount / 2 ? 0 : passed_count;
  for (const size_t end : {first_fine_index, first_fine_index + kFineCandidateCount, segment_count}) {
    divide_segments_up_to(std::min(end, segment_count));
  }
  return ends;
}

JournalUsage measure_usage(const View& view, Gsn trim_point) {
  const LayerUsage& layers = *view.layer_usage;
  JournalUsage usage{.replica_bytes = layers.total_bytes - std::min(layers.total_bytes, layers.pinned_bytes),
                     .pin_bytes = layers.pinned_bytes,
                     .unmeasured_bytes = sum_unmerged_bytes(view.layout->layers),
                     .layer_index_bytes = layers.index_bytes,
                     .garbage_bytes = layers.garbage_bytes + layers.unpinned_bytes,
                     .reclaimable_bytes = estimate_reclaimable_bytes(layers),
                     .working_bytes = std::max(kWriteBudgetDivisor * compute_full_merge_bytes(view.layout->layers),
                                               2 * view.layout->largest_reencoded_bytes),
                     .floor_gsn = view.layout->floor_gsn};
  if (const std::optional<LegacyStores>& legacy = view.layout->legacy) {
    usage.replica_bytes += legacy->replica->get_allocated_bytes();
    for (const auto& [pin, store] : legacy->pin_stores) usage.pin_bytes += store->get_allocated_bytes();
  }

  const size_t indexed_count = view.layout->segments.size();
  size_t index = 0;
  for (const size_t end : list_candidate_ends(view, trim_point)) {
    uint64_t bytes = 0;
    if (index < indexed_count) {
      const uint64_t preceding_bytes = view.get_segment(index).preceding_bytes;
      index = std::min(end, indexed_count) - 1;
      bytes = view.get_segment(index).preceding_bytes - preceding_bytes;
    }
    for (; index < end; ++index) bytes += view.get_segment(index).get_log_bytes();
    const LogSpan& total = view.get_segment(end - 1).descriptor.total;
    if (bytes != 0) {
      usage.candidates.push_back({total.last_gsn, total.last_position, bytes, find_last_time_us(view, end)});
    }
    usage.log_bytes += bytes;
  }
  return usage;
}

// Lock order: maintenance_mutex_, then the LogWriter's mutex, then the JournalState's.
class DiskJournal final : public StreamJournal {
 public:
  explicit DiskJournal(Directory directory) : state_(std::move(directory)) {}

  Status load() {
    RETURN_IF_ERROR(initialize_if_new(state_.get_directory()));
    RETURN_IF_ERROR(state_.load());
    if (state_.get_view()->layout->suffix) compactor_.keep_zeros_records();
    return log_writer_.recover();
  }

  std::optional<pb::StreamSummary> get_suffix_start() override {
    const auto suffix = state_.get_view()->layout->suffix;
    return suffix ? std::optional(suffix->start()) : std::nullopt;
  }

  Status attach_base(StreamJournal& base) override {
    auto& disk_base = dynamic_cast<DiskJournal&>(base);
    return run_exclusively([&] { return disk_base.run_exclusively([&] { return attach_locked_base(disk_base); }); });
  }

  Status append(std::span<const Batch> batches) override { return log_writer_.append(batches); }

  Status truncate(StreamPosition last) override {
    return run_exclusively([&]() -> Status {
      RETURN_IF_ERROR(indexer_.cancel_merge());
      return log_writer_.truncate(last);
    });
  }

  Result<std::vector<Batch>> read_batches(StreamPosition after, size_t maximum_bytes) override {
    return journal::read_batches(*state_.acquire_view().view, after, maximum_bytes);
  }

  Result<pb::StreamSummary> read_start_summary() override {
    pb::StreamSummary start_summary;
    RETURN_IF_ERROR(run_at_checkpoint([&](const pb::StreamSummary& summary) { start_summary = summary; }));
    return start_summary;
  }

  pb::StreamSummary get_summary() override { return state_.get_summary(); }
  JournalUsage get_usage(Gsn trim_point) override {
    JournalUsage usage = measure_usage(*state_.get_view(), std::max(trim_point, get_trim_point()));
    const uint64_t unused_bytes = segment_pool_.get_total_bytes();
    usage.garbage_bytes += unused_bytes;
    usage.reclaimable_bytes += unused_bytes;
    usage.awaited_trim_bytes = trimmer_.get_awaited_bytes();
    usage.surviving_fraction = trimmer_.get_surviving_fraction();
    return usage;
  }
  std::set<Gsn> list_retained_pins() override { return state_.get_view()->layout->pins; }
  std::set<Gsn> list_implicit_pins() override {
    std::set<Gsn> pins = list_revert_targets(*state_.get_view());
    const std::scoped_lock lock(settings_mutex_);
    pins.insert(fetch_pins_.begin(), fetch_pins_.end());
    return pins;
  }
  std::vector<PinUsage> list_pin_usage() override { return state_.get_view()->layer_usage->pins; }
  uint64_t measure_pinned_bytes(const std::set<Gsn>& pins) override {
    if (pins.empty()) return 0;
    const std::shared_ptr<const View> view = state_.get_view();
    const std::scoped_lock lock(pin_measurement_mutex_);
    if (std::exchange(measured_layer_usage_, view->layer_usage) != view->layer_usage ||
        pinned_bytes_by_pins_.size() >= kMaximumPinMeasurementCount)
      pinned_bytes_by_pins_.clear();
    const auto [entry, is_new] = pinned_bytes_by_pins_.try_emplace(pins);
    if (is_new) entry->second = measure_layers(view->layout->layers, pins).pinned_bytes;
    return entry->second;
  }
  void set_spare_bytes(uint64_t spare_bytes) override { state_.set_spare_bytes(spare_bytes); }
  void set_available_bytes(uint64_t available_bytes) override { state_.set_available_bytes(available_bytes); }
  void set_segment_bytes(uint64_t segment_bytes) override {
    log_writer_.set_segment_bytes(segment_bytes);
    compactor_.set_segment_bytes(segment_bytes);
  }
  void set_segment_duration(Duration duration) override { log_writer_.set_segment_duration(duration); }
  void set_retained_volumes(std::set<VolumeId> volume_ids) override {
    volume_releaser_.set_retained_volumes(std::move(volume_ids));
  }
  void set_held_position(std::optional<StreamPosition> position) override { trimmer_.set_held_position(position); }
  void keep_zeros_records() override { compactor_.keep_zeros_records(); }

  Status read(VolumeId volume_id, Gsn at, uint64_t offset, MutableByteSpan destination) override {
    RETURN_IF_ERROR(check_extent({offset, destination.size()}));
    const JournalState::ReadGuard guard = state_.acquire_view();
    RETURN_IF_ERROR(guard.view->check_readable(at));
    Status status = ImageReader(*guard.view, volume_id).read(at, offset, destination);
    if (is_loss(state_.get_damage_log(), status)) status.error().code = ErrorCode::kLostData;
    return status;
  }

  Result<pb::ListChangedExtents::Reply> list_changed_extents(const pb::ListChangedExtents& request) override {
    const Gsn at = from_proto(request.at());
    const Gsn since = from_proto(request.since());
    const Extent range = from_proto(request.extent());
    RETURN_IF_ERROR(check_extent(range));
    const JournalState::ReadGuard guard = state_.acquire_view();
    RETURN_IF_ERROR(guard.view->check_readable(at));
    if (!since.is_zero()) RETURN_IF_ERROR(guard.view->check_readable(since));
    const ImageReader reader(*guard.view, request.volume_id());
    ASSIGN_OR_RETURN(const ExtentListing listing, since.is_zero() ? reader.list_data_extents(at, range)
                                                                  : reader.list_changed_extents(since, at, range));
    return encode_listing(listing);
  }

  Result<pb::ListChangedExtents::Reply> list_written_extents(VolumeId volume_id, Gsn since, Gsn at,
                                                             Extent range) override {
    RETURN_IF_ERROR(check_extent(range));
    const JournalState::ReadGuard guard = state_.acquire_view();
    RETURN_IF_ERROR(guard.view->check_readable(at));
    if (!since.is_zero()) RETURN_IF_ERROR(guard.view->check_readable(since));
    ASSIGN_OR_RETURN(const ExtentListing listing,
                     ImageReader(*guard.view, volume_id).list_written_extents(since, at, range));
    return encode_listing(listing);
  }

  Result<pb::ListWrites::Reply> list_writes(const pb::ListWrites& request) override {
    return journal::list_writes(*state_.acquire_view().view, request);
  }

  Result<pb::FindLabel::Reply> find_label(const pb::FindLabel& request) override {
    ASSIGN_OR_RETURN(pb::FindLabel::Reply reply, journal::find_label(*state_.acquire_view().view, request));
    add_backward_label(state_.get_summary_suffix(), request, reply);
    return reply;
  }

  Result<bool> run_maintenance(Gsn trim_point, const std::set<Gsn>& requested_pins, MaintenancePacing pacing) override {
    return run_exclusively([&]() -> Result<bool> {
      const pb::StreamSummary summary = state_.get_summary_suffix();
      const std::set<Gsn> fetch_pins =
          list_fetch_dependencies(summary, state_.get_view()->layout->floor_gsn, requested_pins).journal_gsns;
      compactor_.set_has_archive_fetch(!fetch_pins.empty());
      std::set<Gsn> pins = requested_pins;
      pins.insert(fetch_pins.begin(), fetch_pins.end());
      {
        const std::scoped_lock lock(settings_mutex_);
        settings_ = {trim_point, pins};
        fetch_pins_ = fetch_pins;
      }
      RETURN_IF_ERROR(mark_damaged_records(state_));
      if (!pacing.defers_sealing) RETURN_IF_ERROR(log_writer_.seal_if_passed(trim_point));
      const bool is_trim_paused = compactor_.must_trimming_wait();
      if (is_trim_paused) TIDEMARK_PROBE("journal_trim_waited_for_merge");
      const uint64_t commit_count = state_.get_commit_count();
      // A concurrent append may have begun a fetch, whose pin is missing.
      const Gsn known_trim_point = std::min(trim_point, from_proto(summary.highest_gsn()));
      const Result<bool> trim_result = trim_log(known_trim_point, pins, is_trim_paused);
      // Damage that stops trimming does not stop indexing, which bounds the memory of the tail.
      if (is_disk_error(trim_result)) return trim_result;
      // A delta needs the previous image, which a suffix lacks.
      const bool skips_reencoding =
          pacing.skips_reencoding || pacing.has_backlog || is_trim_paused || state_.get_view()->layout->suffix;
      const Result<bool> index_result = index_log(trim_result.value_or(false) ? known_trim_point : Gsn(),
                                                  skips_reencoding ? kMaximumGsn : trim_point);
      if (is_disk_error(index_result)) return index_result;
      // After a trim, the staged changes wait for the commit of the next step.
      if (state_.get_commit_count() == commit_count) RETURN_IF_ERROR(state_.commit_staged_layout());
      RETURN_IF_ERROR(indexer_.remove_replaced_runs());
      ASSIGN_OR_RETURN(const bool has_indexed, index_result);
      ASSIGN_OR_RETURN(const bool has_trimmed, trim_result);
      // Deletion precedes the steps that damage can make fail.
      ASSIGN_OR_RETURN(const bool has_obsolete_files,
                       segment_pool_.release_obsolete_files(*state_.get_view(), state_.get_spare_bytes()));
      RETURN_IF_ERROR(volume_releaser_.release_volumes());
      RETURN_IF_ERROR(compactor_.plan_merges(pacing));
      const bool has_compacted = compactor_.has_merges() && (!pacing.defers_merges || compactor_.must_trimming_wait());
      if (has_compacted) RETURN_IF_ERROR(compactor_.continue_merges());
      ASSIGN_OR_RETURN(const bool has_migrated, migrator_.continue_migration());
      return has_indexed || has_trimmed || is_trim_paused || has_obsolete_files || has_compacted || has_migrated;
    });
  }

  Status continue_merges() override {
    return run_exclusively([&] { return compactor_.continue_merges(); });
  }

  bool has_unfinished_merges() override { return compactor_.has_merges(); }
  void request_full_merge() override { compactor_.request_full_merge(); }

  Status check_next_files() override {
    return run_exclusively([&]() -> Status {
      RETURN_IF_ERROR(file_checker_.check_next_files());
      return log_writer_.flush_parity();
    });
  }

  Result<bool> scrub_next(uint64_t maximum_bytes) override {
    return run_exclusively([&] { return scrubber_.scrub_next(maximum_bytes); });
  }

  bool has_index_damage() override {
    const auto view = state_.get_view();
    return std::ranges::any_of(view->layout->runs, [this](const IndexRun& run) {
      return state_.get_damage_log().is_run_damaged(run.descriptor.id);
    });
  }

  std::optional<std::string> get_repair_request() override {
    const std::scoped_lock lock(settings_mutex_);
    return make_repair_request(*state_.get_view(), settings_);
  }

  Result<Buffer> read_repair_data(const std::string& request, bool is_current) override {
    return journal::read_repair_data(*state_.acquire_view().view, state_.get_summary(), request, is_current);
  }

  Status accept_record_loss(const std::string& request) override {
    return journal::accept_record_loss(state_.get_damage_log(), request);
  }

  void defer_repair(const std::string& request) override { journal::defer_repair(state_.get_damage_log(), request); }

  Status apply_repair(const std::string& request, const Buffer& data) override {
    return run_exclusively([&] { return journal::apply_repair(state_, settings_, request, data); });
  }

  Result<bool> repair_from_parity() override {
    return run_exclusively([&]() -> Result<bool> {
      while (const std::optional<uint32_t> segment_id = state_.get_damage_log().take_untried_segment_id()) {
        ASSIGN_OR_RETURN(const bool is_restored, log_writer_.restore_sector(*segment_id));
        if (!is_restored) continue;
        state_.wait_for_readers();  // They would record the damage again.
        state_.get_damage_log().remove_segment_damage(*segment_id, *segment_id + 1);
        return true;
      }
      return false;
    });
  }

  void set_stores_parity_per_commit(bool stores_parity) override {
    log_writer_.set_stores_parity_per_commit(stores_parity);
  }

  void set_accepts_losses(bool accepts_losses) override { state_.get_damage_log().set_accepts_losses(accepts_losses); }
  bool has_lost_data() override { return state_.get_damage_log().has_recent_loss(); }

  Result<std::unique_ptr<SnapshotReader>> open_snapshot(const std::string& resume_token,
                                                        const pb::StreamSummary& limit) override {
    return run_exclusively([&] {
      return make_snapshot_reader(state_, resume_token, limit, std::bind_front(&DiskJournal::run_at_checkpoint, this));
    });
  }

 private:
  // A trim may need the index, so a damaged run is rebuilt first. Returns whether it found work.
  Result<bool> trim_log(Gsn trim_point, const std::set<Gsn>& pins, bool is_paused) {
    ASSIGN_OR_RETURN(const bool has_rebuilt, indexer_.rebuild_damaged_run());
    trimmer_.release_pins(pins);
    if (is_paused) return has_rebuilt;
    const uint64_t layer_bytes = state_.get_view()->layer_usage->total_bytes;
    ASSIGN_OR_RETURN(const bool has_trimmed, trimmer_.trim(trim_point, pins));
    compactor_.record_growth(state_.get_view()->layer_usage->total_bytes - layer_bytes);
    return has_rebuilt || has_trimmed;
  }

  // Does nothing if the next trims, up to `due_gsn`, will remove the oldest unindexed segment and every run before it.
  Result<bool> index_log(Gsn due_gsn, Gsn reencoding_start) {
    const std::shared_ptr<const View> view = state_.get_view();
    if (!due_gsn.is_zero() && view->tail.size() <= kMaximumIndexedSegments &&
        view->tail.front()->descriptor.total.last_gsn <= due_gsn) {
      return false;
    }
    ASSIGN_OR_RETURN(const bool has_indexed, indexer_.index_sealed_segments(reencoding_start));
    ASSIGN_OR_RETURN(const bool has_merged, indexer_.continue_merge());
    return has_indexed || has_merged;
  }

  Status index_whole_log() {
    RETURN_IF_ERROR(log_writer_.seal_unless_empty());
    while (state_.get_view()->tail.size() > 1) {
      ASSIGN_OR_RETURN(const bool has_indexed, indexer_.index_sealed_segments(kMaximumGsn));
      if (!has_indexed) return make_error(ErrorCode::kUnavailable, "indexing waits for disk space");
    }
    return {};
  }

  Status attach_locked_base(DiskJournal& base) {
    const std::optional<pb::StreamSummary> start = get_suffix_start();
    const pb::StreamSummary base_end = base.get_summary();
    if (!start || !contains_log(base_end, *start) || !contains_log(*start, base_end)) {
      return make_error(ErrorCode::kFailedPrecondition, "no suffix begins at the base's position={}",
                        from_proto(base_end.position()));
    }
    if (base.state_.get_damage_log().get_next_damage())
      return make_error(ErrorCode::kUnavailable, "the base has corrupt data that is not repaired yet");
    RETURN_IF_ERROR(base.index_whole_log());
    ASSIGN_OR_RETURN(Layout layout, combine_layouts(*base.state_.get_view(), *state_.get_view()));
    RETURN_IF_ERROR(indexer_.cancel_merge());
    RETURN_IF_ERROR(compactor_.cancel_merges());
    RETURN_IF_ERROR(link_layout_files(state_.get_directory(), layout));
    state_.record_dropped_zeros(base.state_.get_dropped_zeros_gsn());
    base.maintenance_status_ = make_error(ErrorCode::kUnavailable, "the journal has become the base of its suffix");
    base.log_writer_.record_failure(base.maintenance_status_.error());
    return state_.commit_layout(std::move(layout));
  }

  Gsn get_trim_point() {
    const std::scoped_lock lock(settings_mutex_);
    return settings_.trim_point;
  }

  Status run_at_checkpoint(const std::function<void(const pb::StreamSummary&)>& visit) {
    return run_exclusively([&]() -> Status {
      const std::shared_ptr<const View> view = state_.get_view();
      ASSIGN_OR_RETURN(const pb::StreamSummary summary, log_writer_.read_start_summary(view->get_segment(0)));
      visit(summary);
      return {};
    });
  }

  // After an I/O error the files may differ from the view, so nothing is written until the journal is opened again.
  template <typename Operation>
  std::invoke_result_t<Operation> run_exclusively(Operation operation) {
    const std::scoped_lock lock(maintenance_mutex_);
    RETURN_IF_ERROR(maintenance_status_);
    auto result = operation();
    if (is_disk_error(result)) {
      maintenance_status_ = std::unexpected(result.error());
      log_writer_.record_failure(result.error());
    }
    return result;
  }

  JournalState state_;
  SegmentPool segment_pool_{state_.get_directory()};
  LogWriter log_writer_{state_, segment_pool_};

  std::mutex maintenance_mutex_;
  Indexer indexer_{state_};
  Trimmer trimmer_{state_, segment_pool_, indexer_};
  Compactor compactor_{state_, segment_pool_};
  Migrator migrator_{state_, compactor_};
  FileChecker file_checker_{state_};
  Scrubber scrubber_{state_, log_writer_};
  VolumeReleaser volume_releaser_{state_, compactor_};
  Status maintenance_status_;

  // Every report of a copy measures the same two sets of pins. Each change of the layers replaces View::layer_usage.
  static constexpr size_t kMaximumPinMeasurementCount = 8;
  std::mutex pin_measurement_mutex_;
  std::shared_ptr<const LayerUsage> measured_layer_usage_;
  std::map<std::set<Gsn>, uint64_t> pinned_bytes_by_pins_;
  std::mutex settings_mutex_;
  TrimSettings settings_;     // Changed under both mutexes.
  std::set<Gsn> fetch_pins_;  // Those of settings_.pins that archive fetches need.
};

}  // namespace
}  // namespace journal

Result<std::shared_ptr<StreamJournal>> StreamJournal::open(FileSystem& file_system, const std::string& directory,
                                                           std::shared_ptr<JournalCache> cache) {
  auto journal = std::make_shared<journal::DiskJournal>(journal::Directory{file_system, std::move(cache), directory});
  RETURN_IF_ERROR(journal->load());
  return journal;
}

}  // namespace tidemark
