#include "journal_harness.h"

#include <google/protobuf/util/message_differencer.h>

#include <cstdlib>

#include "base/scope_exit.h"
#include "journal/index/extents.h"
#include "journal/integrity/unopened_repair.h"
#include "journal/log/delta_codec.h"
#include "journal/log/segment.h"
#include "protocol/compression.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

using google::protobuf::util::MessageDifferencer;

StreamPosition get_position(const StreamModel& model, size_t batch_count) {
  return batch_count == 0 ? StreamPosition() : model.get_batches()[batch_count - 1].batch.get_header().get_position();
}

// Returns the number of leading batches that trimming to `trim_point` may have removed.
size_t count_trimmable_batches(const StreamModel& model, Gsn trim_point) {
  if (trim_point.is_zero()) return 0;
  const auto first_retained = std::ranges::find_if(model.get_batches(), [&](const StreamModel::ModelBatch& batch) {
    return !batch.labels.empty() && batch.labels.back().gsn > trim_point;
  });
  return first_retained - model.get_batches().begin();
}

// Returns the headers and the data of `batch` in a form that does not depend on the codecs.
std::string decode_batch(const Batch& batch) {
  EXPECT_TRUE(batch.verify_stored_bytes());
  std::vector<journal::EncodedRecord> records = journal::list_encoded_records(batch);
  for (journal::EncodedRecord& record : records) {
    if (record.header.type != RecordType::kData) continue;
    const Buffer data = Buffer::allocate(record.header.length);
    EXPECT_TRUE(decode_record({record.header, record.stored_bytes.get_span()}, data.get_span()));
    record.set_stored_bytes(data, Codec::kNone, journal::get_delta_depth(record.header));
  }
  return std::string(to_text(journal::assemble_batch(batch.get_header(), records)->get_bytes().get_span()));
}

Status compare_messages(const google::protobuf::Message& actual, const google::protobuf::Message& expected) {
  if (MessageDifferencer::Equivalent(actual, expected)) return {};
  return make_error(ErrorCode::kInternal, "actual {{{}}} differs from expected {{{}}}", actual.ShortDebugString(),
                    expected.ShortDebugString());
}

}  // namespace

std::string read_file_text(MemoryFileSystem& file_system, const std::string& path) {
  const Buffer content = Buffer::allocate(file_system.get_content(path).get_size());
  file_system.get_content(path).read(0, content.get_span());
  return std::string(to_text(content.get_span()));
}

Result<bool> repair_unopened_journal(FileSystem& file_system, const std::string& target, const std::string& source) {
  ASSIGN_OR_RETURN(const auto requests, journal::list_unopened_repair_requests(file_system, target));
  bool has_replaced_frame = false;
  for (const std::string& request : requests) {
    ASSIGN_OR_RETURN(const Buffer reply, journal::read_unopened_repair_data(file_system, source, request));
    ASSIGN_OR_RETURN(const bool is_applied, journal::apply_unopened_repair(file_system, target, request, reply));
    has_replaced_frame |= is_applied;
  }
  return has_replaced_frame;
}

uint64_t get_journal_seed_count() {
  const char* text = std::getenv("TIDEMARK_JOURNAL_SEEDS");
  return text == nullptr ? 12 : std::stoull(text);
}

JournalHarness::JournalHarness(uint64_t seed, uint64_t segment_bytes)
    : file_system(seed), random(seed + 1), model(seed + 2), segment_bytes_(segment_bytes) {
  if (seed % 2 == 0) cache->set_segment_version(journal::kSegmentVersion);
}

Status JournalHarness::open() {
  journal.reset();
  ASSIGN_OR_RETURN(journal, StreamJournal::open(file_system, kDirectory, cache));
  journal->set_segment_bytes(segment_bytes_);
  const StreamPosition position = from_proto(journal->get_summary().position());
  size_t batch_count = model.get_batches().size();
  while (get_position(model, batch_count) > position) --batch_count;
  if (batch_count < acknowledged_count_) {
    return make_error(ErrorCode::kInternal, "recovered batch_count={} of acknowledged_count={}", batch_count,
                      acknowledged_count_);
  }
  if (batch_count < model.get_batches().size()) model.truncate(batch_count);
  acknowledged_count_ = batch_count;
  return check_summary(*journal);
}

