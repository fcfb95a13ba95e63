#include "splitter/group/group_session.h"

#include "base/log.h"
#include "splitter/standby/mode_override.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kReportHold = 250ms;
// For a coordinator with so many streams that it paces idle groups.
constexpr Duration kLongReportHold = 500ms;
constexpr Duration kReportReplyTimeout = 750ms;
constexpr Duration kCoordinatorSearchInterval = 1s;
constexpr Duration kAttachTimeout = 3s;
constexpr Duration kMinimumAttachInterval = 200ms;
constexpr Duration kDuplicateReportInterval = 1s;
constexpr Duration kGroupSessionRetryDelay = 50ms;
// The longest delay stays well below the time after which a host counts as silent.
constexpr int kMaximumRetryDelayFactor = 10;
constexpr Duration kDetachTimeout = 1s;
constexpr int kDetachAttempts = 2;

template <typename T>
Task<std::optional<T>> wrap_in_optional(Task<T> task) {
  co_return co_await std::move(task);
}

template <typename T>
Task<std::optional<T>> wait_for_interruption(Signal& signal) {
  co_await signal.wait();
  co_return std::nullopt;
}

// Returns the last epoch in which this process or an earlier one has recorded one of the volumes.
uint64_t get_stored_epoch(const GroupMember& group) {
  uint64_t epoch = group.get_recorded_epoch();
  for (const StreamVolume* member : group.list_volumes())
    epoch = std::max(epoch, member->volume.get_state().committed_position().epoch());
  return epoch;
}

}  // namespace

GroupSession::GroupSession(HostContext& host, pb::GroupRecord record)
    : host_(host),
      member_(host, std::move(record),
              {.on_report_change = [this] { interrupted_.notify_all(); },
               .on_epoch_superseded = std::bind_front(&GroupSession::handle_superseded_epoch, this)}) {
  tasks_.spawn(run());
}

void GroupSession::set_coordinator(const std::string& address) {
  if (address == coordinator_address_) return;
  coordinator_address_ = address;
  previous_reply_time_us_ = 0;
  failure_count_ = 0;
  member_.set_coordinator(address);
  interrupted_.notify_all();
}

void GroupSession::handle_superseded_epoch(uint64_t newest_epoch, bool is_joining) {
  // A new epoch leaves a gap, so the other streams keep theirs unless another writer has had one.
  if (is_joining && epoch_ != 0 && newest_epoch <= epoch_) optional_epoch_ = epoch_ + 1;
  minimum_epoch_ = std::max(minimum_epoch_, newest_epoch);
  // Fencing cancels the stream's task that made this call, so it needs a turn of its own.
  superseded_timer_ = host_.runtime.start_timer(0us, [this] {
    member_.fence(get_generation(minimum_epoch_));
    if (member_.get_record().is_fenced()) return;
    epoch_ = 0;
    interrupted_.notify_all();
  });
}

bool GroupSession::needs_attachment() {
  const pb::GroupRecord& record = member_.get_record();
  // While a restored source site lacks the host's generation, no attachment has it, and only reports can bring it back.
  // The same holds for a fencing specification that the host has refused as outdated.
  const bool has_old_generation = !record.is_fenced() && get_generation(epoch_) < record.generation() &&
                                  assignment_.spec().generation() >= record.generation() &&
                                  assignment_.spec().serving_site() == pb::SERVING_SITE_SOURCE;
  return epoch_ == 0 || has_old_generation || member_.get_pipeline().get_required_term() != 0;
}

pb::KnownOrdering GroupSession::get_known_ordering() const {
  const pb::GroupRecord& record = member_.get_record();
  pb::KnownOrdering known;
  if (const std::optional<pb::Mode> mode = find_group_mode(record)) {
    known.set_mode(*mode);
    known.set_mode_revision(record.mode_revision());
  }
  known.set_restart_count(record.restart_count());
  known.set_aborted_spec_revision(record.aborted_spec_revision());
  known.set_was_detached(record.is_detached());
  return known;
}

