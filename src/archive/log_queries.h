// The queries of stream.proto on a stream's archived log.
#pragma once

#include "archive/stream_view.h"

namespace tidemark::archive {

Task<Result<pb::ListWrites::Reply>> list_writes(Archive archive, std::shared_ptr<const StreamView> view,
                                                pb::ListWrites request);
Task<Result<pb::FindLabel::Reply>> find_label(Archive archive, std::shared_ptr<const StreamView> view,
                                              pb::FindLabel request);

}  // namespace tidemark::archive
