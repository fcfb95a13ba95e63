// Decides what `group takeover` does at the source coordinator of the chosen site. It does no I/O.
#pragma once

#include "base/result.h"

namespace tidemark {

struct TakeoverFacts {
  bool is_pending = false;  // An earlier takeover has not been resolved.
  bool is_standby = false;
  bool is_serving = false;  // The specification lets the hosts accept writes.
  bool has_intact_disks = false;
  bool has_remote_contact = false;
  bool lacks_remote_data = false;  // The recovery site has fenced the hosts, and has no point to serve or restore.
  bool has_site_conflict = false;  // As the recovery site reports it.
  bool is_forced = false;
  // The other direction, whose journal is at this site.
  bool is_paired_failed_over = false;
  bool has_paired_point = false;
  bool has_paired_conflict = false;
};

// The steps run in this order.
struct TakeoverPlan {
  bool rejects_remote_writes = false;  // pb::RejectRemoteWrites
  bool resumes_hosts = false;          // Commits a new takeover.
  bool requests_acceptance = false;    // pb::AcceptTakeover
};

// Returns kUnsavedContent if only the state of the disks prevents the takeover, and otherwise kFailedPrecondition.
Result<TakeoverPlan> plan_takeover(const TakeoverFacts& facts);

}  // namespace tidemark
