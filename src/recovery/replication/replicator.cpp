#include "recovery/replication/replicator.h"

#include "base/log.h"
#include "control/copy_restarts.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

constexpr uint64_t kMaximumUncommittedBytes = 128 * kMebibyte;
constexpr Duration kFullDiskTimeout = 1s;

}  // namespace

Replicator::Replicator(HostedCopy& copy, CopyStore& store, CopyMaintenance& maintenance, CommitMarker& commit_marker,
                       const pb::CopySet& copy_set)
    : copy_(copy),
      commit_marker_(commit_marker),
      store_(store),
      maintenance_(maintenance),
      log_limiter_(copy, maintenance, window_, links_) {
  window_.view = copy_set.view();
  window_.history_id = copy_set.history_id();
  window_.committed = store.get_tail();
  store.get_connections().begin_view(copy_set.view(), get_newest_restart(copy_set).view(), store.get_tail_position());
  window_.record_departure(copy.get_time(), store.get_committed_sample());
  MemberKinds members;
  for (const std::string& name : copy_set.in_sync()) members[name] = MemberKind::kInSync;
  update_links(members);
  tasks_.spawn(follow_acknowledgements());
}

void Replicator::update_links(const MemberKinds& copies) {
  if (std::erase_if(links_, [&](const auto& entry) { return !copies.contains(entry.first); }) > 0) {
    copy_.log_changed.notify_all();
  }
  for (const auto& [backup, kind] : copies) {
    if (backup == copy_.get_appliance_name()) continue;
    links_.try_emplace(backup, copy_, store_, window_, session_counter_, backup, kind != MemberKind::kNone)
        .first->second.set_member_kind(kind);
  }
}

std::vector<std::string> Replicator::list_current_backups() const {
  std::vector<std::string> backups;
  for (const auto& [backup, link] : links_) {
    if (link.is_current() && !link.has_suffix()) backups.push_back(backup);
  }
  return backups;
}

std::vector<std::string> Replicator::list_limiting_appliances() const {
  std::vector<std::string> names;
  const Duration own_latency = store_.get_write_latency();
  bool is_limiting = maintenance_.get_recent_log_state().append_bytes_per_second.has_value();
  for (const auto& [backup, link] : links_) {
    if (!link.is_current()) continue;
    is_limiting |= is_far_slower(own_latency, link.get_reply_latency());
    if (link.get_append_bytes_per_second() || is_far_slower(link.get_reply_latency(), own_latency))
      names.push_back(backup);
  }
  if (is_limiting) names.push_back(copy_.get_appliance_name());
  return names;
}

Error Replicator::classify_read_error(Error error) const {
  const bool has_backup = std::ranges::any_of(
      links_, [](const auto& entry) { return entry.second.is_required() && !entry.second.has_suffix(); });
  if (has_backup && is_media_error(error)) error.code = ErrorCode::kUnavailable;
  return error;
}

Task<Status> Replicator::wait_for_credit(SpaceClass space_class, uint64_t record_bytes) {
  if (!copy_.resources.has_space_for_batch(space_class)) {
    TIDEMARK_PROBE("copy_credit_withheld_for_full_disk");
    if (!co_await wait_until(copy_.runtime, copy_.control_changed, kFullDiskTimeout,
                             [&] { return copy_.resources.has_space_for_batch(space_class); })) {
      co_return make_error(ErrorCode::kUnavailable, "the disk of appliance={} is full", copy_.get_appliance_name());
    }
  }
  const auto has_window_room = [this] { return window_.uncommitted_bytes < kMaximumUncommittedBytes; };
  if (!has_window_room()) CO_RETURN_IF_ERROR(co_await wait_for_backups(has_window_room));
  if (space_class != SpaceClass::kWrites) co_return Status();
  co_return co_await log_limiter_.wait_for_room(record_bytes);
}

