// Encodes the two trees of a span into objects, and stores them.
#pragma once

#include "archive/frame.h"
#include "archive/index.h"
#include "base/units.h"

namespace tidemark::archive {

// Readers do not depend on these.
struct SpanLimits {
  uint64_t frame_bytes = 256 * kKibibyte;
  uint64_t object_bytes = 16 * kMebibyte;
  size_t leaf_entry_count = 2048;
  size_t fanout = 128;
};

// It does no I/O. Use it on one thread at a time.
class SpanBuilder {
 public:
  // The keys of the objects begin with `key_prefix`. The labels of the batches are above `after_gsn`.
  SpanBuilder(std::shared_ptr<const Keyring> keyring, std::string key_prefix, const SpanLimits& limits, Gsn after_gsn);
  SpanBuilder(const SpanBuilder&) = delete;

  Status add_batch(const Batch& batch) { return frame_encoder_.add_batch(batch); }
  // Adds a frame that another span has stored.
  void add_stored_frame(Tree frame) { frames_.add_leaf(std::move(frame), object_); }
  // `entries` may have any order, but must all follow those of earlier calls.
  void add_index_entries(std::vector<IndexEntry> entries);

 private:
  friend class SpanUploader;

  void add_leaf(TreeBuilder& tree, Tree bounds, const EncodedBlock& block);
  void end_index_leaf();
  Status finish_trees();
  ObjectBuilder make_next_object();
  void record_stored_object(const std::string& version);

  const std::shared_ptr<const Keyring> keyring_;
  const std::string key_prefix_;
  const SpanLimits limits_;
  uint64_t object_count_ = 0;
  uint64_t stored_bytes_ = 0;
  ObjectBuilder object_ = make_next_object();
  FrameEncoder frame_encoder_;
  IndexLeaf index_leaf_;
  TreeBuilder frames_{limits_.fanout};
  TreeBuilder index_{limits_.fanout};
};

// Runs a SpanBuilder in jobs, and stores each of its objects when that is full. Calls must not overlap, and none may
// follow a failed or cancelled one.
class SpanUploader {
 public:
  using LockEndTimeGetter = std::function<std::optional<WallTime>()>;

  SpanUploader(Archive archive, std::string key_prefix, const SpanLimits& limits, Gsn after_gsn,
               LockEndTimeGetter get_lock_end_time);

  // `add_content` must own what it uses.
  Task<Status> extend_span(std::move_only_function<Status(SpanBuilder&)> add_content);
  // Returns a span that has only its trees and its stored_bytes.
  Task<Result<pb::ArchiveSpan>> finish_span();

 private:
  Task<Status> store_object();

  const Archive archive_;
  const LockEndTimeGetter get_lock_end_time_;
  const std::shared_ptr<SpanBuilder> builder_;
};

}  // namespace tidemark::archive
