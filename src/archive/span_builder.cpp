#include "archive/span_builder.h"

namespace tidemark::archive {

SpanBuilder::SpanBuilder(std::shared_ptr<const Keyring> keyring, std::string key_prefix, const SpanLimits& limits,
                         Gsn after_gsn)
    : keyring_(std::move(keyring)),
      key_prefix_(std::move(key_prefix)),
      limits_(limits),
      frame_encoder_(limits.frame_bytes, after_gsn, [this](FrameEncoder::EncodedFrame frame) {
        add_leaf(frames_, std::move(frame.bounds), frame.block);
      }) {}

void SpanBuilder::add_leaf(TreeBuilder& tree, Tree bounds, const EncodedBlock& block) {
  bounds.set_is_leaf(true);
  *bounds.mutable_block() = object_.add_block(block);
  tree.add_leaf(std::move(bounds), object_);
}

void SpanBuilder::add_index_entries(std::vector<IndexEntry> entries) {
  std::sort(entries.begin(), entries.end());
  for (const IndexEntry& entry : entries) {
    index_leaf_.entries.push_back(entry);
    if (index_leaf_.entries.size() == limits_.leaf_entry_count) end_index_leaf();
  }
}

void SpanBuilder::end_index_leaf() {
  if (index_leaf_.entries.empty()) return;
  TIDEMARK_CHECK(std::is_sorted(index_leaf_.entries.begin(), index_leaf_.entries.end()), "key_prefix={}", key_prefix_);
  add_leaf(index_, index_leaf_.compute_bounds(), index_leaf_.encode_block());
  index_leaf_.entries.clear();
}

Status SpanBuilder::finish_trees() {
  RETURN_IF_ERROR(frame_encoder_.end_frame());
  end_index_leaf();
  frames_.finish_tree(object_);
  index_.finish_tree(object_);
  return {};
}

ObjectBuilder SpanBuilder::make_next_object() {
  return {*keyring_, fmt::format("{}-{}", key_prefix_, object_count_++)};
}

void SpanBuilder::record_stored_object(const std::string& version) {
  frames_.set_object_version(version);
  index_.set_object_version(version);
  stored_bytes_ += object_.get_size();
  object_ = make_next_object();
}

SpanUploader::SpanUploader(Archive archive, std::string key_prefix, const SpanLimits& limits, Gsn after_gsn,
                           LockEndTimeGetter get_lock_end_time)
    : archive_(std::move(archive)),
      get_lock_end_time_(std::move(get_lock_end_time)),
      builder_(std::make_shared<SpanBuilder>(archive_.keyring, std::move(key_prefix), limits, after_gsn)) {}

Task<Status> SpanUploader::extend_span(std::move_only_function<Status(SpanBuilder&)> add_content) {
  if (builder_->object_.get_size() >= builder_->limits_.object_bytes) CO_RETURN_IF_ERROR(co_await store_object());
  co_return co_await run_job(archive_.runtime, [builder = builder_, add_content = std::move(add_content)]() mutable {
    return add_content(*builder);
  });
}

Task<Result<pb::ArchiveSpan>> SpanUploader::finish_span() {
  CO_RETURN_IF_ERROR(co_await run_job(archive_.runtime, [builder = builder_] { return builder->finish_trees(); }));
  pb::ArchiveSpan span;
  if (builder_->frames_.find_root() == nullptr) co_return span;
  CO_RETURN_IF_ERROR(co_await store_object());
  *span.mutable_frames() = *builder_->frames_.find_root();
  if (const Tree* index = builder_->index_.find_root()) *span.mutable_index() = *index;
  span.set_stored_bytes(builder_->stored_bytes_);
  co_return span;
}

Task<Status> SpanUploader::store_object() {
  const ObjectBuilder& object = builder_->object_;
  CO_ASSIGN_OR_RETURN(
      const std::string version,
      co_await archive_.store->create_object(object.get_object_key(), object.get_content(), get_lock_end_time_()));
  builder_->record_stored_object(version);
  co_return Status();
}

}  // namespace tidemark::archive