Task<> GroupSession::run() {
  const auto report_failure = [this] {
    host_.directory.report_failure(coordinator_address_, member_.get_pipeline().get_pacing().is_group_large());
  };
  std::string logged_error;
  while (true) {
    while (coordinator_address_.empty()) {
      co_await wait_for_signal(host_.runtime, interrupted_, kCoordinatorSearchInterval);
      if (coordinator_address_.empty()) report_failure();
    }
    const Status exchanged = co_await (needs_attachment() ? attach() : exchange_report());
    const Status status = exchanged ? co_await apply_assignment() : exchanged;
    if (status) {
      logged_error.clear();
    } else if (std::exchange(logged_error, status.error().message) != status.error().message) {
      spdlog::warn("group_session_error group={} coordinator={} error={}", member_.get_record().name(),
                   coordinator_address_, logged_error);
    }
    failure_count_ = exchanged ? 0 : std::min(failure_count_ + 1, kMaximumRetryDelayFactor);
    if (exchanged) continue;
    // A coordinator that defers an attachment is alive, so no other appliance is asked for its successor.
    if (!has_error_code(exchanged, ErrorCode::kLimitExceeded)) report_failure();
    const Duration half_delay = failure_count_ * kGroupSessionRetryDelay / 2;
    co_await wait_for_signal(host_.runtime, interrupted_,
                             half_delay + Duration(host_.runtime.generate_random() % half_delay.count()));
  }
}

template <typename Request>
Task<std::optional<ReplyResult<Request>>> GroupSession::call_coordinator(Request request, Duration timeout) {
  request.set_group(member_.get_record().name());
  RpcClient& client = host_.clients.get_client(coordinator_address_, ChannelClass::kControl);
  return wait_for_first(wrap_in_optional(client.call(request, timeout)),
                        wait_for_interruption<ReplyResult<Request>>(interrupted_));
}

Task<Status> GroupSession::attach() {
  if (const MonotonicTime now = host_.runtime.get_monotonic_time(); now < next_attach_time_) {
    co_await sleep_for(host_.runtime, next_attach_time_ - now);
    co_return Status();
  }
  const GrantPipeline& pipeline = member_.get_pipeline();
  if (!attach_request_) {
    if (epoch_ != 0) optional_epoch_ = epoch_ + 1;
    minimum_epoch_ = std::max(minimum_epoch_, get_stored_epoch(member_));
    pb::AttachHost& request = attach_request_.emplace();
    request.set_attach_id(host_.runtime.generate_random());
    request.set_minimum_epoch(minimum_epoch_);
    request.set_minimum_term(std::max(pipeline.get_highest_gsn().term, pipeline.get_required_term()));
    *request.mutable_known_ordering() = get_known_ordering();
    request.set_process_id(host_.process_id);
    request.set_machine_id(host_.config.machine_id);
    request.set_acceptance_count(acceptance_count_);
    request.set_awaits_acceptance(member_.is_awaiting_acceptance() || member_.has_machine_changed());
    request.set_recorded_epoch(member_.get_recorded_epoch());
    // A refused process keeps the groups that it has, because the other one may have been refused by those.
    request.set_is_duplicate(member_.is_duplicate() || (host_.is_duplicate && assignment_.version() == 0));
  }
  auto reply = co_await call_coordinator(*attach_request_, kAttachTimeout);
  if (!reply) co_return Status();
  if (*reply || !is_retryable(reply->error())) attach_request_.reset();
  if (has_error_code(*reply, ErrorCode::kAlreadyExists)) {
    epoch_ = 0;
    next_attach_time_ = host_.runtime.get_monotonic_time() + kDuplicateReportInterval;
    host_.is_duplicate = true;
    member_.refuse_as_duplicate(reply->error().message);
    co_return Status();
  }
  CO_RETURN_IF_ERROR(*reply);
  member_.set_awaiting_acceptance((*reply)->awaits_acceptance());
  if (member_.is_awaiting_acceptance()) {
    epoch_ = 0;
    next_attach_time_ = host_.runtime.get_monotonic_time() + kDuplicateReportInterval;
    co_return Status();
  }
  acceptance_count_ = std::max(acceptance_count_, (*reply)->acceptance_count());
  next_attach_time_ = host_.runtime.get_monotonic_time() + kMinimumAttachInterval;
  if ((*reply)->assignment().spec().id() != member_.get_record().id()) {
    co_return make_error(ErrorCode::kNotFound, "the name now belongs to another group");
  }
  epoch_ = (*reply)->epoch();
  member_.set_pacing(from_proto((*reply)->pacing()));
  if (epoch_ != optional_epoch_) minimum_stream_epoch_ = epoch_;
  minimum_epoch_ = std::max(minimum_epoch_, epoch_);
  assignment_ = std::move(*(*reply)->mutable_assignment());
  is_assignment_applied_ = false;
  spdlog::info("group_attached group={} epoch={} term={}", member_.get_record().name(), epoch_, assignment_.term());
  co_return Status();
}

