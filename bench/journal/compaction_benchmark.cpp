// The compaction of one stream of any size. It runs the journal's compactor on real indexes, but stores no record data.
#include <malloc.h>

#include <filesystem>

#include "benchmarks.h"
#include "control/disk_reserve.h"
#include "dataless_file_system.h"
#include "journal/image_reader.h"
#include "journal/layers/compaction_policy.h"
#include "journal/layers/compactor.h"
#include "support.h"

namespace tidemark::bench {
namespace {

constexpr uint32_t kBlockLength = 8 * kKibibyte;
constexpr uint32_t kStoredLength = 4300;
constexpr uint64_t kRecordsPerSegment = 64 * kMebibyte / kStoredLength;
constexpr uint64_t kSegmentsPerTrim = 4;
constexpr uint64_t kVerifiedBlockCount = 10'000;

class CompactionBenchmark {
 public:
  explicit CompactionBenchmark(const CompactionOptions& options) : options_(options) {}

  void run() {
    unwrap_result(file_system_.remove_path(options_.directory));
    unwrap_result(file_system_.create_directories(options_.directory));
    unwrap_result(state_.commit_layout({.volume_ids = {0}}));
    unwrap_result(state_.load());
    // The first pass fills the volume, and the second reaches the steady amount of garbage.
    while (write_count_ < 2 * block_count_) run_step();
    measure_pass();
    verify_index();
    unwrap_result(file_system_.remove_path(options_.directory));
  }

 private:
  void measure_pass() {
    peak_working_bytes_ = peak_heap_bytes_ = 0;
    const uint64_t first_write_count = write_count_;
    const DatalessFileSystem::Counters before = file_system_.get_counters();
    const uint64_t index_bytes_before = read_io_counter("wchar");
    const Stopwatch stopwatch;
    while (write_count_ < first_write_count + block_count_) run_step();
    const DatalessFileSystem::Counters& after = file_system_.get_counters();
    const auto write_count = static_cast<double>(write_count_ - first_write_count);
    fmt::print(
        "per write: CPU {:.2f} us, index {:.0f} B written, data {:.0f} B written and {:.0f} B read in {:.3f} requests; "
        "peak: heap {} MB, required free space {} MB\n",
        1e6 * stopwatch.get_cpu_seconds() / write_count, (read_io_counter("wchar") - index_bytes_before) / write_count,
        (after.written_bytes - before.written_bytes) / write_count,
        (after.read_bytes - before.read_bytes) / write_count,
        (after.request_count - before.request_count) / write_count, peak_heap_bytes_ / 1'000'000,
        peak_working_bytes_ / 1'000'000);
  }

  // Has the order of StreamJournal::run_maintenance.
  void run_step() {
    const auto has_merge_priority = [this] {
      return compactor_.must_trimming_wait() || (!options_.is_saturated && compactor_.has_merges());
    };
    if (!has_merge_priority() && (options_.is_saturated || !segment_pool_.has_obsolete_files())) add_trimmed_layer();
    unwrap_result(segment_pool_.release_obsolete_files(*state_.get_view(), state_.get_spare_bytes()));
    report_space();
    unwrap_result(compactor_.plan_merges({}));
    if (has_merge_priority()) unwrap_result(compactor_.continue_merges());
    const struct mallinfo2 heap = mallinfo2();
    peak_heap_bytes_ = std::max(peak_heap_bytes_, heap.uordblks + heap.hblkhd);
  }

  void report_space() {
    uint64_t used_bytes = file_system_.get_counters().stored_bytes;
    for (const auto& entry : std::filesystem::directory_iterator(options_.directory)) used_bytes += entry.file_size();
    TIDEMARK_CHECK(used_bytes < disk_bytes_, "used_bytes={} exceeds disk_bytes={}", used_bytes, disk_bytes_);
    const uint64_t merge_bytes = journal::compute_full_merge_bytes(state_.get_view()->layout->layers);
    const uint64_t working_bytes = journal::kWriteBudgetDivisor * merge_bytes;
    peak_working_bytes_ = std::max(peak_working_bytes_, working_bytes);
    state_.set_available_bytes(disk_bytes_ - used_bytes);
    state_.set_spare_bytes(
        compute_usable_bytes(disk_bytes_ - used_bytes, 0, working_bytes + get_pin_reserve_bytes(disk_bytes_)));
  }

