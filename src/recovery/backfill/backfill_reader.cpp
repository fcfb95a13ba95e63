#include "recovery/backfill/backfill_reader.h"

namespace tidemark {
namespace {

// A message can wait for its predecessors, and then cross a saturated link.
constexpr Duration kBackfillCallTimeout = 30s;

IoScheduler& restart_link_scheduler(const HostedCopy& copy, const std::string& holder) {
  IoScheduler& scheduler = copy.resources.peers[holder].link_scheduler;
  scheduler.restart_if_idle();
  return scheduler;
}

}  // namespace

BackfillReader::BackfillReader(const HostedCopy& copy, std::string holder, pb::OpenBackfill request)
    : copy_(copy),
      holder_(std::move(holder)),
      request_(std::move(request)),
      link_scheduler_(restart_link_scheduler(copy, holder_)),
      link_flow_(link_scheduler_, get_io_class(request_)),
      disk_flow_(copy.resources.disk_scheduler, get_io_class(request_)),
      share_(copy.resources.backfill_scheduler) {
  request_.set_stream_id(copy.identity.stream_id);
  request_.set_sender(copy.get_appliance_name());
  request_.set_transfer_id(copy.runtime.generate_random());
}

Task<Status> BackfillReader::open_transfer() {
  CO_RETURN_IF_ERROR(co_await copy_.get_route(holder_, ChannelClass::kControl).call(request_, kCopyCallTimeout));
  co_return Status();
}

uint64_t BackfillReader::get_own_window_bytes() const {
  if (copy_.resources.must_backfills_yield()) return 0;
  return std::min(link_flow_.get_window_bytes(), disk_flow_.get_window_bytes());
}

// Each appliance allows its window or its guaranteed rate, so an idle one does not lower the other's guarantee.
uint64_t BackfillReader::choose_message_bytes() const {
  const double seconds = to_seconds(copy_.get_time() - request_time_);
  const auto get_allowed_bytes = [seconds](uint64_t window_bytes, uint64_t guaranteed_bytes_per_second) {
    return std::max(IoScheduler::get_message_bytes(window_bytes),
                    static_cast<uint64_t>(static_cast<double>(guaranteed_bytes_per_second) * seconds));
  };
  return std::min({get_allowed_bytes(holder_window_bytes_, holder_bytes_per_second_),
                   get_allowed_bytes(get_own_window_bytes(), copy_.resources.get_guaranteed_rate(share_)),
                   IoScheduler::get_message_bytes(IoScheduler::kMaximumWindowBytes)});
}

Task<Result<BackfillMessage>> BackfillReader::read_message() {
  if (const MonotonicTime now = copy_.get_time(); delivery_time_) {
    // A queue delays every message, and a retransmission only those of one connection.
    link_scheduler_.record_latency(now, std::ranges::min(transit_times_) + (now - *delivery_time_));
  }
  Semaphore& slots = copy_.resources.backfill_slots;
  if (pending_messages_.empty()) request_message(co_await slots.acquire());
  while (pending_messages_.size() * last_message_bytes_ < std::min(holder_window_bytes_, get_own_window_bytes()) &&
         pending_messages_.size() < kBulkConnectionCount) {
    std::optional<Semaphore::Reservation> slot = slots.try_acquire();
    if (!slot) break;
    request_message(*std::move(slot));
  }
  Result<BackfillMessage> message = co_await pending_messages_.front().result.wait_for_value();
  pending_messages_.pop_front();
  CO_RETURN_IF_ERROR(message);
  holder_window_bytes_ = message->reply.window_bytes();
  holder_bytes_per_second_ = message->reply.guaranteed_bytes_per_second();
  last_message_bytes_ = message->payload.size();
  delivery_time_ = copy_.get_time();
  co_return message;
}

void BackfillReader::request_message(Semaphore::Reservation slot) {
  pb::ReadBackfill request;
  request.set_stream_id(request_.stream_id());
  request.set_sender(request_.sender());
  request.set_transfer_id(request_.transfer_id());
  request.set_index(next_index_++);
  request.set_maximum_bytes(choose_message_bytes());
  request_time_ = copy_.get_time();
  pending_messages_.push_back({.slot = std::move(slot)});
  calls_.spawn(call_holder(std::move(request), pending_messages_.back().result));
}

Task<> BackfillReader::call_holder(pb::ReadBackfill request, Promise<Result<BackfillMessage>> result) {
  const MonotonicTime send_time = copy_.get_time();
  RpcCaller& route =
      copy_.get_transfer_route(holder_, (request.transfer_id() + request.index()) % kBulkConnectionCount);
  Result<BackfillMessage> message = co_await route.call_for_payload(request, kBackfillCallTimeout);
  if (message) {
    transit_times_.at(request.index() % transit_times_.size()) =
        copy_.get_time() - send_time - Duration(message->reply.duration_us());
    if (request.index() == 0) transit_times_.fill(Duration(transit_times_.front()));
  }
  result.set_value(std::move(message));
}

}  // namespace tidemark
