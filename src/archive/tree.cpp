#include "archive/tree.h"

#include <ranges>

namespace tidemark::archive {
namespace {

constexpr size_t kConcurrentNodeCount = 4;

struct Node {
  static Result<Node> decode_block(const Buffer& content, const pb::BlockReference& reference);
  uint64_t get_memory_bytes() const { return message.SpaceUsedLong(); }

  pb::ArchiveNode message;
};

void fill_versions(pb::ArchiveNode& node, const std::string& version) {
  for (Tree& child : *node.mutable_children()) {
    if (child.block().object_version().empty()) child.mutable_block()->set_object_version(version);
  }
}

Result<Node> Node::decode_block(const Buffer& content, const pb::BlockReference& reference) {
  ASSIGN_OR_RETURN(pb::ArchiveNode message, parse_message<pb::ArchiveNode>(content));
  fill_versions(message, reference.object_version());
  return Node{std::move(message)};
}

void include_positions(Tree& tree, VolumePosition first, VolumePosition end, uint64_t record_count) {
  if (record_count == 0) return;
  if (tree.record_count() != 0) {
    first = std::min(first, get_first_position(tree));
    end = std::max(end, get_end_position(tree));
  }
  tree.set_record_count(tree.record_count() + record_count);
  tree.set_first_volume_id(first.volume_id);
  tree.set_first_offset(first.offset);
  tree.set_end_volume_id(end.volume_id);
  tree.set_end_offset(end.offset);
}

void set_last_label(Tree& tree, const pb::Point& last_label, int64_t maximum_time_us) {
  tree.set_maximum_time_us(tree.has_last_label() ? std::max(tree.maximum_time_us(), maximum_time_us) : maximum_time_us);
  *tree.mutable_last_label() = last_label;
}

Tree compute_bounds(const pb::ArchiveNode& node) {
  Tree tree;
  tree.set_first_length(node.children(0).first_length());
  for (const Tree& child : node.children()) {
    include_positions(tree, get_first_position(child), get_end_position(child), child.record_count());
    if (!tree.has_first_gsn() && child.has_first_gsn()) *tree.mutable_first_gsn() = child.first_gsn();
    if (child.has_last_label()) set_last_label(tree, child.last_label(), child.maximum_time_us());
  }
  return tree;
}

}  // namespace

bool may_overlap(const Tree& tree, VolumeId volume_id, Extent range) {
  return tree.record_count() != 0 && get_first_position(tree) < VolumePosition{volume_id, range.get_end()} &&
         get_end_position(tree) > VolumePosition{volume_id, range.offset};
}

bool may_overlap(const Tree& tree, VolumeId volume_id, std::span<const Extent> extents) {
  const auto get_end = [volume_id](Extent extent) { return VolumePosition{volume_id, extent.get_end()}; };
  const auto extent = std::ranges::upper_bound(extents, get_first_position(tree), {}, get_end);
  return extent != extents.end() && may_overlap(tree, volume_id, *extent);
}

void include_record(Tree& tree, VolumeId volume_id, Extent extent) {
  include_positions(tree, {volume_id, extent.offset}, {volume_id, extent.get_end()}, 1);
}

void include_labels(Tree& tree, std::span<const Point> labels) {
  if (labels.empty()) return;
  if (!tree.has_first_gsn()) *tree.mutable_first_gsn() = to_proto(labels.front().gsn);
  set_last_label(tree, to_proto(labels.back()), to_microseconds(std::ranges::max(labels, {}, &Point::time).time));
}

void TreeBuilder::add_child(size_t height, Tree child, ObjectBuilder& object) {
  if (height == levels_.size()) levels_.emplace_back();
  *levels_[height].add_children() = std::move(child);
  if (std::cmp_equal(levels_[height].children_size(), fanout_)) complete_node(height, object);
}

void TreeBuilder::complete_node(size_t height, ObjectBuilder& object) {
  const pb::ArchiveNode node = std::exchange(levels_[height], {});
  if (node.children().empty()) return;
  if (node.children_size() == 1) return add_child(height + 1, node.children(0), object);
  Tree tree = compute_bounds(node);
  *tree.mutable_block() = object.add_block(encode_message_block(node));
  add_child(height + 1, std::move(tree), object);
}

void TreeBuilder::finish_tree(ObjectBuilder& object) {
  for (size_t height = 0; height < levels_.size(); ++height) {
    if (height + 1 < levels_.size() || levels_[height].children_size() > 1) complete_node(height, object);
  }
}

void TreeBuilder::set_object_version(const std::string& version) {
  for (pb::ArchiveNode& node : levels_) fill_versions(node, version);
}

TreeCursor::TreeCursor(Archive archive, const Tree& root, Caching caching, Filter filter)
    : archive_(std::move(archive)), caching_(caching), filter_(std::move(filter)) {
  if (root.has_block() && (!filter_ || filter_(root, nullptr))) pending_.push_back(root);
}

std::vector<pb::BlockReference> TreeCursor::list_references(const std::vector<Tree>& trees) {
  std::vector<pb::BlockReference> references;
  std::ranges::transform(trees, std::back_inserter(references), &Tree::block);
  return references;
}

Task<Status> TreeCursor::expand_next_nodes() {
  std::vector<pb::BlockReference> references;
  for (; !pending_.empty() && !pending_.front().is_leaf() && references.size() < kConcurrentNodeCount;
       pending_.pop_front()) {
    references.push_back(pending_.front().block());
  }
  CO_ASSIGN_OR_RETURN(const auto nodes, co_await read_blocks<Node>(archive_, std::move(references), caching_));
  for (const auto& node : nodes | std::views::reverse) {
    const Tree* next = nullptr;
    for (int index = node->message.children_size(); index-- > 0;) {
      const Tree& child = node->message.children(index);
      if (!filter_ || filter_(child, next)) pending_.push_front(child);
      next = &child;
    }
  }
  co_return Status();
}

Task<Result<std::vector<Tree>>> TreeCursor::list_leaves(size_t maximum_count) {
  std::vector<Tree> leaves;
  while (!pending_.empty() && leaves.size() < maximum_count) {
    if (pending_.front().is_leaf()) {
      leaves.push_back(std::move(pending_.front()));
      pending_.pop_front();
    } else {
      CO_RETURN_IF_ERROR(co_await expand_next_nodes());
    }
  }
  co_return leaves;
}

Task<Result<pb::ArchiveNode>> read_node(Archive archive, Tree tree) {
  CO_ASSIGN_OR_RETURN(const auto nodes, co_await read_blocks<Node>(archive, {tree.block()}, Caching::kUse));
  co_return nodes.front()->message;
}

}  // namespace tidemark::archive
