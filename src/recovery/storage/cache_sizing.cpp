#include "recovery/storage/cache_sizing.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/units.h"

namespace tidemark {
namespace {

// The inner pages of an index take 1/7,500 of its stored data, if 8 KiB writes compress to half.
constexpr uint64_t kDiskBytesPerCacheByte = 4096;
constexpr uint64_t kMinimumAutomaticCacheBytes = 256 * kMebibyte;
constexpr uint64_t kCacheMemoryDivisor = 8;
constexpr uint64_t kCacheBytesPerOpenFile = 128 * kKibibyte;
constexpr uint64_t kCacheDescriptorDivisor = 4;

uint64_t read_memory_limit_bytes() {
  auto limit_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  constexpr std::string_view kUnifiedHierarchyPrefix = "0::";
  std::ifstream memberships("/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    if (!line.starts_with(kUnifiedHierarchyPrefix)) continue;
    std::filesystem::path directory = "/sys/fs/cgroup";
    for (const auto& component : std::filesystem::path(line.substr(kUnifiedHierarchyPrefix.size()))) {
      directory /= component.relative_path();
      if (uint64_t bytes = 0; std::ifstream(directory / "memory.max") >> bytes)
        limit_bytes = std::min(limit_bytes, bytes);
    }
  }
  return limit_bytes;
}

}  // namespace

const ProcessLimits& get_process_limits() {
  static const ProcessLimits limits{read_memory_limit_bytes(), static_cast<uint64_t>(sysconf(_SC_OPEN_MAX))};
  return limits;
}

JournalCache::Capacity choose_cache_capacity(uint64_t configured_bytes, uint64_t disk_bytes,
                                             const ProcessLimits& limits) {
  const uint64_t automatic_bytes = std::min(std::max(disk_bytes / kDiskBytesPerCacheByte, kMinimumAutomaticCacheBytes),
                                            limits.memory_bytes / kCacheMemoryDivisor);
  const uint64_t page_bytes = configured_bytes != 0 ? configured_bytes : automatic_bytes;
  const uint64_t file_count =
      std::min(page_bytes / kCacheBytesPerOpenFile, limits.descriptor_count / kCacheDescriptorDivisor);
  return {page_bytes, std::max(file_count, JournalCache::kMinimumOpenFileCount)};
}

}  // namespace tidemark
