#include "journal/lost_data.h"

#include "base/checksum.h"
#include "journal/delta_codec.h"
#include "journal/image_reader.h"
#include "journal/stream_journal.h"

namespace tidemark::journal {
namespace {

Status verify_record(const View& view, uint64_t term, const EncodedRecord& record) {
  if (compute_crc32c(record.stored_bytes.get_span()) != record.header.stored_checksum) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch in the record gsn={}", Gsn{term, record.header.index});
  }
  if (get_delta_depth(record.header) == 0) return {};
  RETURN_IF_ERROR(view.check_readable({term, record.header.index}));
  const Buffer data = Buffer::allocate(record.header.length);
  return ImageReader(view, record.header.volume_id)
      .read({term, record.header.index}, record.header.offset, data.get_span());
}

Status mark_corrupt_blocks(BlockStore& store, const VolumeExtent& damage) {
  const auto& [volume_id, extent] = damage;
  for (const Extent part : split_extent(extent, kSectorCoverageBytes)) {
    // A damaged table sector can only be replaced as a whole.
    if (!has_error_code(store.list_extents(volume_id, part, BlockFilter::kData), ErrorCode::kCorruption)) continue;
    RETURN_IF_ERROR(store.mark_lost(volume_id, round_outwards(part, kSectorCoverageBytes)));
  }
  const Buffer buffer = Buffer::allocate(kBlockBytes);
  for (const Extent block : split_extent(extent, kBlockBytes)) {
    const Status status = store.read(volume_id, block.offset, buffer.get_span());
    if (has_error_code(status, kLostDataError)) continue;
    RETURN_IF_ERROR(has_error_code(status, ErrorCode::kCorruption) ? store.mark_lost(volume_id, block) : status);
  }
  return store.flush();
}

}  // namespace

bool is_loss(DamageLog& damage_log, const Status& status) {
  const bool is_lost =
      has_error_code(status, kLostDataError) ||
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

Status mark_damaged_blocks(const View& view) {
  if (!view.damage_log->accepts_losses()) return {};
  // The reads record the damage again, and a later pass finds it gone.
  for (auto damages = view.damage_log->take_block_damages(); !damages.empty();
       damages = view.damage_log->take_block_damages()) {
    TIDEMARK_PROBE("journal_blocks_lost");
    view.damage_log->record_loss();
    for (const VolumeExtent& damage : damages) {
      RETURN_IF_ERROR(mark_corrupt_blocks(*view.replica, damage));
      for (const auto& [pin, store] : view.layout->list_pin_stores())
        RETURN_IF_ERROR(mark_corrupt_blocks(*store, damage));
    }
  }
  return {};
}

}  // namespace tidemark::journal
