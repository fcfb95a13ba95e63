// The requests by which a splitter joins, follows and leaves its group. `host` is the name in its certificate.
#pragma once

#include "source/attachment_queue.h"

namespace tidemark {

Task<ReplyResult<pb::AttachHost>> attach_host(SourceGroupState& state, AttachmentQueue& queue,
                                              std::shared_ptr<RpcConnection> connection, pb::AttachHost request);
Task<ReplyResult<pb::SyncHost>> sync_host(SourceGroupState& state, std::shared_ptr<RpcConnection> connection,
                                          pb::SyncHost request);
Task<ReplyResult<pb::DetachHost>> detach_host(SourceGroupState& state, std::string host, pb::DetachHost request);

}  // namespace tidemark