Task<Status> GroupSession::exchange_report() {
  const GrantPipeline& pipeline = member_.get_pipeline();
  const Duration hold = pipeline.get_pacing().idle_interval > kMinimumIdleInterval ? kLongReportHold : kReportHold;
  pb::SyncHost request;
  request.set_epoch(epoch_);
  request.set_recorded_epoch(get_stored_epoch(member_));
  request.set_known_version(assignment_.version());
  request.set_hold_us(hold.count());
  request.set_previous_reply_time_us(previous_reply_time_us_);
  *request.mutable_known_ordering() = get_known_ordering();
  request.mutable_known_ordering()->set_term(pipeline.get_highest_gsn().term);
  *request.mutable_report() = member_.build_report();
  auto reply = co_await call_coordinator(std::move(request), hold + kReportReplyTimeout);
  if (!reply) co_return Status();
  if (has_error_code(*reply, ErrorCode::kStaleEpoch)) {
    TIDEMARK_PROBE("splitter_attachment_superseded");
    optional_epoch_ = std::exchange(epoch_, 0) + 1;
    co_return Status();
  }
  CO_RETURN_IF_ERROR(*reply);
  previous_reply_time_us_ = (*reply)->reply_time_us();
  member_.set_pacing(from_proto((*reply)->pacing()));
  member_.note_offered_point(from_proto((*reply)->latest_point()));
  member_.note_covered_gsn(from_proto((*reply)->covered_gsn()));
  SendHorizon& horizon = member_.get_send_horizon();
  if ((*reply)->has_send_horizon() && !is_stopping_) {
    horizon.set_gsn(from_proto((*reply)->send_horizon()), host_.runtime.get_monotonic_time());
  } else if ((*reply)->has_latest_point()) {
    // Otherwise the coordinator is new, and has not heard from the recovery site.
    horizon.clear_gsn();
  }
  const pb::Assignment& assignment = (*reply)->assignment();
  // Versions start again in a replaced etcd, and an older specification could repeat a restore.
  if (assignment.version() > assignment_.version() && assignment.spec().id() == member_.get_record().id() &&
      assignment.spec().revision() >= assignment_.spec().revision()) {
    assignment_ = assignment;
    is_assignment_applied_ = false;
  }
  co_return Status();
}

Task<Status> GroupSession::apply_assignment() {
  if ((is_assignment_applied_ && !member_.must_repeat_assignment()) || epoch_ == 0) co_return Status();
  const Status status = co_await member_.apply_assignment(assignment_, epoch_, minimum_stream_epoch_);
  is_assignment_applied_ = status.has_value();
  co_return status;
}

void GroupSession::release() {
  tasks_.cancel_all();
  member_.release_volumes();
}

Task<> GroupSession::stop() {
  is_stopping_ = true;
  member_.get_send_horizon().clear_gsn();
  co_await member_.drain_streams();
  tasks_.cancel_all();
  std::optional<pb::DetachHost> request = co_await member_.stop_streams(epoch_ != 0 && is_assignment_applied_);
  if (request) {
    co_await detach(std::move(*request));
  } else {
    TIDEMARK_PROBE("splitter_stopped_without_detaching");
    spdlog::warn("group_not_detached group={}", member_.get_record().name());
  }
  co_await member_.checkpoint_undrained_streams();
}

Task<> GroupSession::detach(pb::DetachHost request) {
  request.set_epoch(epoch_);
  for (int attempt = 0; attempt < kDetachAttempts && !coordinator_address_.empty(); ++attempt) {
    const auto reply = co_await call_coordinator(request, kDetachTimeout);
    if (reply && *reply) {
      spdlog::info("group_detached group={} highest_gsn={}", member_.get_record().name(),
                   from_proto(request.highest_gsn()));
      co_return;
    }
    co_await sleep_for(host_.runtime, kGroupSessionRetryDelay);
  }
  spdlog::warn("group_detach_failed group={}", member_.get_record().name());
}

}  // namespace tidemark::splitter
