// Decides when a stream's writes may be acknowledged, in each mode and during mode changes. It does no I/O.
#pragma once

#include <optional>

#include "base/extent.h"
#include "base/result.h"
#include "base/synchronization.h"
#include "protocol/group.pb.h"
#include "protocol/gsn.h"
#include "protocol/stream.pb.h"

namespace tidemark::splitter {

// Writes are identified by ascending tickets. Writes share its ownership, because they may outlive their stream.
class AcknowledgementQueue {
 public:
  // A write that is applied locally and not acknowledged. It lives in the write's coroutine frame.
  struct Entry : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    uint64_t ticket = 0;
    VolumeId volume_id = 0;
    Extent extent;
    Signal decided;  // Notified when is_decided may have become true.
  };

  // Older revisions are ignored. A newer one ends the sync session. Returns whether a session ended.
  bool set_mode(pb::Mode mode, uint32_t revision, uint32_t session_revision);
  // Holds every write in MODE_SYNC until a session begins, because the source coordinator may have begun one.
  void hold_until_session();
  // The stream has had no session of this mode, so no final point includes it: writes need not wait for the first one.
  void release_until_first_session();
  // Whether `summary` shows that synchronous mode has not come into force since it was set.
  bool precedes_first_session(const pb::StreamSummary& summary) const;

  // While set, a session acknowledges nothing; see pb::Assignment::awaits_sessions.
  void set_awaits_sessions(bool awaits_sessions);
  bool is_awaiting_sessions() const { return awaits_sessions_; }

  // The mode is MODE_SYNC and no session is in progress.
  bool needs_session() const { return mode_ == pb::MODE_SYNC && policy_ != Policy::kSynchronous; }
  // Requires needs_session and an open range.
  void begin_session();
  // Writes are held until the next session or MODE_ASYNC.
  void end_session();
  bool is_asynchronous() const { return policy_ == Policy::kAsynchronous; }
  bool is_in_session() const { return policy_ == Policy::kSynchronous; }
  // For batch headers: 0 outside a session.
  uint32_t get_session_revision() const { return is_in_session() ? session_revision_ : 0; }
  // Distinguishes the sessions of this object; 0 outside a session.
  uint64_t get_session_number() const { return is_in_session() ? session_count_ : 0; }

  // The writes up to `ticket` have GSNs, or the range is closed.
  void release(uint64_t ticket);
  // A batch of session `session_number` is committed, and the stream holds the writes up to `ticket`.
  void note_commit(uint64_t session_number, uint64_t ticket);
  // Fails the writes up to `ticket` that are not acknowledged yet.
  void fail(uint64_t ticket, Error error);
  // The volumes are no longer protected: every write that has not failed is acknowledged.
  void release_all();

  // The answers can change back, so acknowledge in the same turn.
  bool is_decided(uint64_t ticket) const;
  Status get_outcome(uint64_t ticket) const;

  void add_entry(Entry& entry);
  // Returns the newest undecided write that overlaps `extent`, or 0.
  uint64_t find_undecided_write(VolumeId volume_id, Extent extent) const;

 private:
  enum class Policy : uint8_t { kAsynchronous, kSynchronous, kHeld };

  void notify_decided_entries();

  pb::Mode mode_ = pb::MODE_ASYNC;
  uint32_t revision_ = 0;
  uint32_t session_revision_ = 0;  // See protocol/sync_mode.h.
  Policy policy_ = Policy::kAsynchronous;
  bool awaits_sessions_ = false;
  uint64_t session_count_ = 0;
  uint64_t released_ticket_ = 0;
  uint64_t committed_ticket_ = 0;  // In the current session.
  uint64_t failed_ticket_ = 0;
  Error failure_;
  boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>> entries_;  // Ascending by ticket.
};

}  // namespace tidemark::splitter
