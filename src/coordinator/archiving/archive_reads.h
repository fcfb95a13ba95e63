// What a coordinator remembers from reading its group's archives.
#pragma once

#include <map>
#include <memory>

#include "control/site.pb.h"
#include "coordinator/coordinator.pb.h"
#include "coordinator/hosts.h"

namespace tidemark::coordinator {

class ArchivedHistory;

class ArchiveReads {
 public:
  // Keeps the cut of a resolved point for a minute, so that it does not expire before its command has pinned it.
  void reserve_cut(pb::ImageCut cut, HostSet excluded_hosts, MonotonicTime now);
  // Returns nullptr if there is none.
  const pb::ImageCut* find_reserved_cut(Gsn gsn, const HostSet& excluded_hosts, MonotonicTime now) const;
  // Returns the reserved cuts and the pinned ones.
  std::vector<pb::Cut> list_kept_cuts(const pb::Retention& retention, MonotonicTime now) const;

  std::shared_ptr<const ArchivedHistory> history;  // The last one that was read.

 private:
  struct Reservation {
    pb::ImageCut cut;
    MonotonicTime end_time;
  };

  std::map<std::pair<Gsn, HostSet>, Reservation> reservations_;
};

}  // namespace tidemark::coordinator
