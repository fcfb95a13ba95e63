#include "journal/snapshots/image_encoder.h"

#include "journal/layers/layer_writer.h"
#include "journal/snapshots/snapshot_reader.h"

namespace tidemark::journal {

Buffer ImageEncoder::encode_extents(VolumeId volume_id, std::span<const Extent> extents, ByteSpan data) {
  volume_ids_.insert(volume_id);
  pb::SnapshotChunk chunk;
  for (const Extent extent : extents) {
    const IndexKey key{volume_id, static_cast<uint32_t>(extent.length), extent.offset,
                       from_proto(summary_.highest_gsn())};
    add_chunk_record(chunk, LayerRecord::encode_data(key, data.first(extent.length), Codec::kLz4));
    data = data.subspan(extent.length);
  }
  return encode_chunk(chunk);
}

Buffer ImageEncoder::encode_last_chunk() {
  const Gsn gsn = from_proto(summary_.highest_gsn());
  pb::SnapshotChunk chunk;
  pb::SnapshotChunk::Trailer& trailer = *chunk.mutable_trailer();
  *trailer.mutable_manifest() = Layout{.applied_gsn = gsn, .floor_gsn = gsn, .volume_ids = volume_ids_}.encode();
  *trailer.mutable_manifest()->mutable_dropped_zeros_gsn() = summary_.highest_gsn();
  *trailer.mutable_summary() = summary_;
  return encode_chunk(chunk);
}

Buffer ImageEncoder::encode_chunk(pb::SnapshotChunk& chunk) {
  *chunk.mutable_previous_cursor() = cursor_;
  cursor_.set_chunk_count(cursor_.chunk_count() + 1);
  cursor_.set_round_count(1);
  cursor_.set_is_in_round(!chunk.has_trailer());
  *cursor_.mutable_last_gsn() = summary_.highest_gsn();
  *chunk.mutable_cursor() = cursor_;
  return encode_message(chunk, kLayersVersion);
}

}  // namespace tidemark::journal
