#include "archive/log_spans.h"

#include "base/run_all.h"

namespace tidemark::archive {
namespace {

constexpr size_t kFramesPerStep = 4096;
// Of all inputs of a merge together.
constexpr size_t kBufferedLeafCount = 256;

struct MergeInput {
  TreeCursor cursor;
  std::deque<std::shared_ptr<const IndexLeaf>> leaves;
  bool has_ended = false;
};

Task<Status> fill_input(MergeInput& input, size_t leaf_count) {
  if (input.has_ended || input.leaves.size() > leaf_count / 2) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto leaves, co_await input.cursor.read_leaves<IndexLeaf>(leaf_count));
  input.has_ended = leaves.size() < leaf_count;
  input.leaves.insert(input.leaves.end(), leaves.begin(), leaves.end());
  co_return Status();
}

// Adds the entries in (after, last]. An absent bound excludes nothing.
Status add_entries(const std::vector<std::shared_ptr<const IndexLeaf>>& leaves, std::optional<IndexEntry> after,
                   std::optional<IndexEntry> last, SpanBuilder& builder) {
  std::vector<IndexEntry> entries;
  for (const auto& leaf : leaves) {
    std::ranges::copy_if(leaf->entries, std::back_inserter(entries), [&](const IndexEntry& entry) {
      return (!after || *after < entry) && (!last || !(*last < entry));
    });
  }
  builder.add_index_entries(std::move(entries));
  return {};
}

Task<Status> merge_indexes(const Archive& archive, SpanUploader& uploader, const std::vector<Span>& logs) {
  std::deque<MergeInput> inputs;
  for (const Span& log : logs) inputs.push_back({{archive, log.index(), Caching::kBypass}});
  std::optional<IndexEntry> last;
  do {
    std::vector<Task<Status>> tasks;
    tasks.reserve(inputs.size());
    for (MergeInput& input : inputs) tasks.push_back(fill_input(input, kBufferedLeafCount / inputs.size() + 1));
    CO_RETURN_IF_ERROR(co_await run_all(std::move(tasks)));

    const std::optional<IndexEntry> after = std::exchange(last, std::nullopt);
    for (const MergeInput& input : inputs) {
      if (input.has_ended) continue;
      const IndexEntry& last_buffered = input.leaves.back()->entries.back();
      last = std::min(last.value_or(last_buffered), last_buffered);
    }
    std::vector<std::shared_ptr<const IndexLeaf>> leaves;
    for (MergeInput& input : inputs) {
      leaves.insert(leaves.end(), input.leaves.begin(), input.leaves.end());
      std::erase_if(input.leaves, [&](const auto& leaf) { return !last || !(*last < leaf->entries.back()); });
    }
    CO_RETURN_IF_ERROR(co_await uploader.extend_span(std::bind_front(add_entries, std::move(leaves), after, last)));
  } while (last);
  co_return Status();
}

Task<Status> concatenate_frames(const Archive& archive, SpanUploader& uploader, const std::vector<Span>& logs) {
  for (const Span& log : logs) {
    for (TreeCursor cursor(archive, log.frames(), Caching::kBypass);;) {
      CO_ASSIGN_OR_RETURN(std::vector<Tree> frames, co_await cursor.list_leaves(kFramesPerStep));
      if (frames.empty()) break;
      CO_RETURN_IF_ERROR(co_await uploader.extend_span([frames = std::move(frames)](SpanBuilder& builder) mutable {
        for (Tree& frame : frames) builder.add_stored_frame(std::move(frame));
        return Status();
      }));
    }
  }
  co_return Status();
}

Status add_batches(const std::vector<Batch>& batches, const std::shared_ptr<Span>& reverts, SpanBuilder& builder) {
  std::vector<IndexEntry> entries;
  for (const Batch& batch : batches) {
    RETURN_IF_ERROR(builder.add_batch(batch));
    std::ranges::copy(list_index_entries(batch), std::back_inserter(entries));
    for (const Record& record : batch.list_records()) {
      if (record.header.type != RecordType::kRevert) continue;
      Span::Revert& revert = *reverts->add_reverts();
      *revert.mutable_gsn() = to_proto(Gsn{batch.get_header().term, record.header.index});
      *revert.mutable_target() = to_proto(find_archived_target(record).value_or(get_revert_target(record)));
    }
  }
  builder.add_index_entries(std::move(entries));
  return {};
}

}  // namespace

Task<Result<Span>> write_log(SpanUploader uploader, std::vector<Batch> batches) {
  const auto reverts = std::make_shared<Span>();
  CO_RETURN_IF_ERROR(co_await uploader.extend_span(std::bind_front(add_batches, std::move(batches), reverts)));
  CO_ASSIGN_OR_RETURN(Span log, co_await uploader.finish_span());
  log.MergeFrom(*reverts);
  co_return log;
}

Task<Result<Span>> merge_logs(Archive archive, SpanUploader uploader, std::vector<Span> logs) {
  CO_RETURN_IF_ERROR(co_await merge_indexes(archive, uploader, logs));
  CO_RETURN_IF_ERROR(co_await concatenate_frames(archive, uploader, logs));
  CO_ASSIGN_OR_RETURN(Span merged, co_await uploader.finish_span());
  *merged.mutable_after_gsn() = logs.front().after_gsn();
  *merged.mutable_last_gsn() = logs.back().last_gsn();
  *merged.mutable_first_log_id() = logs.front().first_log_id();
  *merged.mutable_last_log_id() = logs.back().last_log_id();
  for (const Span& log : logs) {
    merged.mutable_reverts()->MergeFrom(log.reverts());
    merged.set_tier(std::max(merged.tier(), log.tier() + 1));
    merged.set_inherited_bytes(merged.inherited_bytes() +
                               (log.tier() == 0 ? log.stored_bytes() : log.inherited_bytes()));
  }
  co_return merged;
}

}  // namespace tidemark::archive
