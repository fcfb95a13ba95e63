#include "sequencer/grant_table.h"

#include <gtest/gtest.h>

#include <thread>

#include "rpc/client.h"
#include "rpc/server.h"
#include "support/system_runtime_fixture.h"

namespace tidemark {
namespace {

Task<> wait_for_round(Sequencer& sequencer) {
  std::optional<Gsn> activity;
  while (!activity) activity = co_await sequencer.wait_for_activity({3, 0}, 1h);
}

using GrantTableTest = SystemRuntimeFixture;

pb::RequestGrant make_request() {
  pb::RequestGrant request;
  request.set_group("group0");
  request.set_count(2);
  request.set_is_activity(true);
  return request;
}

TEST_F(GrantTableTest, GrantsOnlyToCurrentHosts) {
  Sequencer sequencer(*runtime, 3, 99);
  GrantTable table;
  const auto is_granted = [&](Role role, const std::string& name) {
    return table.try_grant(make_request(), {role, name}).has_value();
  };
  for (const char* host : {"host0", "host1"}) table.add_host("group0", host, sequencer);
  table.add_host("group1", "host2", sequencer);
  EXPECT_TRUE(is_granted(Role::kSplitter, "host0"));
  EXPECT_FALSE(is_granted(Role::kViewer, "host0"));
  EXPECT_FALSE(is_granted(Role::kSplitter, "host2"));
  table.remove_hosts("group0", [](const std::string& host) { return host == "host0"; });
  EXPECT_FALSE(is_granted(Role::kSplitter, "host0"));
  EXPECT_TRUE(is_granted(Role::kSplitter, "host1"));
  table.remove_group("group0");
  EXPECT_FALSE(is_granted(Role::kSplitter, "host1"));
}

TEST_F(GrantTableTest, AnotherThreadGrantsAndEndsTheWaitsForActivity) {
  Sequencer sequencer(*runtime, 3, 99);
  std::atomic<std::thread::id> granting_thread;
  RpcDispatcher dispatcher;
  dispatcher.add_immediate_handler<pb::RequestGrant>([&](const pb::RequestGrant& request, const PeerIdentity&) {
    granting_thread = std::this_thread::get_id();
    return get_value(sequencer.grant(request.count(), request.is_activity()));
  });
  RpcServer server(*runtime, dispatcher);
  const std::string address = find_free_address();
  get_value(server.listen(address));
  TaskScope waits;
  waits.spawn(wait_for_round(sequencer));

  RpcClient client(*runtime, dispatcher, address, ChannelClass::kGrant);
  for (const uint64_t index : {1, 3, 5}) {
    EXPECT_EQ(from_proto(get_value(run_task(client.call(make_request(), kTimeout))).first().gsn()), (Gsn{3, index}));
  }
  EXPECT_NE(granting_thread.load(), std::this_thread::get_id());
  // The notification can arrive after the replies.
  for (int attempt = 0; attempt < 2000 && !waits.is_empty(); ++attempt) run_task(sleep_for(*runtime, 1ms));
  EXPECT_TRUE(waits.is_empty());
}

}  // namespace
}  // namespace tidemark
