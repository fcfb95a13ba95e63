// What happens to an image when every member of a child stream's in-sync set lacks committed writes: it is revoked, so
// that it serves no older content.
#pragma once

#include "recovery/copy/hosted_copy.h"

namespace tidemark {

// Whether the stream is a child that holds a complete salvage image.
bool is_child_irreplaceable(const RecordedStream& stream);

// Requires a child. A parent that is not served may be waiting for disks that are only unmounted.
Task<bool> is_parent_served(const RecordedStream& stream);

// Whether the stream is a child that need not wait for the return of its empty or old disks: it is replaceable, and its
// parent is being served.
Task<bool> may_give_up_child(const RecordedStream& stream);

// Revokes the child's image and the test images over it, if `conditions` hold. A complete salvage image keeps its other
// streams.
Task<Status> revoke_images_of_child(const HostedCopy& copy, ChildStream child,
                                    std::vector<Transaction::Condition> conditions);

}  // namespace tidemark
