#include "splitter/write_path/acknowledgement_queue.h"

#include <algorithm>

#include "base/check.h"

namespace tidemark::splitter {

bool AcknowledgementQueue::set_mode(pb::Mode mode, uint32_t revision, uint32_t session_revision) {
  // After the source etcd was lost, a revision can recur with other values.
  const bool is_unchanged = revision == revision_ && mode == mode_ && session_revision == session_revision_;
  if (revision < revision_ || is_unchanged) return false;
  const bool was_in_session = is_in_session();
  end_session();
  mode_ = mode;
  revision_ = revision;
  session_revision_ = session_revision;
  // A stream that enters MODE_SYNC from MODE_ASYNC stays asynchronous until its session begins.
  if (mode == pb::MODE_ASYNC) policy_ = Policy::kAsynchronous;
  if (mode == pb::MODE_LEAVING_SYNC) policy_ = Policy::kHeld;
  notify_decided_entries();
  return was_in_session;
}

void AcknowledgementQueue::hold_until_session() {
  if (needs_session()) policy_ = Policy::kHeld;
}

void AcknowledgementQueue::release_until_first_session() {
  if (!needs_session() || session_count_ != 0) return;
  policy_ = Policy::kAsynchronous;
  notify_decided_entries();
}

bool AcknowledgementQueue::precedes_first_session(const pb::StreamSummary& summary) const {
  const auto is_current = [this](const pb::SyncSession& session) { return session.revision() >= session_revision_; };
  return !awaits_sessions_ && std::ranges::none_of(summary.sync_sessions(), is_current);
}

void AcknowledgementQueue::set_awaits_sessions(bool awaits_sessions) {
  awaits_sessions_ = awaits_sessions;
  notify_decided_entries();
}

void AcknowledgementQueue::begin_session() {
  TIDEMARK_CHECK(needs_session(), "no session can begin in revision={}", revision_);
  policy_ = Policy::kSynchronous;
  ++session_count_;
  committed_ticket_ = 0;
}

void AcknowledgementQueue::end_session() {
  if (is_in_session()) policy_ = Policy::kHeld;
}

void AcknowledgementQueue::release(uint64_t ticket) {
  released_ticket_ = std::max(released_ticket_, ticket);
  notify_decided_entries();
}

void AcknowledgementQueue::note_commit(uint64_t session_number, uint64_t ticket) {
  if (!is_in_session() || session_number != session_count_) return;
  committed_ticket_ = ticket;
  notify_decided_entries();
}

void AcknowledgementQueue::fail(uint64_t ticket, Error error) {
  failed_ticket_ = ticket;
  failure_ = std::move(error);
  notify_decided_entries();
}

void AcknowledgementQueue::release_all() {
  policy_ = Policy::kAsynchronous;
  release(UINT64_MAX);
}

bool AcknowledgementQueue::is_decided(uint64_t ticket) const {
  return ticket <= failed_ticket_ || (is_asynchronous() && ticket <= released_ticket_) ||
         (is_in_session() && !awaits_sessions_ && ticket <= committed_ticket_);
}

Status AcknowledgementQueue::get_outcome(uint64_t ticket) const {
  if (ticket <= failed_ticket_) return std::unexpected(failure_);
  return {};
}

void AcknowledgementQueue::add_entry(Entry& entry) {
  auto following = entries_.end();
  while (following != entries_.begin() && std::prev(following)->ticket > entry.ticket) --following;
  entries_.insert(following, entry);
}

uint64_t AcknowledgementQueue::find_undecided_write(VolumeId volume_id, Extent extent) const {
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    if (entry->volume_id == volume_id && entry->extent.overlaps(extent)) return entry->ticket;
  }
  return 0;
}

void AcknowledgementQueue::notify_decided_entries() {
  while (!entries_.empty() && is_decided(entries_.front().ticket)) {
    entries_.front().decided.notify_all();
    entries_.pop_front();
  }
}

}  // namespace tidemark::splitter