Status JournalHarness::append_batches(size_t batch_count, std::optional<Gsn> revert_target) {
  std::vector<Batch> batches;
  while (batches.size() < batch_count || revert_target) {
    batches.push_back(model.generate_batch(revert_target));
    if (batches.back().get_header().sequence != 0) revert_target.reset();
  }
  RETURN_IF_ERROR(journal->append(batches));
  acknowledged_count_ = model.get_batches().size();
  return {};
}

Status JournalHarness::truncate(size_t batch_count) {
  acknowledged_count_ = batch_count;
  RETURN_IF_ERROR(journal->truncate(get_position(model, batch_count)));
  model.truncate(batch_count);
  return check_summary(*journal);
}

// Only uncommitted batches are truncated, and the trim point and the pins are committed.
Status JournalHarness::truncate_randomly() {
  const Gsn committed_gsn = pins.empty() ? trim_point : std::max(trim_point, *pins.rbegin());
  const size_t minimum_count = std::max(minimum_batch_count, count_trimmable_batches(model, committed_gsn) + 1);
  if (minimum_count > model.get_batches().size()) return {};
  return truncate(random.draw_between(minimum_count, model.get_batches().size()));
}

Status JournalHarness::finish_maintenance() {
  while (true) {
    ASSIGN_OR_RETURN(const bool has_more_work, journal->run_maintenance(trim_point, pins));
    if (!has_more_work) return {};
  }
}

Gsn JournalHarness::draw_readable_gsn() {
  if (!pins.empty() && random.draw_boolean(0.3)) return random.draw_element(pins);
  std::vector<Point> labels = model.list_labels();
  std::erase_if(labels, [&](const Point& label) { return label.gsn <= trim_point; });
  if (labels.empty() || random.draw_boolean(0.05)) return trim_point;
  const Gsn gsn = random.draw_element(labels).gsn;
  return std::max(trim_point, Gsn{gsn.term, gsn.index - random.draw_below(2)});
}

Status JournalHarness::run_random_operation() {
  const uint64_t choice = random.draw_below(100);
  if (choice < 40) return append_batches(random.draw_between(1, 6));
  if (choice < 44) return append_batches(1, draw_readable_gsn());
  if (choice < 47) return truncate_randomly();
  if (choice < 53) {
    pins.insert(draw_readable_gsn());
  } else if (choice < 58) {
    if (!pins.empty()) pins.erase(random.draw_element(pins));
  } else if (choice < 64) {
    const Gsn first_candidate = draw_readable_gsn();
    trim_point = std::max(trim_point, std::min(first_candidate, draw_readable_gsn()));
  } else if (choice < 85) {
    RETURN_IF_ERROR(journal->run_maintenance(trim_point, pins));
  } else if (choice < 88) {
    RETURN_IF_ERROR(journal->scrub_next(random.draw_below(kMebibyte)));
  } else {
    return check_image(*journal, draw_readable_gsn());
  }
  return {};
}

Status JournalHarness::run_random_operations(size_t operation_count) {
  for (size_t index = 0; index < operation_count; ++index) RETURN_IF_ERROR(run_random_operation());
  return {};
}

Status JournalHarness::scrub() {
  Status status;
  for (int ended_passes = 0; ended_passes < 2;) {  // The first pass may have begun earlier.
    const Result<bool> has_ended = journal->scrub_next(kMebibyte);
    if (!has_ended && status) status = std::unexpected(has_ended.error());
    if (!has_ended && !has_error_code(has_ended, ErrorCode::kCorruption)) break;
    if (has_ended.value_or(false)) ++ended_passes;
  }
  return status;
}

Status JournalHarness::check_image(StreamJournal& checked, Gsn at) {
  for (const VolumeWindow& window : kVolumeWindows) {
    const std::vector<uint8_t> expected = model.compute_image(window, at);
    std::vector<uint8_t> actual(expected.size(), 0xee);
    const size_t split = random.draw_below(actual.size());
    const MutableByteSpan bytes = actual;
    RETURN_IF_ERROR(checked.read(window.volume_id, at, window.extent.offset, bytes.first(split)));
    RETURN_IF_ERROR(checked.read(window.volume_id, at, window.extent.offset + split, bytes.subspan(split)));
    if (actual != expected) {
      return make_error(ErrorCode::kInternal, "wrong byte at gsn={} volume_id={} offset={}", at, window.volume_id,
                        window.extent.offset + (std::ranges::mismatch(actual, expected).in1 - actual.begin()));
    }
  }
  return {};
}

