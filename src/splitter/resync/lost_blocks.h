// Sends the blocks again that are corrupt in every copy, so that new points have them.
#pragma once

#include "splitter/write_path/stream_writer.h"

namespace tidemark::splitter {

// Runs until it is cancelled. While the primary copy reports lost data, it searches the copies' hashes for those
// blocks. Nothing can confirm their content, so it sends only those of a trusted volume without a sign of other
// differences.
Task<> resend_lost_blocks(HostContext& host, StreamWriter& writer);

}  // namespace tidemark::splitter
