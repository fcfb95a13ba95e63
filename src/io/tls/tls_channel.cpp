#include "io/tls/tls_channel.h"

#include <mutex>

#include "base/units.h"
#include "io/execution/io_thread_pool.h"
#include "io/network/channel_framing.h"

namespace tidemark {
namespace {

// The channel closes beyond this limit.
constexpr size_t kMaximumUnsentBytes = 512 * kMebibyte;
// The channel stops reading beyond this limit.
constexpr size_t kMaximumUndeliveredBytes = 16 * kMebibyte;
// Charged per queued message, so that the limits also bound empty ones.
constexpr size_t kMessageOverheadBytes = 128;

// Messages in transit between two threads.
template <typename Message>
class Mailbox {
 public:
  // Returns the bytes that were queued before. Only the first message of a batch needs to wake the consumer.
  size_t push_message(Message message, size_t message_bytes) {
    const std::lock_guard lock(mutex_);
    messages_.push_back(std::move(message));
    return std::exchange(queued_bytes_, queued_bytes_ + message_bytes + kMessageOverheadBytes);
  }

  bool is_empty() {
    const std::lock_guard lock(mutex_);
    return messages_.empty();
  }

  std::vector<Message> take_messages() {
    const std::lock_guard lock(mutex_);
    queued_bytes_ = 0;
    return std::exchange(messages_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<Message> messages_;
  size_t queued_bytes_ = 0;
};

// The state that both threads refer to. Posted callbacks keep it alive.
class ChannelDriver : public std::enable_shared_from_this<ChannelDriver> {
 public:
  ChannelDriver(EventLoop& runtime_loop, StreamPlacement placement, std::unique_ptr<TlsStream> stream)
      : runtime_loop_(runtime_loop), placement_(placement), stream_loop_(&select_loop()), stream_(std::move(stream)) {
    if (!has_single_loop()) stream_->get_socket().move_to_loop(*stream_loop_);
  }

  void set_responder(Channel::Responder responder) { responder_ = std::move(responder); }

  void start(std::function<void(Buffer)> on_message, std::function<void(Error)> on_close) {
    on_message_ = std::move(on_message);
    on_close_ = std::move(on_close);
    post_to_stream(&ChannelDriver::start_tasks);
  }

  void send(BufferChain message) {
    if (is_closed_ || is_overloaded_) return;
    const size_t message_bytes = get_total_size(message);
    if (message_bytes > kMaximumMessageBytes) {
      close_as_overloaded(fmt::format("message_bytes={} exceeds the limit of {}", message_bytes, kMaximumMessageBytes));
      return;
    }
    const size_t queued_bytes = outbox_.push_message(std::move(message), message_bytes);
    if (has_single_loop()) {
      outbox_filled_.notify_all();
    } else if (queued_bytes == 0) {
      post_outbox_notification();
    }
    if (queued_bytes > kMaximumUnsentBytes) {
      close_as_overloaded(fmt::format("the peer is not reading; unsent_bytes={}", queued_bytes));
    }
  }

  void close() {
    if (std::exchange(is_closed_, true)) return;
    on_message_ = nullptr;
    on_close_ = nullptr;
    post_to_stream([](ChannelDriver& self) {
      self.tasks_.cancel_all();
      self.stream_.reset();
      self.outbox_.take_messages();
    });
  }

 private:
  bool has_single_loop() const { return placement_.threads == nullptr; }
  EventLoop& select_loop() const {
    return has_single_loop() ? runtime_loop_ : placement_.threads->select_loop(placement_.user_index);
  }

  // Callable on both threads. If the stream moves meanwhile, `function` follows it.
  template <typename Function>
  void post_to_stream(Function function) {
    EventLoop* const loop = stream_loop_;
    loop->post([self = shared_from_this(), loop, function] {
      if (self->stream_loop_ != loop) return self->post_to_stream(function);
      std::invoke(function, *self);
    });
  }

  void start_tasks() {
    if (!stream_) return;
    tasks_.spawn(send_messages());
    tasks_.spawn(receive_messages());
  }

  // Requires that receive_messages has ended between two messages. A write cannot be interrupted, so it defers the move
  // to a later message.
  void move_stream() {
    if (!stream_) return;
    if (is_writing_) return tasks_.spawn(receive_messages());
    tasks_.cancel_all();
    EventLoop& loop = select_loop();
    stream_->get_socket().move_to_loop(loop);
    stream_loop_ = &loop;
    post_to_stream(&ChannelDriver::start_tasks);
  }

  void post_outbox_notification() {
    post_to_stream([](ChannelDriver& self) { self.outbox_filled_.notify_all(); });
  }

  void close_as_overloaded(std::string message) {
    is_overloaded_ = true;
    post_failure({ErrorCode::kLimitExceeded, std::move(message)});
  }

  // Callable on both threads.
  void post_failure(Error error) {
    runtime_loop_.post([self = shared_from_this(), error = std::move(error)] {
      const std::function<void(Error)> on_close = std::move(self->on_close_);
      self->close();
      if (on_close) on_close(error);
    });
  }

  void deliver_messages() {
    // The callback may close the channel, which resets on_message_.
    std::function<void(Buffer)> on_message = std::move(on_message_);
    for (Buffer& message : inbox_.take_messages()) {
      if (is_closed_) return;
      on_message(std::move(message));
    }
    if (!is_closed_) on_message_ = std::move(on_message);
  }

  Task<> send_messages() {
    while (true) {
      std::vector<BufferChain> messages = outbox_.take_messages();
      if (!messages.empty()) {
        is_writing_ = true;
        const Status status = co_await write_messages(*stream_, std::move(messages));
        if (!status) co_return post_failure(status.error());
        is_writing_ = false;
        // The loop's other channels run before the next messages.
        if (!outbox_.is_empty()) post_outbox_notification();
      }
      co_await outbox_filled_.wait();
    }
  }

  Task<> receive_messages() {
    do {
      Result<Buffer> message = co_await read_message(*stream_);
      if (!message) {
        post_failure(message.error());
        co_return;
      }
      if (std::optional<BufferChain> reply = responder_ ? responder_(*message) : std::nullopt) {
        if (const Status status = queue_reply(std::move(*reply)); !status) co_return post_failure(status.error());
        continue;
      }
      const size_t message_bytes = message->size();
      const size_t queued_bytes = inbox_.push_message(std::move(*message), message_bytes);
      if (has_single_loop()) {
        deliver_messages();
        continue;
      }
      if (queued_bytes == 0) runtime_loop_.post([self = shared_from_this()] { self->deliver_messages(); });
      if (queued_bytes + message_bytes > kMaximumUndeliveredBytes) co_await wait_for_delivery();
    } while (&select_loop() == stream_loop_);
    post_to_stream(&ChannelDriver::move_stream);
  }

  Status queue_reply(BufferChain reply) {
    const size_t reply_bytes = get_total_size(reply);
    const size_t queued_bytes = outbox_.push_message(std::move(reply), reply_bytes);
    if (queued_bytes > kMaximumUnsentBytes) {
      return make_error(ErrorCode::kLimitExceeded, "the peer is not reading; unsent_bytes={}", queued_bytes);
    }
    outbox_filled_.notify_all();
    return {};
  }

  // Callbacks run in the order of posting, so this one follows the pending delivery.
  Signal::Awaiter wait_for_delivery() {
    runtime_loop_.post([self = shared_from_this()] {
      if (!self->is_closed_) self->post_to_stream([](ChannelDriver& driver) { driver.inbox_emptied_.notify_all(); });
    });
    return inbox_emptied_.wait();
  }

  EventLoop& runtime_loop_;
  const StreamPlacement placement_;
  std::atomic<EventLoop*> stream_loop_;  // Changed only on that loop.
  Mailbox<BufferChain> outbox_;
  Mailbox<Buffer> inbox_;

  // Used on runtime_loop_ only.
  std::function<void(Buffer)> on_message_;
  std::function<void(Error)> on_close_;
  bool is_overloaded_ = false;
  bool is_closed_ = false;

  // Used on stream_loop_ only.
  std::unique_ptr<TlsStream> stream_;
  Channel::Responder responder_;
  bool is_writing_ = false;  // It stays set after a failure.
  Signal outbox_filled_;
  Signal inbox_emptied_;
  TaskScope tasks_;
};

class TlsChannel final : public Channel {
 public:
  TlsChannel(std::shared_ptr<ChannelDriver> driver, PeerIdentity peer, std::shared_ptr<void> usage_token)
      : driver_(std::move(driver)), peer_(std::move(peer)), usage_token_(std::move(usage_token)) {}
  ~TlsChannel() override { driver_->close(); }

  void start(std::function<void(Buffer)> on_message, std::function<void(Error)> on_close) override {
    driver_->start(std::move(on_message), std::move(on_close));
  }
  void set_responder(Responder responder) override { driver_->set_responder(std::move(responder)); }
  void send(BufferChain message) override { driver_->send(std::move(message)); }
  const PeerIdentity& get_peer() const override { return peer_; }

 private:
  std::shared_ptr<ChannelDriver> driver_;
  PeerIdentity peer_;
  std::shared_ptr<void> usage_token_;
};

}  // namespace

std::unique_ptr<Channel> create_tls_channel(EventLoop& runtime_loop, StreamPlacement placement,
                                            std::unique_ptr<TlsStream> stream, PeerIdentity peer,
                                            std::shared_ptr<void> usage_token) {
  return std::make_unique<TlsChannel>(std::make_shared<ChannelDriver>(runtime_loop, placement, std::move(stream)),
                                      std::move(peer), std::move(usage_token));
}

}  // namespace tidemark