Status JournalHarness::check_changed_extents(StreamJournal& checked, Gsn since, Gsn at) {
  for (const VolumeWindow& window : kVolumeWindows) {
    pb::ListChangedExtents request;
    request.set_volume_id(window.volume_id);
    *request.mutable_at() = to_proto(at);
    *request.mutable_since() = to_proto(since);
    ExtentSet unlisted(window.extent);
    for (Extent range = window.extent; range.length != 0;) {
      *request.mutable_extent() = to_proto(range);
      ASSIGN_OR_RETURN(const pb::ListChangedExtents::Reply reply, checked.list_changed_extents(request));
      for (const pb::Extent& extent : reply.extents()) unlisted.remove(from_proto(extent));
      range = journal::make_extent(reply.next_offset(), range.get_end());
    }
    const std::vector<uint8_t> before = model.compute_image(window, since);
    const std::vector<uint8_t> after = model.compute_image(window, at);
    for (const Extent extent : unlisted.list_extents()) {
      const uint64_t start = extent.offset - window.extent.offset;
      if (std::memcmp(before.data() + start, after.data() + start, extent.length) == 0) continue;
      return make_error(ErrorCode::kInternal, "unlisted change from since={} to at={} after offset={}", since, at,
                        extent.offset);
    }
  }
  return {};
}

Status JournalHarness::check_batches(StreamJournal& checked) {
  const size_t total_count = model.get_batches().size();
  size_t count = random.draw_between(count_trimmable_batches(model, trim_point), total_count);
  while (true) {
    ASSIGN_OR_RETURN(const std::vector<Batch> batches,
                     checked.read_batches(get_position(model, count), random.draw_below(300 * kKibibyte)));
    if (batches.empty()) break;
    for (const Batch& batch : batches) {
      if (count == total_count || decode_batch(batch) != decode_batch(model.get_batches()[count++].batch)) {
        return make_error(ErrorCode::kInternal, "wrong batch at position={}", batch.get_header().get_position());
      }
    }
  }
  if (count == total_count) return {};
  return make_error(ErrorCode::kInternal, "read_batches ended at batch_count={} of {}", count, total_count);
}

Status JournalHarness::check_writes(StreamJournal& checked) {
  const Gsn after = std::max(trim_point, draw_readable_gsn());
  const Gsn last = random.draw_boolean() ? kMaximumGsn : draw_readable_gsn();
  pb::ListWrites request;
  *request.mutable_after() = to_proto(after);
  *request.mutable_last() = to_proto(last);
  request.set_limit(random.draw_between(1, 100));
  pb::ListWrites::Reply expected;
  for (const StreamModel::ModelBatch& batch : model.get_batches()) {
    for (const StreamModel::Operation& operation : batch.operations) {
      if (operation.is_resync || operation.revert_target || operation.point.gsn <= after) continue;
      if (operation.point.gsn > last || expected.writes_size() == static_cast<int>(request.limit())) break;
      pb::Write& write = *expected.add_writes();
      *write.mutable_point() = to_proto(operation.point);
      write.set_volume_id(operation.volume_id);
      *write.mutable_extent() = to_proto(operation.extent);
    }
  }
  ASSIGN_OR_RETURN(const pb::ListWrites::Reply actual, checked.list_writes(request));
  return compare_messages(actual, expected);
}

Status JournalHarness::check_labels(StreamJournal& checked) {
  pb::FindLabel request;
  request.mutable_gsn();
  ASSIGN_OR_RETURN(const pb::FindLabel::Reply oldest, checked.find_label(request));
  const Gsn oldest_gsn = oldest.has_following() ? from_proto(oldest.following().gsn()) : kMaximumGsn;
  std::vector<Point> labels = model.list_labels();
  if (std::ranges::any_of(labels, [&](Point label) { return label.gsn > trim_point && label.gsn < oldest_gsn; })) {
    return make_error(ErrorCode::kInternal, "oldest_gsn={} is too far above trim_point={}", oldest_gsn, trim_point);
  }
  std::erase_if(labels, [&](Point label) { return label.gsn < oldest_gsn; });
  if (labels.empty()) return {};

  const Point key = random.draw_element(labels);
  if (random.draw_boolean()) {
    request.set_time_us(to_microseconds(key.time));
  } else {
    *request.mutable_gsn() = to_proto(key.gsn);
  }
  const auto following = std::ranges::find_if(
      labels, [&](Point label) { return request.has_gsn() ? label.gsn > key.gsn : label.time > key.time; });
  pb::FindLabel::Reply expected;
  if (following != labels.begin()) *expected.mutable_preceding() = to_proto(*std::prev(following));
  if (following != labels.end()) *expected.mutable_following() = to_proto(*following);
  ASSIGN_OR_RETURN(const pb::FindLabel::Reply actual, checked.find_label(request));
  // The summary has only the largest steps, so any such label is right, and so is none.
  const auto backward = std::find(following, labels.end(), from_proto(actual.backward()));
  if (backward != labels.end() && backward->time <= key.time) *expected.mutable_backward() = actual.backward();
  return compare_messages(actual, expected);
}

