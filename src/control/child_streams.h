// A child stream holds the writes to one image's volumes of one stream, its parent. It has copies like any stream, on
// the appliances of its parent, and is not in the group's specification. See docs/internals/copies.md.
#pragma once

#include <string>
#include <vector>

#include "control/store/control_mirror.h"
#include "control/store/keys.h"

namespace tidemark {

// + format_id(parent id) + "/" + image id. The first write to the image creates the key, with an empty value.
inline const std::string kChildPrefix = "children/";
// The value once the child has had a copy set.
inline const std::string kCreatedChildValue = "created";

struct ChildStream {
  StreamId compute_id() const;
  // With an empty `image_id`, returns the prefix of the keys of the parent's children.
  std::string get_key() const { return kChildPrefix + format_id(parent_id) + "/" + image_id; }

  StreamId parent_id = 0;
  std::string image_id;
};

inline bool has_child_stream(const ControlMirror& mirror, const ChildStream& child) {
  return mirror.get_key_revision(child.get_key()) != 0;
}

// Whether the image is open and includes the parent.
bool is_child_needed(const ControlMirror& mirror, const ChildStream& child);

// Returns the children of `parent_id` that exist and are needed.
std::vector<ChildStream> list_child_streams(const ControlMirror& mirror, StreamId parent_id);

}  // namespace tidemark
