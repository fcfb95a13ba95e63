// The current view of an open journal, and its manifest.
#pragma once

#include <functional>
#include <future>
#include <mutex>

#include "journal/view.h"

namespace tidemark::journal {

inline constexpr std::string_view kManifestName = "manifest";
inline constexpr std::string_view kReplicaName = "replica";
// While this file exists the directory is being initialized, and its content is discarded by the next open.
inline constexpr std::string_view kIncompleteMarkerName = "incomplete";

std::string format_pin_name(Gsn pin);

// Durably marks `directory` as incomplete and removes everything else in it.
Status begin_initialization(const Directory& directory);
// Stores `manifest` and an empty first segment that continues `summary`, and removes the marker.
Status finish_initialization(const Directory& directory, const pb::JournalManifest& manifest,
                             const pb::StreamSummary& summary);

// Readers take no lock while they read. Whoever invalidates data first publishes a view that does not need it and then
// calls wait_for_readers. Thread-safe; the caller serializes commit_layout and wait_for_readers.
class JournalState {
 public:
  // wait_for_readers blocks until every ReadGuard acquired before it has been destroyed.
  struct ReadGuard {
    std::shared_ptr<const View> view;
    std::shared_ptr<const void> reader_generation;
  };

  explicit JournalState(Directory directory) : directory_(std::move(directory)) {}

  // Reads the manifest, opens the block stores and removes unreferenced files. The view has no tail yet.
  Status load();

  const Directory& get_directory() const { return directory_; }
  DamageLog& get_damage_log() const { return *damage_log_; }
  Result<std::shared_ptr<BlockStore>> create_pin_store(Gsn pin) const;

  // For callers that exclude wait_for_readers by other means, or that read no file.
  std::shared_ptr<const View> get_view() const;
  ReadGuard acquire_view() const;
  pb::StreamSummary get_summary() const;

  // Publishes the result of `update`, which runs under a mutex and must not block.
  void update_view(const std::function<void(View&, pb::StreamSummary&)>& update);
  // Makes `layout` durable, then publishes it together with the result of `update`. Segments that it has indexed leave
  // the tail.
  Status commit_layout(Layout layout, const std::function<void(View&)>& update = {});
  void wait_for_readers();

 private:
  struct ReaderGeneration {
    ~ReaderGeneration() { ended.set_value(); }
    std::promise<void> ended;
  };

  BlockStore::DamageHandler make_damage_handler() const;
  Result<Layout> decode_layout(const pb::JournalManifest& manifest) const;
  Result<PinStores> open_pin_stores(std::string_view encoded_pins) const;
  Status reconcile_directory(const Layout& layout) const;

  const Directory directory_;
  const std::shared_ptr<DamageLog> damage_log_ = std::make_shared<DamageLog>();

  mutable std::mutex mutex_;
  std::shared_ptr<const View> view_ = std::make_shared<View>();
  pb::StreamSummary summary_;
  std::shared_ptr<ReaderGeneration> reader_generation_ = std::make_shared<ReaderGeneration>();
};

}  // namespace tidemark::journal