Status Replicator::append(const Batch& batch) {
  RETURN_IF_ERROR(store_.append(batch));
  window_.uncommitted_batches.push_back(batch);
  window_.lag.record_append(copy_.get_time(), batch.get_header());
  window_.uncommitted_bytes += batch.get_bytes().size();
  log_limiter_.record_append(batch.get_bytes().size());
  if (is_lag_excessive(window_.lag.get_lag(copy_.get_time()))) copy_.resources.record_late_commit();
  while (!tail_signals_.empty() && tail_signals_.begin()->first <= store_.get_tail_position()) {
    tail_signals_.extract(tail_signals_.begin()).mapped()->notify_all();
  }
  window_.changed.notify_all();
  return {};
}

Task<bool> Replicator::wait_for_tail(StreamPosition position, Duration timeout) {
  const std::shared_ptr<Signal> signal = tail_signals_.try_emplace(position, std::make_shared<Signal>()).first->second;
  co_return co_await wait_until(copy_.runtime, *signal, timeout,
                                [&] { return store_.get_tail_position() >= position; });
}

Task<> Replicator::follow_acknowledgements() {
  while (true) {
    advance_commit();
    co_await copy_.log_changed.wait();
  }
}

void Replicator::advance_commit() {
  if (!store_.is_ready()) return;
  StreamPosition position = store_.get_durable_position();
  uint64_t barrier = window_.requested_barrier;
  for (const auto& [backup, link] : links_) {
    if (!link.is_required()) continue;
    position = std::min(position, link.get_acknowledgement().position);
    barrier = std::min(barrier, link.get_acknowledgement().barrier);
  }
  if (barrier == 0 || (barrier <= confirmed_barrier_ && position <= get_committed_position())) return;

  if (!is_established() || position > get_committed_position()) copy_.report_state.mark_changed();
  confirmed_barrier_ = std::max(confirmed_barrier_, barrier);
  std::deque<Batch>& batches = window_.uncommitted_batches;
  for (; !batches.empty() && batches.front().get_header().get_position() <= position; batches.pop_front()) {
    apply_batch(window_.committed, batches.front());
    window_.lag.record_commit(copy_.get_time());
    window_.bytes_since_departure += batches.front().get_bytes().size();
    window_.uncommitted_bytes -= batches.front().get_bytes().size();
  }
  if (maintenance_.get_trim_point() > summary_trim_point_) {
    summary_trim_point_ = maintenance_.get_trim_point();
    trim_summary(window_.committed, summary_trim_point_);
  }
  commit_marker_.record_commit(window_.history_id, window_.view, get_committed_position());
  store_.set_committed_gsn(get_committed_gsn());
  committed_.notify_all();
}

bool Replicator::is_committed(StreamPosition position) const {
  return is_established() && get_committed_position() >= position;
}

Task<Status> Replicator::wait_for_backups(std::function<bool()> predicate) {
  if (co_await wait_until(copy_.runtime, committed_, kHandlerTimeout, std::move(predicate))) co_return Status();
  co_return make_error(ErrorCode::kUnavailable, "the copies of stream={} have not acknowledged within {}",
                       format_id(copy_.identity.stream_id), format_duration(kHandlerTimeout));
}

Task<Status> Replicator::wait_for_commit(StreamPosition position) {
  return wait_for_backups([this, position] { return is_committed(position); });
}

uint64_t Replicator::request_barrier() {
  ++window_.requested_barrier;
  window_.changed.notify_all();
  advance_commit();
  return window_.requested_barrier;
}

Task<Status> Replicator::wait_for_barrier(uint64_t barrier) {
  return wait_for_backups([this, barrier] { return confirmed_barrier_ >= barrier; });
}

void Replicator::change_connections(const pb::ConnectionChange& change) {
  store_.get_connections().apply_change(change);
  for (auto& [backup, link] : links_) link.forward_connection_change(change);
}

bool Replicator::covers_gsn(Gsn gsn) const {
  const auto& ranges = window_.committed.ranges();
  const auto covering = std::ranges::partition_point(
      ranges, [gsn](const pb::CoverageRange& range) { return from_proto(range.last().gsn()) < gsn; });
  return covering != ranges.end() && from_proto(covering->first().gsn()) <= gsn;
}

pb::StreamSummary Replicator::copy_committed_summary(Gsn first_range_end, int maximum_range_count) {
  return copy_summary_suffix(window_.committed, first_range_end, maximum_range_count);
}

}  // namespace tidemark
