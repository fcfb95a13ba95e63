// A stream's tail is the writes after its newest point that were acknowledged only after their commit: in synchronous
// mode, or by the recovery site. If no consistent cut has it, it is held as a salvage image without writes, whose cut
// is each stream's last consistent image.
#pragma once

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

struct TailHold {
  std::string cause;                  // For `salvage list`.
  std::map<StreamId, Gsn> kept_gsns;  // The streams that are being abandoned, each with its newest held or served GSN.
  // Their hosts' newest points. Asynchronous writes up to these count too, since not every host may get a bookmark.
  std::map<StreamId, Gsn> offered_gsns;
  std::vector<StreamId> image_stream_ids;
  Gsn last_gsn = kMaximumGsn;  // Ends a generation. Later records are ignored.
  // No production volume keeps the writes, so those that were acknowledged asynchronously count too.
  bool includes_asynchronous_writes = false;
};

// Returns the id of the new salvage image, or nullopt if no stream of `hold.kept_gsns` has a tail that needs one.
std::optional<std::string> hold_journal_tails(JournaledGroup& group, GroupDraft& draft, const TailHold& hold);

}  // namespace tidemark::coordinator
