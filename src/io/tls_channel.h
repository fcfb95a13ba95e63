// A Channel over an established TLS stream.
#pragma once

#include <memory>

#include "io/network.h"
#include "io/tls_stream.h"

namespace tidemark {

class EventLoop;

// The channel is used on `runtime_loop`; its socket I/O and TLS run on `stream_loop`, which may be the same. Both loops
// must outlive it. `usage_token` is released when the channel is destroyed.
std::unique_ptr<Channel> create_tls_channel(EventLoop& runtime_loop, EventLoop& stream_loop,
                                            std::unique_ptr<TlsStream> stream, PeerIdentity peer,
                                            std::shared_ptr<void> usage_token);

}  // namespace tidemark
