#include "journal/integrity/lost_data.h"

#include "base/checksum.h"
#include "journal/image_reader.h"
#include "journal/log/delta_codec.h"
#include "journal/stream_journal.h"

namespace tidemark::journal {
namespace {

Status verify_record(const View& view, uint64_t term, const EncodedRecord& record) {
  if (compute_crc32c(record.stored_bytes.get_span()) != record.header.stored_checksum) {
    return make_error(view.damage_log->classify_mismatch(get_record_key(term, record.header)),
                      "checksum mismatch in the record gsn={}", Gsn{term, record.header.index});
  }
  if (get_delta_depth(record.header) == 0) return {};
  RETURN_IF_ERROR(view.check_readable({term, record.header.index}));
  const Buffer data = Buffer::allocate(record.header.length);
  return ImageReader(view, record.header.volume_id)
      .read({term, record.header.index}, record.header.offset, data.get_span());
}

}  // namespace

bool is_loss(DamageLog& damage_log, const Status& status) {
  const bool is_lost =
      has_error_code(status, ErrorCode::kLostData) ||
      (has_error_code(status, ErrorCode::kCorruption) && damage_log.accepts_losses() && !damage_log.has_run_damage());
  if (is_lost) damage_log.record_loss();
  return is_lost;
}

bool has_lost_record(const Batch& batch) {
  return std::ranges::any_of(batch.list_records(), [](const Record& record) {
    return record.header.type == RecordType::kZeros && record.header.data_checksum == kLostRecordChecksum;
  });
}

Result<Batch> mark_lost_records(const View& view, const Batch& batch) {
  std::vector<EncodedRecord> records = list_encoded_records(batch);
  for (EncodedRecord& record : records) {
    const Status status = verify_record(view, batch.get_header().term, record);
    if (record.header.type != RecordType::kData || !is_loss(*view.damage_log, status)) {
      RETURN_IF_ERROR(status);
      continue;
    }
    record.set_stored_bytes({}, Codec::kNone);
    record.header.type = RecordType::kZeros;
    record.header.data_checksum = kLostRecordChecksum;
  }
  return assemble_batch(batch.get_header(), records);
}

Status mark_damaged_records(JournalState& state) {
  DamageLog& damage_log = state.get_damage_log();
  const std::vector<IndexKey> records = damage_log.take_lost_layer_records();
  if (records.empty()) return {};
  TIDEMARK_PROBE("journal_blocks_lost");
  damage_log.record_loss();
  Layout layout = *state.get_view()->layout;
  for (const IndexKey& record : records) layout.repairs.try_emplace(record);
  return state.commit_layout(std::move(layout));
}

}  // namespace tidemark::journal