  uint64_t choose_next_block() const {
    if (write_count_ < block_count_) return write_count_;
    const uint64_t bits = mix_bits(write_count_);
    return options_.distribution == "zipf" ? choose_zipf_block(bits, block_count_) : bits % block_count_;
  }

  journal::DataFile add_segment(std::vector<journal::IndexEntry>& entries) {
    const uint32_t segment_id = next_segment_id_++;
    for (uint32_t index = 0; index < kRecordsPerSegment; ++index) {
      const uint64_t block = choose_next_block();
      const Gsn gsn{1, ++write_count_};
      if (block % (block_count_ / kVerifiedBlockCount + 1) == 0) expected_gsns_[block] = gsn;
      entries.push_back(
          {{0, kBlockLength, block * kBlockLength, gsn}, segment_id, index * kStoredLength, kStoredLength});
    }
    auto file = journal::DataFile::open(state_.get_directory(), {segment_id, kRecordsPerSegment * kStoredLength});
    file.origin_segment_id = segment_id;
    unwrap_result(unwrap_result(file.file->open(OpenMode::kTruncate))->resize(file.descriptor.size_bytes));
    segment_pool_.add_trimmed_bytes(file.descriptor.size_bytes);
    return file;
  }

  void add_trimmed_layer() {
    journal::Layout layout = *state_.get_view()->layout;
    const Gsn last_gsn{1, write_count_ + kSegmentsPerTrim * kRecordsPerSegment};
    journal::LayerWriter writer(state_.get_directory(), state_.get_file_ids(), layout.applied_gsn, last_gsn);
    std::vector<journal::IndexEntry> entries;
    while (write_count_ < last_gsn.index) writer.add_existing_file(add_segment(entries));
    std::sort(entries.begin(), entries.end());
    for (const journal::Version& version :
         journal::VersionSelector(layout.pins).select_versions(entries, journal::kWholeVolume, false)) {
      unwrap_result(writer.add_record({version.entry, kStoredLength}));
    }
    const auto layer = layout.layers.emplace_back(unwrap_result(writer.finish()));
    layout.applied_gsn = layout.floor_gsn = last_gsn;
    const auto active_segment = std::make_shared<journal::Segment>();
    active_segment->descriptor.id = next_segment_id_;
    unwrap_result(state_.commit_layout(std::move(layout), [&](journal::View& view) { view.tail = {active_segment}; }));
    compactor_.record_growth(layer->file_bytes + layer->get_index_bytes());
  }

  void verify_index() const {
    const auto view = state_.get_view();
    for (const auto& [block, expected_gsn] : expected_gsns_) {
      const auto pieces = unwrap_result(
          journal::ImageReader(*view, 0).resolve(view->layout->applied_gsn, {block * kBlockLength, kBlockLength}));
      const journal::IndexEntry& entry = pieces.front().entry;
      const auto has_file = [&](const auto& layer) { return layer->find_file(entry.get_file_key()) != nullptr; };
      TIDEMARK_CHECK(entry.key.gsn == expected_gsn && std::ranges::any_of(view->layout->layers, has_file),
                     "block={} has gsn={} in file_key={}; expected_gsn={}", block, entry.key.gsn, entry.get_file_key(),
                     expected_gsn);
    }
  }

  const CompactionOptions options_;
  const uint64_t block_count_ = options_.volume_bytes / kBlockLength;
  const uint64_t disk_bytes_ = block_count_ * kStoredLength * 100 / options_.fill_percent;
  DatalessFileSystem file_system_;
  journal::JournalState state_{{file_system_, make_journal_cache(kMebibyte), options_.directory}};
  journal::SegmentPool segment_pool_{state_.get_directory()};
  journal::Compactor compactor_{state_, segment_pool_};
  uint64_t write_count_ = 0;
  uint32_t next_segment_id_ = 1;
  std::map<uint64_t, Gsn> expected_gsns_;  // By block.
  uint64_t peak_heap_bytes_ = 0;
  uint64_t peak_working_bytes_ = 0;
};

}  // namespace

void run_compaction_benchmark(const CompactionOptions& options) { CompactionBenchmark(options).run(); }

}  // namespace tidemark::bench
