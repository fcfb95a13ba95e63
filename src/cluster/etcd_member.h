// Starts an etcd member safely, whatever happened to its data directory.
//
// A member that votes with an empty or older disk can make its cluster lose committed writes, so such a member is
// removed and added again. To recognize it, every start creates a marker file in the data directory and records that
// file's inode and change time outside it. No copy can preserve both.
//
//   this member's data    the other two members                  action
//   new or intact         any                                    start
//   replaced or empty     at least one is new or intact          wait for their quorum; remove, add, start empty
//   replaced or empty     neither is, and 2 or 3 hold data       the site was restored: accept that data
//   empty                 both are empty                         bootstrap a new cluster
#pragma once

#include "cluster/layout.h"

namespace tidemark::cluster {

// Records that the members of `site` form a new cluster at their next start.
Status initialize_etcd_site(const Layout& layout, Site site);

// The body of an etcd node's process: takes the action above, waiting as long as necessary, and then executes etcd.
// Returns only on failure.
Status run_etcd_member(const Layout& layout, const Node& member);

// Succeeds if `member` serves a linearizable read, which requires a quorum and that it has caught up.
Status check_etcd_member(const Layout& layout, const Node& member);

}  // namespace tidemark::cluster
