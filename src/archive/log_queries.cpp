#include "archive/log_queries.h"

#include "archive/frame.h"
#include "journal/log/batch_queries.h"

namespace tidemark::archive {
namespace {

constexpr size_t kMaximumConcurrentFrameCount = 128;

// Returns the first of `trees` that has a label above the key of `request`, or nullptr.
const Tree* select_subtree(const auto& trees, const pb::FindLabel& request, pb::FindLabel::Reply& reply) {
  for (const Tree& tree : trees) {
    if (!tree.has_last_label()) continue;
    const Point highest{from_proto(tree.last_label().gsn()), to_wall_time(tree.maximum_time_us())};
    if (journal::exceeds_key(highest, request)) return &tree;
    *reply.mutable_preceding() = tree.last_label();
  }
  return nullptr;
}

}  // namespace

Task<Result<pb::ListWrites::Reply>> list_writes(Archive archive, std::shared_ptr<const StreamView> view,
                                                pb::ListWrites request) {
  pb::ListWrites::Reply reply;
  size_t frame_count = 4;
  for (const Span* log : view->graph.get_logs()) {
    TreeCursor cursor(archive, log->frames(), Caching::kUse, [&](const Tree& tree, const Tree*) {
      return tree.record_count() != 0 && from_proto(tree.last_label().gsn()) > from_proto(request.after()) &&
             from_proto(tree.first_gsn()) <= from_proto(request.last());
    });
    for (;; frame_count = std::min(2 * frame_count, kMaximumConcurrentFrameCount)) {
      CO_ASSIGN_OR_RETURN(const auto frames, co_await cursor.read_leaves<Frame>(frame_count));
      if (frames.empty()) break;
      for (const auto& frame : frames) {
        for (const Batch& batch : frame->batches) {
          if (!journal::append_writes(batch, request, reply)) co_return reply;
        }
      }
    }
  }
  co_return reply;
}

Task<Result<pb::FindLabel::Reply>> find_label(Archive archive, std::shared_ptr<const StreamView> view,
                                              pb::FindLabel request) {
  pb::FindLabel::Reply reply;
  pb::ArchiveNode node;
  for (const Span* log : view->graph.get_logs()) *node.add_children() = log->frames();
  while (const Tree* tree = select_subtree(node.children(), request, reply)) {
    if (!tree->is_leaf()) {
      CO_ASSIGN_OR_RETURN(node, co_await read_node(archive, *tree));
      continue;
    }
    CO_ASSIGN_OR_RETURN(const auto frames, co_await read_blocks<Frame>(archive, {tree->block()}, Caching::kUse));
    Gsn highest_gsn = get_previous_gsn(from_proto(tree->first_gsn()));
    for (const Batch& batch : frames.front()->batches) {
      if (journal::search_labels(batch, request, highest_gsn, reply)) break;
    }
    break;
  }
  journal::add_backward_label(view->stream.summary(), request, reply);
  co_return reply;
}

}  // namespace tidemark::archive
