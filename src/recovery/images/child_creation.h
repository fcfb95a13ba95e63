// Adds child streams to etcd.
#pragma once

#include "recovery/copy/hosted_copy.h"
#include "recovery/storage/stored_copies.h"

namespace tidemark {

// For the parent's primary in `view`. On success the image's child exists, and every primary of the parent that can
// still answer a read has it in its mirror. Only then may the child be written.
Task<Status> create_child_stream(const HostedCopy& copy, uint64_t view, std::string image_id);

// Adds the group's children that have been written although etcd lacks them: those in `child_states`, and those in the
// checkpoints of version 0.5.0. It must precede the start of the group's copies, while each parent's in-sync set is
// still that of its children.
Task<Status> register_stored_children(ControlMirror& mirror, Versioned<pb::GroupSpec> spec,
                                      const ChildStates& child_states);

// Whether the child's copy set has been deleted. A running appliance of version 0.5.0 does that every 3 s.
bool is_copy_set_swept(const ControlMirror& mirror, const ChildStream& child);

// Replaces a swept copy set with one that makes all holders of the parent compare their logs. `progress` is that of
// the copy on `appliance`.
Task<Status> restore_copy_set(ControlMirror& mirror, ChildStream child, std::string appliance,
                              pb::CopyProgress progress);

}  // namespace tidemark
