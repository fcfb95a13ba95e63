// The current view of an open journal, and its manifest.
#pragma once

#include <functional>
#include <future>
#include <mutex>

#include "journal/layers/layer_writer.h"
#include "journal/log/segment_pages.h"
#include "journal/view.h"

namespace tidemark::journal {

inline constexpr std::string_view kManifestName = "manifest";
// While this file exists the directory is being initialized, and its content is discarded by the next open.
inline constexpr std::string_view kIncompleteMarkerName = "incomplete";

// Durably marks `directory` as incomplete and removes everything else in it.
Status begin_initialization(const Directory& directory);
// Stores `manifest` and an empty first segment that continues `summary`, and removes the marker.
Status finish_initialization(const Directory& directory, const pb::JournalManifest& manifest,
                             const pb::StreamSummary& summary);

// Readers take no lock while they read. Whoever invalidates data first publishes a view that does not need it and then
// calls wait_for_readers. Thread-safe; the caller serializes the changes of the layout and wait_for_readers.
class JournalState {
 public:
  // wait_for_readers blocks until every ReadGuard acquired before it has been destroyed.
  struct ReadGuard {
    std::shared_ptr<const View> view;
    std::shared_ptr<const void> reader_generation;
  };

  explicit JournalState(Directory directory) : directory_(std::move(directory)) {}

  // Reads the manifest, opens the layers and removes unreferenced files. The view has no tail yet.
  Status load();

  const Directory& get_directory() const { return directory_; }
  DamageLog& get_damage_log() const { return *damage_log_; }
  FileIdAllocator& get_file_ids() { return file_ids_; }
  uint64_t get_available_bytes() const { return available_bytes_; }
  void set_available_bytes(uint64_t bytes) { available_bytes_ = bytes; }
  uint64_t get_spare_bytes() const {
    return spare_bytes_ == kUnsetBytes ? std::min(kUnsetBytes, get_available_bytes()) : spare_bytes_.load();
  }
  void set_spare_bytes(uint64_t bytes) { spare_bytes_ = bytes; }

  // A snapshot is open while the result has an owner.
  std::shared_ptr<const void> register_snapshot() const { return snapshot_registration_; }
  bool has_open_snapshot() const { return snapshot_registration_.use_count() > 1; }
  // No zeros record above this GSN has been dropped for having nothing to hide. The caller excludes maintenance.
  Gsn get_dropped_zeros_gsn() const { return dropped_zeros_gsn_; }
  void record_dropped_zeros(Gsn gsn) { dropped_zeros_gsn_ = std::max(dropped_zeros_gsn_, gsn); }

  // For callers that exclude wait_for_readers by other means, or that read no file.
  std::shared_ptr<const View> get_view() const;
  ReadGuard acquire_view() const;
  pb::StreamSummary get_summary() const;
  // With only the last range.
  pb::StreamSummary get_summary_suffix();

  // Publishes the result of `update`, which runs under a mutex and must not block.
  void update_view(const std::function<void(View&, pb::StreamSummary&)>& update);
  // Makes `layout` durable, then publishes it together with the result of `update`. Segments that it has indexed leave
  // the tail.
  Status commit_layout(Layout layout, const std::function<void(View&)>& update = {});
  // Publishes `layout` at once; the next commit makes it durable. So it must be safe for a crash to undo the change,
  // and no file of the previous layout may be removed while has_staged_layout is true.
  void stage_layout(Layout layout);
  bool has_staged_layout() const { return has_staged_layout_; }
  Status commit_staged_layout();
  uint64_t get_commit_count() const { return commit_count_; }
  // Verifies the manifest, and its pages if `includes_pages`. Rewrites all of them if one has no intact file.
  Status scrub_manifest(bool includes_pages);
  void wait_for_readers();

 private:
  static constexpr uint64_t kUnsetBytes = uint64_t{1} << 60;

  struct ReaderGeneration {
    ~ReaderGeneration() { ended.set_value(); }
    std::promise<void> ended;
  };

  Result<Layout> decode_layout(const pb::JournalManifest& manifest);
  Status reconcile_directory(const Layout& layout) const;
  Status store_layout(const Layout& layout);
  void publish_layout(Layout layout, const std::function<void(View&)>& update);

  const Directory directory_;
  const std::shared_ptr<DamageLog> damage_log_ = std::make_shared<DamageLog>();
  const std::shared_ptr<const void> snapshot_registration_ = std::make_shared<bool>();
  SegmentPages segment_pages_{directory_};
  FileIdAllocator file_ids_;
  std::atomic<uint64_t> available_bytes_ = UINT64_MAX;
  std::atomic<uint64_t> spare_bytes_ = kUnsetBytes;
  Gsn dropped_zeros_gsn_;
  bool has_staged_layout_ = false;
  uint64_t commit_count_ = 0;

  mutable std::mutex mutex_;
  std::shared_ptr<const View> view_ = std::make_shared<View>();
  pb::StreamSummary summary_;
  std::shared_ptr<ReaderGeneration> reader_generation_ = std::make_shared<ReaderGeneration>();
};

}  // namespace tidemark::journal
