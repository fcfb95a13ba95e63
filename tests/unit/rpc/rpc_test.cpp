#include <gtest/gtest.h>

#include "protocol/host.pb.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "support/simulated_runtime.h"

namespace tidemark {
namespace {

// Returns the request's count and payload, or an error for count 0.
Task<ReplyResult<pb::RequestGrant>> echo_request(pb::RequestGrant request, CallContext& call) {
  if (request.count() == 0) co_return make_error(ErrorCode::kTrimmed, "count=0");
  call.reply_payload.push_back(call.payload);
  pb::RequestGrant::Reply reply;
  reply.set_term_id(request.count());
  co_return reply;
}

pb::RequestGrant make_request(uint32_t count) {
  pb::RequestGrant request;
  request.set_count(count);
  return request;
}

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    server_dispatcher.add_handler<pb::RequestGrant>(Access::kNodes, echo_request);
    server_dispatcher.add_raw_handler(get_method_id<pb::DetachHost>(), Access::kAppliances,
                                      [](Buffer, CallContext&) -> Task<Result<Buffer>> { co_return Buffer(); });
    start_server();
  }

  void start_server() { EXPECT_TRUE(server.emplace(server_runtime, server_dispatcher).listen("server:1")); }

  template <typename Request>
  ReplyResult<Request> call_server(const Request& request) {
    return world.scheduler.run_until_complete(client.call(request, 1s));
  }

  SimulatedWorld world;
  MemoryFileSystem disk;
  SimulatedRuntime server_runtime{world, disk, {.name = "server"}};
  SimulatedRuntime client_runtime{world, disk, {.name = "host", .role = Role::kSplitter}};
  RpcDispatcher server_dispatcher;
  RpcDispatcher client_dispatcher;
  std::optional<RpcServer> server;
  RpcClient client{client_runtime, client_dispatcher, "server:1", ChannelClass::kControl};
};

TEST_F(RpcTest, MatchesRepliesDespiteDuplicationAndReordering) {
  world.network.set_local_conditions({.reorder_probability = 0.5, .duplicate_probability = 0.5});
  std::vector<Task<ReplyResult<pb::RequestGrant>>> calls;
  calls.reserve(100);
  for (uint32_t count = 1; count <= 100; ++count) calls.push_back(client.call(make_request(count), 5s));
  const auto replies = world.scheduler.run_until_complete(wait_for_all(std::move(calls)));
  for (size_t index = 0; index < replies.size(); ++index) EXPECT_EQ(replies[index].value().term_id(), index + 1);
}

TEST_F(RpcTest, CarriesPayloadsInBothDirections) {
  const BufferChain payload{Buffer::copy_from(to_bytes("ab")), Buffer::copy_from(to_bytes("cd"))};
  const auto reply = world.scheduler.run_until_complete(
      client.call_raw(get_method_id<pb::RequestGrant>(), {serialize_message(make_request(1)), payload}, 1s));
  EXPECT_EQ(to_text(reply.value().payload.get_span()), "abcd");
}

TEST_F(RpcTest, ReturnsTheHandlersError) {
  const auto reply = call_server(make_request(0));
  ASSERT_TRUE(has_error_code(reply, ErrorCode::kTrimmed));
  EXPECT_EQ(reply.error().message, "count=0");
}

TEST_F(RpcTest, RefusesUnknownMethodsAndForbiddenRoles) {
  EXPECT_TRUE(has_error_code(call_server(pb::AttachHost()), ErrorCode::kIncompatibleVersion));
  EXPECT_TRUE(has_error_code(call_server(pb::DetachHost()), ErrorCode::kPermissionDenied));
}

TEST_F(RpcTest, TimesOutWhileTheServerIsSuspended) {
  ASSERT_TRUE(call_server(make_request(1)));
  server_runtime.suspend();
  EXPECT_TRUE(has_error_code(call_server(make_request(2)), ErrorCode::kTimeout));
  server_runtime.resume();
  EXPECT_EQ(call_server(make_request(3)).value().term_id(), 3);
}

TEST_F(RpcTest, ReconnectsAfterAServerRestart) {
  ASSERT_TRUE(call_server(make_request(1)));
  server.reset();
  EXPECT_TRUE(has_error_code(call_server(make_request(2)), ErrorCode::kUnavailable));
  start_server();
  EXPECT_EQ(call_server(make_request(3)).value().term_id(), 3);
}

}  // namespace
}  // namespace tidemark
