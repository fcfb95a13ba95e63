#include "nbd/stream_connection.h"

#include "io/socket.h"
#include "nbd/client_identity.h"

namespace tidemark::nbd {
namespace {

constexpr Duration kPollInterval = 1ms;
// How long a closed TCP peer may take to answer a reply with a reset.
constexpr Duration kResetTimeout = 250ms;

}  // namespace

void StreamConnection::close() {
  end_input(false);
  stream_.shut_down();
}

void StreamConnection::end_input(bool is_ended_by_client) {
  if (is_open()) state_ = is_ended_by_client ? State::kEndedByClient : State::kEndedByServer;
}

std::string StreamConnection::get_client_identity() const {
  return socket_ == nullptr ? "" : tidemark::get_client_identity(*socket_);
}

// TCP queues the end of the stream behind the peer's unsent data. A connection with unread input is therefore open only
// if its peer accepts a reply without a reset.
Task<Status> StreamConnection::poll_socket() {
  const uint64_t earlier_send_count = finished_send_count_;
  Duration time_since_send{};
  while (is_open() && (socket_ == nullptr || !socket_->is_closed())) {
    if (socket_ == nullptr || !socket_->is_readable() || time_since_send >= kResetTimeout) co_return Status();
    co_await sleep_for(runtime_, kPollInterval);
    if (started_send_count_ > earlier_send_count) time_since_send += kPollInterval;
  }
  co_return make_error(ErrorCode::kUnavailable, "the NBD connection is closed");
}

}  // namespace tidemark::nbd
