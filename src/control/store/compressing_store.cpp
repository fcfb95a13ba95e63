#include "control/store/compressing_store.h"

#include <zstd.h>

#include <string_view>

#include "base/check.h"

namespace tidemark {
namespace {

constexpr size_t kMinimumCompressedValueBytes = size_t{32} << 10;
constexpr size_t kMaximumValueBytes = size_t{1} << 30;
constexpr int kZstdLevel = 3;
// The zero byte and the magic number of a zstd frame.
constexpr std::string_view kCompressedPrefix("\x00\x28\xb5\x2f\xfd", 5);

Result<StoreSnapshot> decode_snapshot(Result<StoreSnapshot> snapshot) {
  if (!snapshot) return snapshot;
  for (StoreEntry& entry : snapshot->entries) {
    Result<std::string> value = decode_store_value(std::move(entry.value));
    if (!value) return make_error(value.error().code, "key={} in etcd: {}", entry.key, value.error().message);
    entry.value = std::move(*value);
  }
  return snapshot;
}

}  // namespace

std::string encode_store_value(std::string value) {
  if (value.size() < kMinimumCompressedValueBytes && !value.starts_with(kCompressedPrefix)) return value;
  std::string stored_value(1 + ZSTD_compressBound(value.size()), '\0');
  const size_t frame_bytes =
      ZSTD_compress(&stored_value[1], stored_value.size() - 1, value.data(), value.size(), kZstdLevel);
  TIDEMARK_CHECK(ZSTD_isError(frame_bytes) == 0, "cannot compress value_bytes={}", value.size());
  stored_value.resize(1 + frame_bytes);
  return stored_value;
}

Result<std::string> decode_store_value(std::string stored_value) {
  if (!stored_value.starts_with(kCompressedPrefix)) return stored_value;
  const std::string_view frame = std::string_view(stored_value).substr(1);
  if (const size_t value_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
      value_bytes <= kMaximumValueBytes) {
    std::string value(value_bytes, '\0');
    if (ZSTD_decompress(value.data(), value.size(), frame.data(), frame.size()) == value_bytes) return value;
  }
  return make_error(ErrorCode::kCorruption, "the compressed value with frame_bytes={} is malformed", frame.size());
}

Task<Result<StoreSnapshot>> CompressingStore::read_prefix(std::string prefix) {
  co_return decode_snapshot(co_await store_.read_prefix(std::move(prefix)));
}

Task<Result<int64_t>> CompressingStore::commit(Transaction transaction) {
  for (Transaction::Write& write : transaction.writes) {
    if (write.value) write.value = encode_store_value(std::move(*write.value));
  }
  return store_.commit(std::move(transaction));
}

Task<Result<StoreSnapshot>> CompressingStore::wait_for_changes(int64_t after_revision) {
  co_return decode_snapshot(co_await store_.wait_for_changes(after_revision));
}

}  // namespace tidemark
