#include "journal/integrity/damage_log.h"

#include <functional>

#include "base/checksum.h"

namespace tidemark::journal {
namespace {

// With more damage than this, a rebuild is faster than repairs.
constexpr size_t kMaximumDamageCount = 256;

}  // namespace

void DamageLog::record_layer_damage(const IndexEntry& entry) {
  add_damage(
      {.record = entry.key, .checksum = entry.checksum, .segment_id = entry.is_in_data_file ? 0 : entry.file_id});
}

void DamageLog::record_log_damage(const Segment& segment, uint64_t file_offset, std::optional<IndexKey> record) {
  const Result<std::vector<LogSpan>> spans = load_spans_or_record_damage(segment, *this);
  if (!spans) return;
  const auto span = std::ranges::upper_bound(*spans, file_offset, {}, &LogSpan::end_offset);
  TIDEMARK_CHECK(span != spans->begin() && span != spans->end(), "file_offset={}", file_offset);
  const LogSpan& previous = *std::prev(span);
  add_damage({.span = DamagedSpan{segment.descriptor.id, make_extent(previous.end_offset, span->end_offset),
                                  previous.last_position, span->last_position},
              .record = record,
              .segment_id = segment.descriptor.id});
}

void DamageLog::record_unrepairable_damage(std::string reason, uint32_t segment_id) {
  add_damage({.unrepairable_reason = std::move(reason), .segment_id = segment_id});
}

void DamageLog::add_damage(Damage damage) {
  const std::scoped_lock lock(mutex_);
  if (damage.record && lost_records_.contains(*damage.record)) {
    if (!damage.span) unmarked_layer_records_.insert(*damage.record);
    return;
  }
  if (!damages_.empty() && !damages_.front().unrepairable_reason.empty()) return;
  if (damage.unrepairable_reason.empty()) {
    const auto is_same = [&](const Damage& other) {
      return other.span == damage.span && other.record == damage.record;
    };
    if (std::ranges::any_of(damages_, is_same)) return;
    if (damages_.size() == kMaximumDamageCount) {
      damage = {.unrepairable_reason = fmt::format("more than damage_count={} extents", kMaximumDamageCount)};
    }
  }
  if (!damage.unrepairable_reason.empty()) damages_.clear();
  // It would otherwise be tried alone until it has caught up with the others.
  std::optional<uint64_t> lowest_count;
  for (const Damage& other : damages_) {
    if (other.record.has_value() == damage.record.has_value())
      lowest_count = std::min(other.deferral_count, lowest_count.value_or(UINT64_MAX));
  }
  damage.deferral_count = lowest_count.value_or(0);
  damage.id = next_damage_id_++;
  damages_.push_back(std::move(damage));
}

std::optional<Damage> DamageLog::get_next_damage() const {
  const std::scoped_lock lock(mutex_);
  if (damages_.empty()) return std::nullopt;
  return *std::ranges::min_element(damages_, {}, [](const Damage& damage) {
    return std::tuple(!damage.record, damage.deferral_count, damage.record ? damage.record->gsn : Gsn());
  });
}

void DamageLog::defer_damage(uint64_t damage_id) {
  const std::scoped_lock lock(mutex_);
  const auto deferred = std::ranges::find(damages_, damage_id, &Damage::id);
  if (deferred != damages_.end()) ++deferred->deferral_count;
}

std::vector<IndexKey> DamageLog::list_damaged_records() const {
  const std::scoped_lock lock(mutex_);
  std::vector<IndexKey> records;
  for (const Damage& damage : damages_) {
    if (damage.record) records.push_back(*damage.record);
  }
  return records;
}

std::optional<Damage> DamageLog::find_damage(uint64_t damage_id) const {
  const std::scoped_lock lock(mutex_);
  const auto damage = std::ranges::find(damages_, damage_id, &Damage::id);
  return damage == damages_.end() ? std::nullopt : std::optional(*damage);
}

void DamageLog::accept_record_loss(uint64_t damage_id) {
  const std::scoped_lock lock(mutex_);
  const auto damage = std::ranges::find(damages_, damage_id, &Damage::id);
  if (damage == damages_.end() || !damage->record) return;
  lost_records_.insert(*damage->record);
  if (!damage->span) unmarked_layer_records_.insert(*damage->record);
  damages_.erase(damage);
  record_loss();
}

ErrorCode DamageLog::classify_mismatch(const IndexKey& record) const {
  const std::scoped_lock lock(mutex_);
  return lost_records_.contains(record) ? ErrorCode::kLostData : ErrorCode::kCorruption;
}

void DamageLog::remove_damage(uint64_t damage_id) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(damages_, [&](const Damage& damage) { return damage.id == damage_id; });
  for (Damage& damage : damages_) damage.has_tried_parity = false;
}

