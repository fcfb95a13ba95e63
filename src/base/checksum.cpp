#include "base/checksum.h"

#include <isa-l/crc.h>
#include <isa-l/mem_routines.h>
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Redirects the calls to AVX2 or AVX-512 code where the CPU has it.
#endif

#include <bit>

#include "base/cpu_yield.h"

namespace tidemark {

uint32_t compute_crc32c(ByteSpan bytes, uint32_t previous) {
  TIDEMARK_CHECK(bytes.size() <= INT32_MAX, "size={}", bytes.size());
  // Every long job computes the checksums of the blocks that it handles.
  if (constexpr size_t kMinimumBlockBytes = 1024; bytes.size() >= kMinimumBlockBytes) yield_cpu_if_due();
  return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~previous);
}

ContentHash compute_content_hash(ByteSpan bytes) {
  XXH128_canonical_t canonical;
  XXH128_canonicalFromHash(&canonical, XXH3_128bits(bytes.data(), bytes.size()));
  return std::bit_cast<ContentHash>(canonical);
}

bool is_all_zeros(ByteSpan bytes) {
  return bytes.empty() || isal_zero_detect(const_cast<uint8_t*>(bytes.data()), bytes.size()) == 0;
}

}  // namespace tidemark
