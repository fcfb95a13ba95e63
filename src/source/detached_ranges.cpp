#include "source/detached_ranges.h"

#include <google/protobuf/util/message_differencer.h>

#include "protocol/sync_mode.h"

namespace tidemark {
namespace {

constexpr Duration kBusyInterval = 20ms;
// While the recovery site does not answer, the loss of this coordinator costs the GSNs of at most this time.
constexpr Duration kRangeStoreInterval = 500ms;
constexpr size_t kMaximumRangeCount = 128;

}  // namespace

DetachedRanges::DetachedRanges(SourceGroupState& state, std::string host)
    : state_(state),
      host_(std::move(host)),
      attachment_(state.get_attachment(host_)),
      ranges_(attachment_->unsent_ranges().begin(), attachment_->unsent_ranges().end()),
      store_time_(state.context.runtime.get_monotonic_time() + kRangeStoreInterval) {}

Task<Status> DetachedRanges::record_ranges() {
  while (true) {
    if (Sequencer* sequencer = state_.find_sequencer())
      co_await sequencer->wait_for_activity(confirmed_gsn_, state_.get_pacing().idle_interval);
    if (Sequencer* sequencer = state_.find_sequencer()) {
      CO_ASSIGN_OR_RETURN(const auto grant, sequencer->grant(1, false));
      const Status status = co_await record_grant(from_proto(grant.first()), grant.term_id());
      if (has_error_code(status, ErrorCode::kConflict)) co_return status;
    }
    co_await sleep_for(state_.context.runtime, kBusyInterval);
  }
}

Task<Status> DetachedRanges::record_grant(Point point, uint64_t term_id) {
  const Semaphore::Reservation lock = co_await mutex_.acquire();
  const auto ordering = state_.get_ordering();
  CO_RETURN_IF_ERROR(co_await state_.commit({.conditions = {attachment_.get_condition()}}));
  if (point.gsn <= std::max(from_proto(attachment_->highest_gsn()), confirmed_gsn_)) co_return Status();
  const MonotonicTime now = state_.context.runtime.get_monotonic_time();
  if (!has_unsent_range() && !confirmed_gsn_.is_zero()) store_time_ = now + kRangeStoreInterval;
  // A restored etcd can repeat a term under another identifier.
  std::erase_if(ranges_, [&](const pb::CoverageRange& range) {
    return from_proto(range.last().gsn()) >= point.gsn ||
           (range.last().gsn().term() == point.gsn.term && range.term_id() != term_id);
  });
  const bool begins_range = ranges_.empty() || ranges_.back().last().gsn().term() != point.gsn.term;
  if (begins_range) {
    if (ranges_.size() == kMaximumRangeCount) ranges_.pop_front();
    *ranges_.emplace_back().mutable_first() = to_proto(point);
    ranges_.back().set_term_id(term_id);
  }
  *ranges_.back().mutable_last() = to_proto(point);
  confirmed_gsn_ = point.gsn;
  sync_revision_ = ordering->mode() == pb::MODE_SYNC ? get_session_revision(*ordering) : 0;
  extended_.notify_all();
  if (!begins_range && now < store_time_) co_return Status();
  TIDEMARK_PROBE("proxy_ranges_stored");
  store_time_ = now + kRangeStoreInterval;
  pb::AttachmentRecord attachment = *attachment_;
  attachment.mutable_unsent_ranges()->Assign(ranges_.begin(), ranges_.end());
  co_return co_await store_attachment(std::move(attachment));
}

Task<Status> DetachedRanges::advance_epoch() {
  const Semaphore::Reservation lock = co_await mutex_.acquire();
  pb::AttachmentRecord attachment = *attachment_;
  attachment.set_epoch(std::max(attachment.epoch(), get_generation_base(state_.get_spec()->generation())) + 1);
  co_return co_await store_attachment(std::move(attachment));
}

Task<Status> DetachedRanges::store_attachment(pb::AttachmentRecord attachment) {
  CO_RETURN_IF_ERROR(co_await state_.commit({{attachment_.get_condition()}, {make_put(attachment_.key, attachment)}}));
  auto committed = state_.get_attachment(host_);
  if (!google::protobuf::util::MessageDifferencer::Equals(*committed, attachment))
    co_return make_error(ErrorCode::kConflict, "host={} has attached", host_);
  attachment_ = std::move(committed);
  co_return Status();
}

Task<pb::CoverageRange> DetachedRanges::wait_for_unsent_range() {
  while (true) {
    // A failover or a site recovery has ended the history of an earlier term base.
    while (!ranges_.empty() && ranges_.front().last().gsn().term() <= state_.get_term_base()) ranges_.pop_front();
    if (!confirmed_gsn_.is_zero() && has_unsent_range()) break;
    co_await extended_.wait();
  }
  // The last range stays, so that the next grant extends it.
  while (from_proto(ranges_.front().last().gsn()) <= sent_gsn_) ranges_.pop_front();
  co_return ranges_.front();
}

void DetachedRanges::note_sent_gsn(Gsn gsn) {
  sent_gsn_ = gsn;
  store_time_ = state_.context.runtime.get_monotonic_time() + kRangeStoreInterval;
}

}  // namespace tidemark
