#include "archive/stream_view.h"

#include "archive/block_reader.h"
#include "archive/object_format.h"

namespace tidemark::archive {
namespace {

struct CheckpointBlock {
  static Result<CheckpointBlock> decode_block(const Buffer& content, const pb::BlockReference& /*reference*/) {
    ASSIGN_OR_RETURN(pb::ArchivedStream stream, parse_message<pb::ArchivedStream>(content));
    return CheckpointBlock{std::move(stream)};
  }
  uint64_t get_memory_bytes() const { return stream.SpaceUsedLong(); }

  pb::ArchivedStream stream;
};

// No other field of a span changes.
using SpanState = std::pair<SpanId, std::string>;

SpanState get_span_state(const Span& span) { return {to_span_id(span.id()), span.damage()}; }

std::set<SpanState> list_span_states(const pb::ArchivedStream& stream) {
  std::set<SpanState> states;
  for (const Span& span : stream.spans()) states.insert(get_span_state(span));
  return states;
}

bool have_same_ends(const pb::CoverageRange& left, const pb::CoverageRange& right) {
  return from_proto(left.first()) == from_proto(right.first()) && from_proto(left.last()) == from_proto(right.last());
}

pb::ArchivedStream decode_manifest(const pb::ArchiveManifest& manifest, const pb::ArchivedStream& checkpoint) {
  pb::ArchivedStream stream = manifest.changes();
  std::set<SpanId> removed_ids;
  for (const Span::Id& id : manifest.removed_span_ids()) removed_ids.insert(to_span_id(id));
  for (const Span& span : checkpoint.spans()) {
    if (!removed_ids.contains(to_span_id(span.id()))) *stream.add_spans() = span;
  }
  const auto& old_ranges = checkpoint.summary().ranges();
  auto& ranges = *stream.mutable_summary()->mutable_ranges();
  ranges.Assign(old_ranges.begin(),
                old_ranges.begin() + std::min<int64_t>(old_ranges.size(), manifest.shared_range_count()));
  ranges.MergeFrom(manifest.changes().summary().ranges());
  return stream;
}

}  // namespace

uint64_t StreamView::sum_stored_bytes() const {
  uint64_t stored_bytes = 0;
  for (const Span& span : stream.spans()) stored_bytes += span.stored_bytes() + span.inherited_bytes();
  return stored_bytes;
}

pb::ArchiveManifest encode_manifest(const pb::ArchivedStream& stream, const Checkpoint& checkpoint) {
  pb::ArchiveManifest manifest;
  if (checkpoint.reference.length() != 0) *manifest.mutable_checkpoint() = checkpoint.reference;
  if (checkpoint.copy_reference.length() != 0) *manifest.mutable_checkpoint_copy() = checkpoint.copy_reference;
  pb::ArchivedStream& changes = *manifest.mutable_changes() = stream;

  const std::set<SpanState> states = list_span_states(stream);
  for (const Span& span : checkpoint.stream.spans()) {
    if (!states.contains(get_span_state(span))) *manifest.add_removed_span_ids() = span.id();
  }
  const std::set<SpanState> old_states = list_span_states(checkpoint.stream);
  remove_spans(changes, [&](const Span& span) { return old_states.contains(get_span_state(span)); });

  auto& ranges = *changes.mutable_summary()->mutable_ranges();
  const auto& old_ranges = checkpoint.stream.summary().ranges();
  const auto first_change =
      std::mismatch(ranges.begin(), ranges.end(), old_ranges.begin(), old_ranges.end(), have_same_ends).first;
  manifest.set_shared_range_count(first_change - ranges.begin());
  ranges.erase(ranges.begin(), first_change);
  return manifest;
}

Task<Result<LoadedManifest>> load_manifest(Archive archive, Commit commit) {
  CO_ASSIGN_OR_RETURN(const auto manifest, parse_message<pb::ArchiveManifest>(commit.content));
  Checkpoint checkpoint{manifest.checkpoint(), manifest.checkpoint_copy()};
  if (manifest.has_checkpoint()) {
    auto blocks = co_await read_blocks<CheckpointBlock>(archive, std::vector{checkpoint.reference}, Caching::kUse);
    if (!blocks && is_damage(blocks.error()) && manifest.has_checkpoint_copy())
      blocks = co_await read_blocks<CheckpointBlock>(archive, std::vector{checkpoint.copy_reference}, Caching::kUse);
    CO_RETURN_IF_ERROR(blocks);
    checkpoint.stream = blocks->front()->stream;
  }
  auto view = std::make_shared<const StreamView>(decode_manifest(manifest, checkpoint.stream));
  co_return LoadedManifest{std::move(view), std::move(checkpoint), manifest.key_id()};
}

Task<Result<std::shared_ptr<const StreamView>>> read_stream_view(Archive archive, std::string stream_directory) {
  CO_ASSIGN_OR_RETURN(Commit commit, co_await read_usable_commit(archive, get_manifest_directory(stream_directory)));
  CO_ASSIGN_OR_RETURN(LoadedManifest manifest, co_await load_manifest(archive, std::move(commit)));
  co_return std::move(manifest.view);
}

}  // namespace tidemark::archive
