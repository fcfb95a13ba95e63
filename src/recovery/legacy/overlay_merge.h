// The converted copies of an image can have different logs, and its first view keeps only one. Before that view, its
// primary therefore writes the blocks that it cannot read again, with the data of the other members.
#pragma once

#include "recovery/storage/copy_store.h"

namespace tidemark {

// Does nothing unless the store is a converted copy with corrupt blocks that has been in no view. `copy_set` has the
// members of the proposed view. It fails if one of them is unavailable, and can then be repeated.
Task<Status> merge_converted_copies(const HostedCopy& copy, CopyStore& store, pb::CopySet copy_set);

bool is_merge_query(const pb::QueryCopy& query);
// kNotFound unless the store is a converted copy that has been in no view, has every acknowledged write, and has
// another log than the one that ends at the query's GSN.
Task<Result<Buffer>> answer_merge_query(const HostedCopy& copy, CopyStore& store, pb::QueryCopy query);

}  // namespace tidemark
