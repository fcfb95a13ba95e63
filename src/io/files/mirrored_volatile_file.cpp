#include "io/files/mirrored_volatile_file.h"

#include "base/checksum.h"
#include "base/object_bytes.h"
#include "io/execution/ticks.h"

namespace tidemark {
namespace {

constexpr Duration kMirroredVolatileFileUpdateInterval = 50ms;
// The primary ends with the checksums of the mirror before and after the current copy.
constexpr uint64_t kPreviousChecksumOffset = VolatileFile::kSizeBytes;
constexpr uint64_t kNextChecksumOffset = kPreviousChecksumOffset + sizeof(uint64_t);

Buffer read_content(VolatileFile& file, uint64_t size_bytes = VolatileFile::kSizeBytes) {
  Buffer content = Buffer::allocate(size_bytes);
  file.read(0, content.get_span());
  return content;
}

// Never 0. A CRC would not do, because it is the same for all contents whose records end with their own CRC.
uint64_t compute_checksum(const Buffer& content) {
  uint64_t checksum = 0;
  std::copy_n(compute_content_hash(content.get_span()).begin(), sizeof checksum,
              get_mutable_object_bytes(checksum).begin());
  return checksum | 1;
}

uint64_t read_checksum(VolatileFile& file, uint64_t offset) {
  uint64_t checksum = 0;
  file.read(offset, get_mutable_object_bytes(checksum));
  return checksum;
}

void write_checksum(VolatileFile& file, uint64_t offset, uint64_t checksum) {
  file.write(offset, get_object_bytes(checksum));
}

// A mirror of zeros may have lost its page cache even if it was never written.
bool is_last_copy(VolatileFile& primary, const Buffer& mirror_content) {
  const uint64_t checksum = compute_checksum(mirror_content);
  return !is_all_zeros(mirror_content.get_span()) && (checksum == read_checksum(primary, kPreviousChecksumOffset) ||
                                                      checksum == read_checksum(primary, kNextChecksumOffset));
}

void replace_content(VolatileFile& primary, VolatileFile* displaced, const Buffer& mirror_content) {
  const Buffer previous = read_content(primary, MirroredVolatileFile::kPrimaryBytes);
  const bool has_uncopied_calls =
      compute_checksum(read_content(primary)) != read_checksum(primary, kPreviousChecksumOffset);
  const bool has_returned = displaced != nullptr && is_last_copy(*displaced, mirror_content);
  primary.write(0, (has_returned ? read_content(*displaced) : mirror_content).get_span());
  if (displaced != nullptr && (has_returned || has_uncopied_calls)) displaced->write(0, previous.get_span());
}

}  // namespace

MirroredVolatileFile::MirroredVolatileFile(Runtime& runtime, std::unique_ptr<VolatileFile> primary,
                                           std::unique_ptr<VolatileFile> mirror, VolatileFile* displaced)
    : runtime_(runtime), primary_(std::move(primary)), mirror_(std::move(mirror)) {
  const Buffer content = read_content(*mirror_);
  const uint64_t checksum = compute_checksum(content);
  if (read_checksum(*primary_, kPreviousChecksumOffset) != 0 && !is_last_copy(*primary_, content))
    replace_content(*primary_, displaced, content);
  write_checksum(*primary_, kPreviousChecksumOffset, checksum);
  write_checksum(*primary_, kNextChecksumOffset, checksum);
}

void MirroredVolatileFile::write(uint64_t offset, ByteSpan source) {
  primary_->write(offset, source);
  is_mirror_outdated_ = true;
  if (tasks_.is_empty()) tasks_.spawn(update_mirror());
}

Task<> MirroredVolatileFile::update_mirror() {
  while (is_mirror_outdated_) {
    is_mirror_outdated_ = false;
    const Buffer content = read_content(*primary_);
    const uint64_t checksum = compute_checksum(content);
    write_checksum(*primary_, kNextChecksumOffset, checksum);
    const Promise<Duration> blocked_time;
    const auto is_stored = std::make_shared<bool>();
    runtime_.submit_inline_job(
        [mirror = mirror_, content, is_stored] { *is_stored = mirror->try_write(0, content.get_span()); },
        [blocked_time](Duration time) { blocked_time.set_value(time); });
    co_await blocked_time.wait_for_value();
    if (*is_stored) {
      write_checksum(*primary_, kPreviousChecksumOffset, checksum);
    } else {
      is_mirror_outdated_ = true;
    }
    co_await sleep_for(runtime_, get_time_until_tick(runtime_, kMirroredVolatileFileUpdateInterval));
  }
}

}  // namespace tidemark
