#include "recovery/storage/unopened_copy.h"

#include "journal/integrity/unopened_repair.h"
#include "recovery/copy_query.h"
#include "recovery/storage/copy_state_file.h"
#include "recovery/storage/repair_sources.h"

namespace tidemark {
namespace {

Result<std::vector<pb::QueryCopy>> list_repair_queries(FileSystem& file_system, const std::string& directory) {
  ASSIGN_OR_RETURN(const pb::StoredCopyState state, read_copy_state(file_system, directory));
  ASSIGN_OR_RETURN(const std::vector<std::string> requests,
                   journal::list_unopened_repair_requests(file_system, CopyFiles::get_journal_directory(directory)));
  std::vector<pb::QueryCopy> queries;
  for (const std::string& request : requests) {
    queries.emplace_back().set_repair_request(request);
    queries.back().set_history_id(state.history_id());
  }
  return queries;
}

Task<Result<bool>> repair_from_source(const RecordedStream& stream, CopyStore& store, std::string source,
                                      pb::QueryCopy query) {
  CO_ASSIGN_OR_RETURN(const Buffer reply, co_await send_repair_query(stream, std::move(source), query));
  co_return co_await store.run_with_unopened_copy(
      [request = query.repair_request(), reply](FileSystem& file_system, const std::string& directory) {
        return journal::apply_unopened_repair(file_system, CopyFiles::get_journal_directory(directory), request, reply);
      });
}

}  // namespace

Task<Result<Buffer>> query_unopened_copy(const HostedCopy& copy, CopyStore& store, pb::QueryCopy query) {
  TIDEMARK_PROBE("copy_previous_queried");
  return store.run_with_unopened_copy([cache = copy.resources.journal_cache, query = std::move(query)](
                                          FileSystem& file_system, const std::string& directory) -> Result<Buffer> {
    const Result<pb::StoredCopyState> state = read_copy_state(file_system, directory);
    // Damaged metadata does not show that the requested data is absent.
    if (!state) return make_error(ErrorCode::kUnavailable, "{}", state.error().message);
    // A disk that has never been current may stand in for one that is not mounted.
    if (state->view() == 0) return make_error(ErrorCode::kUnavailable, "its disk is empty or not mounted");
    if (state->history_id() != query.history_id())
      return make_error(ErrorCode::kNotFound, "the copy has another history");
    const auto files = CopyFiles::open(file_system, directory, cache);
    if (files) return execute_query(**files, query);
    if (!query.has_repair_request()) return make_error(ErrorCode::kUnavailable, "{}", files.error().message);
    return journal::read_unopened_repair_data(file_system, CopyFiles::get_journal_directory(directory),
                                              query.repair_request());
  });
}

Task<> repair_unopened_copy(const HostedCopy& copy, CopyStore& store) {
  const std::vector<std::string> sources = list_repair_sources(copy);
  if (sources.empty()) co_return;
  const Result<std::vector<pb::QueryCopy>> queries = co_await store.run_with_unopened_copy(&list_repair_queries);
  if (!queries) co_return;
  for (const pb::QueryCopy& query : *queries) {
    for (const std::string& source : sources) {
      if (!(co_await repair_from_source(copy, store, source, query)).value_or(false)) continue;
      copy.record_event("copy_repaired", fmt::format("damaged batches were repaired from appliance={}", source));
      break;
    }
  }
}

}  // namespace tidemark
