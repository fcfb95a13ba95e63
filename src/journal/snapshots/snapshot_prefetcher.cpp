#include "journal/snapshots/snapshot_prefetcher.h"

#include <set>

#include "base/units.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kMaximumPrefetchedBytes = 4 * kGibibyte;
// A file is prefetched once this fraction of it has been requested.
constexpr uint64_t kRequestedDivisor = 256;
// Bounds the prefetched bytes as a multiple of the requested ones, so that they do not reach the disk as one burst.
constexpr uint64_t kMaximumAmplification = 8;

const DataFile* find_file(const LayerList& layers, FileKey key) {
  for (const auto& layer : layers) {
    if (const DataFile* file = layer->find_file(key)) return file;
  }
  return nullptr;
}

}  // namespace

void SnapshotPrefetcher::prefetch_files(const LayerList& layers, std::span<const Version> versions) {
  if (prefetched_bytes_ >= kMaximumPrefetchedBytes) return;
  std::set<FileKey> keys;
  for (const Version& version : versions) {
    if (!version.entry.has_data()) continue;
    FileState& state = files_[version.entry.get_file_key()];
    state.requested_bytes += version.entry.stored_length;
    requested_bytes_ += version.entry.stored_length;
    if (!state.is_prefetched) keys.insert(version.entry.get_file_key());
  }
  for (const FileKey key : keys) {
    if (prefetched_bytes_ >= kMaximumAmplification * requested_bytes_) return;
    const DataFile* data_file = find_file(layers, key);
    FileState& state = files_[key];
    if (data_file == nullptr || state.requested_bytes < data_file->descriptor.size_bytes / kRequestedDivisor) continue;
    state.is_prefetched = true;
    prefetched_bytes_ += data_file->descriptor.size_bytes;
    // The read that follows reports an error.
    if (const auto file = data_file->file->open()) (*file)->prefetch({0, data_file->descriptor.size_bytes});
  }
}

}  // namespace tidemark::journal
