// The other copies from which a copy can repair its data.
#pragma once

#include <string>
#include <vector>

#include "recovery/storage/copy_store.h"

namespace tidemark {

// Returns the other appliances that may have the stream's data, the primary first.
std::vector<std::string> list_repair_sources(const RecordedStream& stream);
// Sends `query`, which has its history_id. kNotFound if `source` has no data of that history.
Task<Result<Buffer>> send_repair_query(const RecordedStream& stream, std::string source, pb::QueryCopy query);
// The same for the history of `store`, which must be ready.
Task<Result<Buffer>> query_repair_source(const RecordedStream& stream, const CopyStore& store, std::string source,
                                         pb::QueryCopy query);
// Whether `error` proves that the source lacks the data.
bool is_data_absent(const Error& error);
// Explains that giving data up waits for `source`.
std::string describe_awaited_source(const RecordedStream& stream, const std::string& source, const Error& error);

}  // namespace tidemark
