// Immutable trees of blocks, in which each reference has bounds on what is below it.
#pragma once

#include <deque>
#include <functional>

#include "archive/block_reader.h"
#include "archive/object_format.h"
#include "journal/index/index_entry.h"

namespace tidemark::archive {

using journal::VolumePosition;
using Tree = pb::ArchiveTree;

inline VolumePosition get_first_position(const Tree& tree) { return {tree.first_volume_id(), tree.first_offset()}; }
inline VolumePosition get_end_position(const Tree& tree) { return {tree.end_volume_id(), tree.end_offset()}; }
bool may_overlap(const Tree& tree, VolumeId volume_id, Extent range);
// `extents` are ascending and disjoint.
bool may_overlap(const Tree& tree, VolumeId volume_id, std::span<const Extent> extents);
// These two widen the bounds of `tree`. Labels must be ascending.
void include_record(Tree& tree, VolumeId volume_id, Extent extent);
void include_labels(Tree& tree, std::span<const Point> labels);

// Builds a tree from left to right, in memory that is logarithmic in its size. It does no I/O.
class TreeBuilder {
 public:
  explicit TreeBuilder(size_t fanout) : fanout_(fanout) {}

  // These two add the completed nodes to `object`.
  void add_leaf(Tree leaf, ObjectBuilder& object) { add_child(0, std::move(leaf), object); }
  void finish_tree(ObjectBuilder& object);
  // Call it when an object has been stored, before anything is added to the next.
  void set_object_version(const std::string& version);
  // Requires finish_tree. Returns nullptr if there is no leaf.
  const Tree* find_root() const { return levels_.empty() ? nullptr : &levels_.back().children(0); }

 private:
  void add_child(size_t height, Tree child, ObjectBuilder& object);
  void complete_node(size_t height, ObjectBuilder& object);

  size_t fanout_;
  std::vector<pb::ArchiveNode> levels_;  // The incomplete node of each height.
};

// Visits the leaves from left to right.
class TreeCursor {
 public:
  // Whether to visit `tree`. `next` is its right sibling, or nullptr.
  using Filter = std::function<bool(const Tree& tree, const Tree* next)>;

  // `root` may be a default instance, which has no leaves.
  TreeCursor(Archive archive, const Tree& root, Caching caching, Filter filter = {});

  // Returns the next leaves, of which there are none only at the end.
  Task<Result<std::vector<Tree>>> list_leaves(size_t maximum_count);

  template <typename Block>
  Task<Result<std::vector<std::shared_ptr<const Block>>>> read_leaves(size_t maximum_count) {
    CO_ASSIGN_OR_RETURN(const std::vector<Tree> leaves, co_await list_leaves(maximum_count));
    co_return co_await read_blocks<Block>(archive_, list_references(leaves), caching_);
  }

  static std::vector<pb::BlockReference> list_references(const std::vector<Tree>& trees);

 private:
  Task<Status> expand_next_nodes();

  Archive archive_;
  Caching caching_;
  Filter filter_;
  std::deque<Tree> pending_;
};

Task<Result<pb::ArchiveNode>> read_node(Archive archive, Tree tree);

}  // namespace tidemark::archive