void DamageLog::remove_segment_damage(uint32_t first_segment_id, uint32_t end_segment_id, LayerDamage layer_damage) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(damages_, [&](const Damage& damage) {
    return damage.segment_id != 0 && damage.segment_id >= first_segment_id && damage.segment_id < end_segment_id &&
           (layer_damage == LayerDamage::kRemoved || !damage.is_in_layer());
  });
}

std::optional<uint32_t> DamageLog::take_untried_segment_id() {
  const std::scoped_lock lock(mutex_);
  std::optional<uint32_t> segment_id;
  for (Damage& damage : damages_) {
    if (!segment_id && damage.segment_id != 0 && !damage.has_tried_parity) segment_id = damage.segment_id;
    if (damage.segment_id == segment_id) damage.has_tried_parity = true;
  }
  return segment_id;
}

std::vector<IndexKey> DamageLog::take_lost_layer_records() {
  const std::scoped_lock lock(mutex_);
  std::vector<IndexKey> records(unmarked_layer_records_.begin(), unmarked_layer_records_.end());
  unmarked_layer_records_.clear();
  if (!accepts_losses_) return records;
  for (const Damage& damage : damages_) {
    if (damage.is_in_layer()) records.push_back(*damage.record);
  }
  std::erase_if(damages_, std::mem_fn(&Damage::is_in_layer));
  return records;
}

void DamageLog::record_run_damage(uint64_t run_id) {
  const std::scoped_lock lock(mutex_);
  damaged_run_ids_.insert(run_id);
}

bool DamageLog::is_run_damaged(uint64_t run_id) const {
  const std::scoped_lock lock(mutex_);
  return damaged_run_ids_.contains(run_id);
}

bool DamageLog::has_run_damage() const {
  const std::scoped_lock lock(mutex_);
  return !damaged_run_ids_.empty();
}

void DamageLog::remove_run_damage(uint64_t run_id) {
  const std::scoped_lock lock(mutex_);
  damaged_run_ids_.erase(run_id);
}

Result<std::vector<LogSpan>> load_spans_or_record_damage(const Segment& segment, DamageLog& damage_log) {
  auto spans = load_spans(segment);
  if (has_error_code(spans, ErrorCode::kCorruption))
    damage_log.record_unrepairable_damage(spans.error().message, segment.descriptor.id);
  return spans;
}

Result<Frame> read_frame_or_record_damage(FrameScanner& scanner, const Segment& segment, DamageLog& damage_log) {
  Result<Frame> frame = scanner.read_frame();
  if (has_error_code(frame, ErrorCode::kCorruption)) {
    damage_log.record_log_damage(segment, scanner.get_offset(), std::nullopt);
  }
  return frame;
}

Status verify_frame_data(const Frame& frame, const Segment& segment, DamageLog& damage_log) {
  Status status = frame.batch.verify_stored_bytes();
  if (status) return {};
  std::optional<ErrorCode> code;
  for (const Record& record : frame.batch.list_records()) {
    if (compute_crc32c(record.stored_bytes) == record.header.stored_checksum) continue;
    const IndexKey key = get_record_key(frame.batch.get_header().term, record.header);
    damage_log.record_log_damage(segment, frame.offset, key);
    if (code != ErrorCode::kCorruption) code = damage_log.classify_mismatch(key);
  }
  status.error().code = code.value_or(status.error().code);
  status.error().message += " in path=" + segment.file->get_path();
  return status;
}

}  // namespace tidemark::journal
