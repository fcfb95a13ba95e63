// A Channel over an established TLS stream.
#pragma once

#include <memory>

#include "io/network/network.h"
#include "io/tls/tls_stream.h"

namespace tidemark {

class EventLoop;
class IoThreadPool;

// Where a channel's socket I/O and TLS run: on the loop that `threads` selects, or else on the runtime's.
struct StreamPlacement {
  IoThreadPool* threads = nullptr;
  size_t user_index = 0;
};

// The channel is used on `runtime_loop`. That and `placement.threads` must outlive it. `usage_token` is released when
// the channel is destroyed.
std::unique_ptr<Channel> create_tls_channel(EventLoop& runtime_loop, StreamPlacement placement,
                                            std::unique_ptr<TlsStream> stream, PeerIdentity peer,
                                            std::shared_ptr<void> usage_token);

}  // namespace tidemark
