#include "splitter/standby/paired_journal.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kPairedCallRetryDelay = 100ms;

}  // namespace

void PairedStream::set_primary_address(const std::string& address) {
  if (!address.empty() && std::exchange(primary_address_, address) != address) calls_.cancel_all();
}

Task<Result<IncomingMessage>> PairedStream::call_raw(MethodId method_id, OutgoingMessage request, Duration timeout) {
  while (primary_address_.empty()) co_await sleep_for(runtime_, kPairedCallRetryDelay);
  while (true) {
    RpcClient& client = clients_.get_client(primary_address_, ChannelClass::kBulk);
    Result<IncomingMessage> reply = co_await run_in_scope(calls_, client.call_raw(method_id, request, timeout));
    problem_.clear();
    if (reply || !is_retryable(reply.error())) co_return reply;
    problem_ = fmt::format("the journal at address={} is unavailable: {}", primary_address_, reply.error().message);
    co_await sleep_for(runtime_, kPairedCallRetryDelay);
  }
}

}  // namespace tidemark::splitter
