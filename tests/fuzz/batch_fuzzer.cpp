// Parses and decodes damaged batches. The header checksum is recomputed, so that the damage reaches the record checks.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstring>

#include "base/checksum.h"
#include "protocol/compression.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

Buffer generate_valid_batch(FuzzedDataProvider& provider) {
  BatchBuilder builder;
  const uint64_t record_count = provider.ConsumeIntegralInRange(0, 4);
  for (uint64_t index = 1; index <= record_count; ++index) {
    const Point point{.gsn = {1, index}};
    const std::string data = provider.ConsumeRandomLengthString(64);
    if (data.size() > 1) {
      builder.add_write(point, 1, index, Buffer::copy_from(to_bytes(fmt::format("{0}{0}{0}", data))));
    } else if (data.empty()) {
      builder.add_zeros(point, 1, {index, 4096});
    } else {
      builder.add_revert(point, {1, 0});
    }
  }
  const Codec codec = provider.PickValueInArray({Codec::kNone, Codec::kLz4, Codec::kZstd});
  return compress_batch(builder.build({.epoch = 1, .sequence = 1, .term = 1}), codec).get_bytes();
}

void update_header_checksum(const Buffer& bytes) {
  BatchHeader header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  const size_t end = std::min(bytes.size(), sizeof(header) + header.record_count * sizeof(RecordHeader));
  header.checksum = compute_crc32c(bytes.get_span().first(end).subspan(offsetof(BatchHeader, total_bytes)));
  std::memcpy(bytes.data(), &header, sizeof(header));
}

void use_batch(const Batch& batch) {
  std::ignore = batch.verify_stored_bytes();
  for (const Record& record : compress_batch(batch, Codec::kLz4).list_records()) {
    TIDEMARK_CHECK(record.stored_bytes.size() == record.header.stored_length, "index={}", record.header.index);
  }
  for (const Record& record : batch.list_records()) {
    if (record.header.type == RecordType::kRevert) get_revert_target(record);
    if (record.header.type != RecordType::kData) continue;
    const Buffer decoded = Buffer::allocate(record.header.length);
    if (!decode_record(record, decoded.get_span())) continue;
    TIDEMARK_CHECK(compute_crc32c(decoded.get_span()) == record.header.data_checksum, "index={}", record.header.index);
  }
  pb::StreamSummary summary;
  apply_batch(summary, make_epoch_batch(0, 1));
  if (validate_next_batch(summary, batch)) apply_batch(summary, batch);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::ignore = Batch::parse(Buffer::copy_from({data, size}));
  FuzzedDataProvider provider(data, size);
  const Buffer bytes = generate_valid_batch(provider);
  while (provider.remaining_bytes() > 0) {
    const auto offset = provider.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1);
    bytes.data()[offset] = provider.ConsumeIntegral<uint8_t>();
  }
  update_header_checksum(bytes);
  if (const Result<Batch> batch = Batch::parse(bytes)) use_batch(*batch);
  return 0;
}

}  // namespace tidemark
