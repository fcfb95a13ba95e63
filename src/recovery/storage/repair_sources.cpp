#include "recovery/storage/repair_sources.h"

namespace tidemark {

std::vector<std::string> list_repair_sources(const RecordedStream& stream) {
  std::vector<std::string> sources = list_holders(stream.appliance.mirror, stream.identity.stream_id);
  std::erase(sources, stream.get_appliance_name());
  const auto copy_set = stream.get_copy_set();
  std::ranges::partition(sources, [&](const std::string& name) { return name == copy_set->primary(); });
  return sources;
}

Task<Result<Buffer>> send_repair_query(const RecordedStream& stream, std::string source, pb::QueryCopy query) {
  if (!stream.appliance.membership.is_alive(source)) co_return make_error(ErrorCode::kUnavailable, "it is unreachable");
  query.set_stream_id(stream.identity.stream_id);
  CO_ASSIGN_OR_RETURN(auto reply,
                      co_await stream.get_route(source, ChannelClass::kBulk).call_for_payload(query, kCopyCallTimeout));
  co_return std::move(reply.payload);
}

Task<Result<Buffer>> query_repair_source(const RecordedStream& stream, const CopyStore& store, std::string source,
                                         pb::QueryCopy query) {
  CO_RETURN_IF_ERROR(store.check_ready());
  query.set_history_id(store.get_progress().history_id());
  co_return co_await send_repair_query(stream, std::move(source), std::move(query));
}

bool is_data_absent(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorruption ||
         error.code == ErrorCode::kLostData;
}

std::string describe_awaited_source(const RecordedStream& stream, const std::string& source, const Error& error) {
  return fmt::format(
      "waiting for the copy on appliance={0} ({1}); if it will not return, give up what only it has with "
      "`tidemark copy declare-lost {2} {0}`",
      source, error.message, stream.identity.group);
}

}  // namespace tidemark
