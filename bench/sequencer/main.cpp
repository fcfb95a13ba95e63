// Measures the ceiling of one grant thread over loopback with mutual TLS. Each of 40 connections keeps one request
// in flight, as a busy splitter does. Usage: tidemark-sequencer-bench SCRATCH_DIRECTORY ADDRESS
#include <atomic>
#include <list>
#include <thread>

#include "certificates/authority.h"
#include "io/execution/system_runtime.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "sequencer/sequencer.h"

namespace tidemark {
namespace {

constexpr int kClientThreadCount = 8;
constexpr int kConnectionsPerThread = 5;
constexpr Duration kWarmup = 1s;
constexpr Duration kMeasurement = 5s;

Task<> request_grants(RpcClient& client, const std::atomic<bool>& is_stopping) {
  pb::RequestGrant request;
  request.set_count(1);
  request.set_is_activity(true);
  while (!is_stopping) std::ignore = co_await client.call(request, 1s);
}

void run_clients(const TlsFiles& tls, const std::string& address, const std::atomic<bool>& is_stopping) {
  const auto runtime = SystemRuntime::create(tls).value();
  RpcDispatcher dispatcher;
  RpcClientPool clients(*runtime, dispatcher);
  TaskScope tasks;
  for (uint32_t index = 0; index < kConnectionsPerThread; ++index) {
    tasks.spawn(request_grants(clients.get_client(address, ChannelClass::kGrant, index), is_stopping));
  }
  runtime->run_until_complete(tasks.wait_until_empty());
}

Result<double> measure_request_rate(const std::string& directory, const std::string& address) {
  RETURN_IF_ERROR(create_authority(directory));
  ASSIGN_OR_RETURN(const TlsFiles tls,
                   issue_certificate(directory, {.role = "appliance", .name = "sequencer"}, directory));
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(tls));
  const auto sequencer = std::make_shared<Sequencer>(*runtime, 1, 1);
  RpcDispatcher dispatcher;
  dispatcher.add_immediate_handler<pb::RequestGrant>([sequencer](const pb::RequestGrant& request, const PeerIdentity&) {
    return sequencer->grant(request.count(), request.is_activity()).value();
  });
  const auto read_index = [&sequencer] { return sequencer->grant(1, false)->first().gsn().index(); };
  RpcServer server(*runtime, dispatcher);
  RETURN_IF_ERROR(server.listen(address));

  std::atomic<bool> is_stopping = false;
  std::list<std::jthread> threads;
  for (int index = 0; index < kClientThreadCount; ++index) {
    threads.emplace_back(run_clients, tls, address, std::cref(is_stopping));
  }
  runtime->run_until_complete(sleep_for(*runtime, kWarmup));
  const uint64_t first_index = read_index();
  runtime->run_until_complete(sleep_for(*runtime, kMeasurement));
  is_stopping = true;
  return static_cast<double>(read_index() - first_index) / to_seconds(kMeasurement);
}

}  // namespace
}  // namespace tidemark

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape): termination is the report.
  if (argument_count != 3) {
    fmt::print(stderr, "Usage: tidemark-sequencer-bench SCRATCH_DIRECTORY ADDRESS\n");
    return 2;
  }
  const auto rate = tidemark::measure_request_rate(arguments[1], arguments[2]);
  if (!rate) {
    fmt::print(stderr, "{}\n", rate.error().message);
    return 1;
  }
  fmt::print("{{\"requests_per_second\": {:.0f}}}\n", *rate);
  return 0;
}
