// Calls the primary copies of the other direction's streams, which are at the host's own site.
#pragma once

#include <map>

#include "protocol/gsn.h"
#include "rpc/client.h"

namespace tidemark::splitter {

// It repeats a request until it succeeds or fails with an error that is not retryable.
class PairedStream final : public RpcCaller {
 public:
  PairedStream(Runtime& runtime, RpcClientPool& clients) : runtime_(runtime), clients_(clients) {}

  // A change restarts the calls in progress.
  void set_primary_address(const std::string& address);
  Task<Result<IncomingMessage>> call_raw(MethodId method_id, OutgoingMessage request, Duration timeout) override;
  // Why the last request is being repeated, or an empty string.
  const std::string& get_problem() const { return problem_; }

 private:
  Runtime& runtime_;
  RpcClientPool& clients_;
  std::string primary_address_;
  std::string problem_;
  TaskScope calls_;
};

// Streams live as long as this object.
class PairedJournal {
 public:
  PairedJournal(Runtime& runtime, RpcClientPool& clients) : runtime_(runtime), clients_(clients) {}

  PairedStream& get_stream(StreamId stream_id) {
    return streams_.try_emplace(stream_id, runtime_, clients_).first->second;
  }

 private:
  Runtime& runtime_;
  RpcClientPool& clients_;
  std::map<StreamId, PairedStream> streams_;
};

}  // namespace tidemark::splitter