Status JournalHarness::check_summary(StreamJournal& checked) const {
  pb::StreamSummary expected;
  for (const StreamModel::ModelBatch& batch : model.get_batches()) apply_batch(expected, batch.batch);
  pb::StreamSummary actual = checked.get_summary();
  trim_summary(expected, trim_point);
  trim_summary(actual, trim_point);
  return compare_messages(actual, expected);
}

Status JournalHarness::check_journal(StreamJournal& checked) {
  for (const Gsn pin : pins) RETURN_IF_ERROR(check_image(checked, pin));
  for (const Gsn at : {trim_point, kMaximumGsn, draw_readable_gsn()}) RETURN_IF_ERROR(check_image(checked, at));
  for (int round = 0; round < 2; ++round) {
    const Gsn at = draw_readable_gsn();
    RETURN_IF_ERROR(check_changed_extents(checked, round == 0 ? Gsn() : draw_readable_gsn(), at));
    RETURN_IF_ERROR(check_writes(checked));
    RETURN_IF_ERROR(check_labels(checked));
  }
  // A point below the trim point is refused or exact.
  const std::vector<Point> labels = model.list_labels();
  const Status old_image = labels.empty() ? Status() : check_image(checked, random.draw_element(labels).gsn);
  if (!has_error_code(old_image, ErrorCode::kTrimmed)) RETURN_IF_ERROR(old_image);
  RETURN_IF_ERROR(check_batches(checked));
  return check_summary(checked);
}

Result<std::shared_ptr<StreamJournal>> JournalHarness::rebuild_copy(const std::string& directory,
                                                                    size_t busy_chunk_count,
                                                                    const std::string& base_directory) {
  ASSIGN_OR_RETURN(const auto writer, base_directory.empty()
                                          ? SnapshotWriter::create(file_system, directory)
                                          : SnapshotWriter::create_from_base(file_system, directory, base_directory));
  ASSIGN_OR_RETURN(const auto reader, journal->open_snapshot(writer->get_resume_token()));
  for (size_t index = 0; index < busy_chunk_count; ++index) {
    ASSIGN_OR_RETURN(const SnapshotReader::Chunk chunk, reader->read_chunk());
    RETURN_IF_ERROR(writer->write_chunk(chunk.bytes));
    RETURN_IF_ERROR(run_random_operations(20));
  }
  journal->set_held_position(StreamPosition());
  const ScopeExit release_hold([&] { journal->set_held_position(std::nullopt); });
  for (auto progress = SnapshotReader::Progress::kUnfinished; progress == SnapshotReader::Progress::kUnfinished;) {
    ASSIGN_OR_RETURN(const SnapshotReader::Chunk chunk, reader->read_chunk());
    progress = chunk.progress;
    RETURN_IF_ERROR(writer->write_chunk(chunk.bytes));
    RETURN_IF_ERROR(finish_maintenance());
  }
  RETURN_IF_ERROR(writer->finish());
  ASSIGN_OR_RETURN(auto copy, StreamJournal::open(file_system, directory, cache));
  copy->set_segment_bytes(segment_bytes_ * 2 / 3);
  while (true) {
    const pb::StreamSummary summary = copy->get_summary();
    journal->set_held_position(from_proto(summary.position()));
    RETURN_IF_ERROR(journal->run_maintenance(trim_point, pins));
    RETURN_IF_ERROR(copy->run_maintenance(std::min(trim_point, from_proto(summary.highest_gsn())), pins));
    ASSIGN_OR_RETURN(const std::vector<Batch> batches,
                     journal->read_batches(from_proto(summary.position()), 100 * kKibibyte));
    if (batches.empty()) return copy;
    RETURN_IF_ERROR(copy->append(batches));
  }
}

}  // namespace tidemark
