#include "recovery/exports/volume_write.h"

#include "protocol/compression.h"

namespace tidemark {
namespace {

// Compressing a smaller batch costs less than passing it to a worker thread.
constexpr size_t kInlineCompressionBytes = 40 * kKibibyte;

}  // namespace

void VolumeWrite::add_to_batch(BatchBuilder& builder, Point point) const {
  if (extent.length == 0) return;
  if (data.empty()) {
    builder.add_zeros(point, volume_id, extent, record_flags);
  } else {
    builder.add_write(point, volume_id, extent.offset, data, record_flags);
  }
}

Result<std::vector<VolumeWrite>> decode_volume_writes(const pb::AccessVolume& request, BufferChain data) {
  std::vector<VolumeWrite> writes;
  writes.reserve(request.write_extents_size());
  const bool has_data = request.operation() == pb::AccessVolume::OPERATION_WRITE;
  auto buffer = data.begin();
  for (const pb::Extent& extent : request.write_extents()) {
    const uint64_t payload_bytes = buffer == data.end() ? 0 : buffer->size();
    if (extent.length() == 0 || extent.length() > UINT32_MAX || (has_data && payload_bytes < extent.length()))
      return make_error(ErrorCode::kInvalidArgument, "length={} with payload_bytes={}", extent.length(), payload_bytes);
    writes.push_back({request.volume_id(), from_proto(extent)});
    if (!has_data) continue;
    writes.back().data = buffer->get_slice(0, extent.length());
    *buffer = buffer->get_suffix(extent.length());
    if (buffer->empty()) ++buffer;
  }
  if (writes.empty() || get_total_size(data) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "write_count={} leaves payload_bytes={}", writes.size(),
                      get_total_size(data));
  }
  return writes;
}

Task<Batch> compress_writes(const RecordedStream& stream, BatchBuilder builder, BatchHeader header) {
  const Codec codec = stream.get_group_spec()->settings().uses_zstd() ? Codec::kZstd : Codec::kLz4;
  const bool is_small = builder.get_encoded_bytes() <= kInlineCompressionBytes;
  auto compress = [builder = std::move(builder), header, codec] {
    return build_compressed_batch(builder, header, codec);
  };
  ForegroundWorkers workers{stream.runtime};
  co_return is_small ? compress() : co_await run_job(workers, std::move(compress));
}

Task<> acknowledge_requests(Replicator& replicator, CommitRecorder& recorder, std::vector<WriteRequest> requests,
                            StreamPosition position, Semaphore::Reservation commit_slot) {
  for (WriteRequest& request : requests) {
    pb::ConnectionChange& record = request.writes.front().record;
    if (!record.has_applied_write()) continue;
    *record.mutable_applied_write()->mutable_position() = to_proto(position);
    replicator.change_connections(record);
  }
  while (!co_await replicator.wait_for_commit(position)) continue;
  commit_slot = {};
  co_await recorder.wait_for_record(position);
  for (const WriteRequest& request : requests) request.completion.set_value(Status());
}

}  // namespace tidemark
