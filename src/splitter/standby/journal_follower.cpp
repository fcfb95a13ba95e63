#include "splitter/standby/journal_follower.h"

#include "protocol/pair_epoch.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kOrderHold = 250ms;
constexpr Duration kOrderTimeout = 1s;
constexpr Duration kOrderRetryDelay = 100ms;
// The volumes that finish within this time share a report.
constexpr Duration kProgressReportDelay = 5ms;

}  // namespace

JournalFollower::JournalFollower(HostContext& host, std::string group_name,
                                 std::function<void()> on_activation_progress)
    : host_(host), group_name_(std::move(group_name)), on_activation_progress_(std::move(on_activation_progress)) {
  context_.on_progress = [this] {
    ++progress_count_;
    host_.changed.notify_all();
    if (context_.activation) on_activation_progress_();
  };
}

void JournalFollower::set_coordinator(const std::string& address) {
  coordinator_address_ = address;
  exchange_.cancel_all();
  update_exchange();
}

void JournalFollower::apply_spec(const pb::GroupSpec& spec, std::optional<pb::Activation> activation) {
  if (get_pair_epoch(spec) != context_.pair_epoch || !spec.has_pairing()) activation_time_.reset();
  context_.pairing = spec.pairing();
  context_.pair_epoch = get_pair_epoch(spec);
  context_.slots.is_paced = !activation;
  context_.activation = std::move(activation);
  context_.changed.notify_all();
  is_restoring_ = !spec.restore().paired_volumes().empty();
  update_exchange();
}

void JournalFollower::report_activation() { activation_time_ = host_.runtime.get_monotonic_time(); }

void JournalFollower::add_volume(Stream& stream, StreamVolume& member, bool is_as_handed_over) {
  followers_.try_emplace(member.id, host_, context_, stream, member, is_as_handed_over);
  update_exchange();
}

void JournalFollower::remove_volumes(const std::function<bool(const StreamVolume&)>& predicate) {
  std::erase_if(followers_, [&predicate](const auto& entry) { return predicate(entry.second.get_member()); });
  update_exchange();
}

bool JournalFollower::has_finished_activation(const StreamVolume& member) const {
  const auto follower = followers_.find(member.id);
  return follower != followers_.end() && follower->second.has_finished_activation();
}

void JournalFollower::update_exchange() {
  if (coordinator_address_.empty() || !needs_exchange()) {
    exchange_.cancel_all();
  } else if (exchange_.is_empty()) {
    exchange_.spawn(exchange_progress());
  }
}

size_t JournalFollower::count_seeded_volumes() const {
  return std::ranges::count_if(followers_, [](const auto& entry) { return entry.second.is_seeded(); });
}

// Returns a reply without an order.
Task<ReplyResult<pb::FollowPairedJournal>> JournalFollower::wait_for_new_progress() {
  const uint64_t reported_progress_count = progress_count_;
  const size_t reported_seeded_count = count_seeded_volumes();
  while (progress_count_ == reported_progress_count && count_seeded_volumes() <= reported_seeded_count)
    co_await host_.changed.wait();
  co_await sleep_for(host_.runtime, kProgressReportDelay);
  co_return pb::FollowPairedJournal::Reply();
}

Task<> JournalFollower::exchange_progress() {
  co_await sleep_for(host_.runtime, 0us);  // The caller may add more volumes.
  pb::FollowPairedJournal request;
  request.set_group(group_name_);
  request.set_hold_us(kOrderHold.count());
  while (needs_exchange()) {
    // The result of the switchover needs the last report of the activated volumes.
    if (!activation_time_ || !followers_.empty()) request.clear_volumes();
    request.set_activated_epoch(context_.pair_epoch);
    request.set_activation_age_us(activation_time_ ? (host_.runtime.get_monotonic_time() - *activation_time_).count()
                                                   : 0);
    for (const auto& [volume_id, follower] : followers_) *request.add_volumes() = follower.build_report();
    RpcClient& client = host_.clients.get_client(coordinator_address_, ChannelClass::kControl);
    auto reply = co_await wait_for_first(client.call(request, kOrderTimeout), wait_for_new_progress());
    if (reply && reply->has_checked_late_writes() && request.activation_age_us() > 0) activation_time_.reset();
    if (!reply) {
      co_await sleep_for(host_.runtime, kOrderRetryDelay);
    } else if (reply->version() != 0 && reply->version() != request.known_version()) {
      request.set_known_version(reply->version());
      apply_order(std::move(*reply->mutable_order()));
    }
  }
}

void JournalFollower::apply_order(pb::FollowOrder order) {
  // The order of a protobuf map is not deterministic.
  const std::map<StreamId, std::string> addresses(order.primary_addresses().begin(), order.primary_addresses().end());
  for (const auto& [stream_id, address] : addresses)
    host_.paired_journal.get_stream(stream_id).set_primary_address(address);
  context_.order = std::move(order);
  context_.changed.notify_all();
  if (context_.activation) on_activation_progress_();
}

}  // namespace tidemark::splitter
