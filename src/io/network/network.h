// The interface to authenticated message channels between nodes. Use it on the runtime's thread only.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/direction.h"
#include "base/result.h"
#include "base/task.h"
#include "base/time.h"

namespace tidemark {

// A certificate names its role in the subject's OU (see get_role_name), its holder in the CN, and each of an
// attacher's or operator's groups in an O. That of a node of the reverse direction has L=reverse.
enum class Role : uint8_t { kSplitter, kAppliance, kAdmin, kViewer, kAttacher, kOperator };

// What a node announces when it connects; see cluster_version.h.
struct NodeVersion {
  std::string release;
  uint16_t minimum_cluster_version = 0;
  uint16_t maximum_cluster_version = 0;
  uint16_t cluster_version = 0;
};

struct PeerIdentity {
  Role role = Role::kViewer;
  std::string name;
  std::set<std::string> groups;  // Those of an attacher or an operator. An operator without any has all.
  std::string address;           // Of a channel's other end, for messages.
  Direction direction = Direction::kForward;
  NodeVersion version;  // Of a channel's other end.
};

// Chosen by the connecting side and applied at both ends.
enum class ChannelClass : uint8_t {
  kControl,  // Small messages. Socket I/O and TLS run on the runtime's thread, for the lowest latency.
  kBulk,     // Payloads. Socket I/O and TLS may run on other threads.
  // The same between the sites, where a lost packet need not mean congestion.
  kWanControl,
  kWanBulk,
  // Like kControl, but the accepting side has a thread for these channels alone, on which their Responder runs.
  kGrant,
};

constexpr bool is_bulk_class(ChannelClass channel_class) {
  return channel_class == ChannelClass::kBulk || channel_class == ChannelClass::kWanBulk;
}

constexpr ChannelClass to_wan_class(ChannelClass channel_class) {
  return is_bulk_class(channel_class) ? ChannelClass::kWanBulk : ChannelClass::kWanControl;
}

inline constexpr size_t kMaximumMessageBytes = size_t{48} << 20;

// A message is delivered whole or not at all. Protocols must tolerate delayed, duplicated and reordered messages.
// Destruction closes the channel and is allowed inside a callback; no callback is called afterwards.
class Channel {
 public:
  using Responder = std::function<std::optional<BufferChain>(const Buffer& message)>;

  virtual ~Channel() = default;

  // Call it before `start`. `responder` sees each message first; if it returns a reply, the channel sends that and does
  // not deliver the message. It may run on any thread, and shortly after the channel's destruction.
  virtual void set_responder(Responder responder) = 0;
  // Callbacks are never called inline from start or send. `on_close` is the last one.
  virtual void start(std::function<void(Buffer)> on_message, std::function<void(Error)> on_close) = 0;
  // Queues one message. Callers bound what they queue; a channel whose peer stops reading closes at a fixed limit.
  virtual void send(BufferChain message) = 0;
  virtual const PeerIdentity& get_peer() const = 0;
};

// Stops accepting on destruction.
class Listener {
 public:
  virtual ~Listener() = default;
};

// A node that runs, but that this one refuses because of its protocol version.
struct IncompatiblePeer {
  PeerIdentity identity;
  std::string error;
};

// An address is "HOST:PORT".
class Network {
 public:
  virtual ~Network() = default;

  // Waits without limit for a silent peer; callers add a timeout.
  virtual Task<Result<std::unique_ptr<Channel>>> connect(std::string address, ChannelClass channel_class) = 0;
  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                                   std::function<void(std::unique_ptr<Channel>)> on_accept) = 0;
  // When this node's certificate or its authority expires. The Unix epoch means that there is no certificate.
  virtual WallTime get_certificate_expiry_time() { return {}; }
  // Returns the peers whose last handshake, in either direction, was such a refusal and is recent.
  virtual std::vector<IncompatiblePeer> list_incompatible_peers() { return {}; }
};

}  // namespace tidemark
