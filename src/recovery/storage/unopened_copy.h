// Repairs from and of a copy that is not open: the previous copy of a rebuild, or one with an open error.
#pragma once

#include "recovery/storage/copy_store.h"

namespace tidemark {

// Opens the copy for one query. If that fails, it still answers a repair request from the valid frames of its log.
// kNotFound if it has another history.
Task<Result<Buffer>> query_unopened_copy(const HostedCopy& copy, CopyStore& store, pb::QueryCopy query);

// For a store with an open error: replaces the damaged frames of its log from the other copies, open or not. The caller
// then opens it again.
Task<> repair_unopened_copy(const HostedCopy& copy, CopyStore& store);

}  // namespace tidemark
