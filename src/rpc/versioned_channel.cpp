#include "rpc/versioned_channel.h"

#include <cstring>
#include <deque>

#include "io/network/cluster_version.h"
#include "rpc/frame.h"

namespace tidemark {
namespace {

constexpr size_t kFrameVersionOffset = offsetof(FrameHeader, cluster_version);
// A host can learn the version from one appliance shortly before another reads it from etcd.
constexpr Duration kVersionDelayTimeout = 2s;
constexpr Duration kVersionPollInterval = 1ms;

// Returns 0 for a truncated frame, which parse_frame refuses.
uint16_t read_frame_version(const Buffer& frame) {
  uint16_t version = 0;
  if (frame.size() >= sizeof(FrameHeader)) std::memcpy(&version, frame.data() + kFrameVersionOffset, sizeof version);
  return version;
}

void write_frame_version(const BufferChain& frame, uint16_t version) {
  std::memcpy(frame.front().data() + kFrameVersionOffset, &version, sizeof version);
}

class VersionedChannel final : public Channel {
 public:
  VersionedChannel(Runtime& runtime, std::unique_ptr<Channel> channel)
      : runtime_(runtime), version_(runtime.get_cluster_version()), channel_(std::move(channel)) {
    version_.raise_message_version(channel_->get_peer().version.cluster_version);
  }
  ~VersionedChannel() override { callbacks_->is_closed = true; }

  void set_responder(Responder responder) override {
    if (!responder) return;
    channel_->set_responder([version = version_.shared_from_this(), responder](const Buffer& frame) {
      std::optional<BufferChain> reply;
      if (read_frame_version(frame) <= version->get_message_version()) reply = responder(frame);
      if (reply) write_frame_version(*reply, version->get_message_version());
      return reply;
    });
  }

  void start(std::function<void(Buffer)> on_message, std::function<void(Error)> on_close) override {
    *callbacks_ = {std::move(on_message), std::move(on_close)};
    channel_->start([this](Buffer frame) { receive_frame(std::move(frame)); },
                    [this](Error error) { report_closure(std::move(error)); });
  }

  void send(BufferChain message) override {
    write_frame_version(message, version_.get_message_version());
    channel_->send(std::move(message));
  }

  const PeerIdentity& get_peer() const override { return channel_->get_peer(); }

 private:
  // Shared, because a callback may destroy the channel.
  struct Callbacks {
    std::function<void(Buffer)> on_message;
    std::function<void(Error)> on_close;
    bool is_closed = false;
  };

  void receive_frame(Buffer frame) {
    const std::shared_ptr<Callbacks> callbacks = callbacks_;
    if (callbacks->is_closed) return;
    const uint16_t frame_version = read_frame_version(frame);
    if (frame_version > version_.get_message_version()) {
      const Status status = check_version_support(version_.get_release(), frame_version, "node=" + get_peer().name);
      if (!status) return report_closure(status.error());
      if (get_peer().role == Role::kAppliance) version_.raise_message_version(frame_version);
    }
    if (delayed_frames_.empty()) {
      if (frame_version <= version_.get_message_version()) return callbacks->on_message(std::move(frame));
      delay_deadline_ = runtime_.get_monotonic_time() + kVersionDelayTimeout;
      start_poll_timer();
    }
    delayed_frames_.push_back(std::move(frame));
  }

  void start_poll_timer() {
    poll_timer_ = runtime_.start_timer(kVersionPollInterval, [this] { deliver_delayed_frames(); });
  }

  void deliver_delayed_frames() {
    const std::shared_ptr<Callbacks> callbacks = callbacks_;
    while (!callbacks->is_closed && !delayed_frames_.empty()) {
      const uint16_t frame_version = read_frame_version(delayed_frames_.front());
      if (frame_version > version_.get_message_version()) {
        if (runtime_.get_monotonic_time() < delay_deadline_) return start_poll_timer();
        return report_closure({ErrorCode::kIncompatibleVersion,
                               fmt::format("node={} has cluster_version={} and this node has {}", get_peer().name,
                                           frame_version, version_.get_message_version())});
      }
      Buffer frame = std::move(delayed_frames_.front());
      delayed_frames_.pop_front();
      callbacks->on_message(std::move(frame));
    }
  }

  void report_closure(Error error) {
    const std::shared_ptr<Callbacks> callbacks = callbacks_;
    if (!std::exchange(callbacks->is_closed, true)) callbacks->on_close(std::move(error));
  }

  Runtime& runtime_;
  ClusterVersion& version_;
  std::unique_ptr<Channel> channel_;
  std::shared_ptr<Callbacks> callbacks_ = std::make_shared<Callbacks>();
  std::deque<Buffer> delayed_frames_;
  MonotonicTime delay_deadline_;
  std::unique_ptr<Timer> poll_timer_;
};

}  // namespace

std::unique_ptr<Channel> create_versioned_channel(Runtime& runtime, std::unique_ptr<Channel> channel) {
  return std::make_unique<VersionedChannel>(runtime, std::move(channel));
}

}  // namespace tidemark
