// The cost of appends as a journal accumulates segments or gaps.
#include "benchmarks.h"
#include "io/files/posix_file_system.h"
#include "journal/stream_journal.h"
#include "support.h"

namespace tidemark::bench {
namespace {

constexpr uint64_t kMeasuredAppendCount = 100'000;
constexpr uint64_t kMeasuredSegmentCount = 1024;  // The size of the manifest has this period.
constexpr uint64_t kAppendsPerSegment = 4;
constexpr uint64_t kRecordBytes = 64;

}  // namespace

void run_metadata_benchmark(const MetadataOptions& options) {
  PosixFileSystem file_system;
  unwrap_result(file_system.remove_path(options.directory));
  const auto open_journal = [&] {
    return unwrap_result(StreamJournal::open(file_system, options.directory, make_journal_cache(64 * kMebibyte)));
  };
  std::shared_ptr<StreamJournal> journal = open_journal();
  unwrap_result(journal->append(std::array{BatchSource::make_first_batch()}));
  const BlockGenerator generator(kRecordBytes, 0);
  Point range_first{{1, 1}};
  Point point{{1, 0}};
  const auto append_write = [&](bool follows_gap, bool begins_segment) {
    ++point.gsn.index;
    if (follows_gap) range_first = point;
    BatchBuilder builder;
    builder.add_write(point, 0, point.gsn.index * kRecordBytes, generator.get_block(point.gsn.index));
    BatchHeader header{.stream_id = 1, .epoch = 1, .sequence = point.gsn.index};
    set_watermark(header, range_first, point);
    journal->set_segment_bytes(begins_segment ? 1 : 64 * kMebibyte);
    unwrap_result(journal->append(std::array{builder.build(header)}));
    std::ignore = journal->get_usage();
    while (unwrap_result(journal->run_maintenance({}, {}))) continue;
  };
  for (uint64_t count = 0; count < options.segment_count; ++count) append_write(false, true);
  for (uint64_t count = 0; count < options.gap_count; ++count) append_write(true, false);

  for (const bool begins_segments : {false, true}) {
    const uint64_t append_count = begins_segments ? kMeasuredSegmentCount * kAppendsPerSegment : kMeasuredAppendCount;
    const Stopwatch stopwatch;
    for (uint64_t count = 0; count < append_count; ++count) {
      append_write(false, begins_segments && count % kAppendsPerSegment == 0);
    }
    fmt::print("CPU per append, {}: {:.2f} us\n", begins_segments ? "every fourth in a new segment" : "in one segment",
               1e6 * stopwatch.get_cpu_seconds() / append_count);
  }

  journal.reset();
  const Stopwatch open_stopwatch;
  journal = open_journal();
  fmt::print("open: {:.3f} s\n", open_stopwatch.get_wall_seconds());
  const Stopwatch read_stopwatch;
  pb::FindLabel request;
  *request.mutable_gsn() = to_proto(point.gsn);
  unwrap_result(journal->find_label(request));
  std::array<uint8_t, kRecordBytes> bytes{};
  unwrap_result(journal->read(0, point.gsn, kRecordBytes, bytes));
  TIDEMARK_CHECK(std::ranges::equal(bytes, generator.get_block(1).get_span()), "the first record is wrong");
  fmt::print("label and first read of the newest image: {:.4f} s\n", read_stopwatch.get_wall_seconds());
  unwrap_result(file_system.remove_path(options.directory));
}

}  // namespace tidemark::bench
