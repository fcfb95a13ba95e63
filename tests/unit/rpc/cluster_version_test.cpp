#include "io/network/cluster_version.h"

#include <gmock/gmock.h>

#include "protocol/host.pb.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "support/simulated_runtime.h"

namespace tidemark {
namespace {

constexpr Release kFirstRelease{"first", 4, 4};
constexpr Release kSecondRelease{"second", 4, 5};
constexpr Release kThirdRelease{"third", 5, 6};

// A client and an appliance that answers pb::ProbeLatency, on either path of the dispatcher.
struct NodePair {
  NodePair(Role client_role, const Release& client_release, const Release& server_release, bool answers_immediately)
      : client_runtime(world, disk, {.name = "client", .role = client_role, .release = &client_release}),
        server_runtime(world, disk, {.name = "server", .release = &server_release}) {
    server_dispatcher.add_handler<pb::ProbeLatency>(Access::kNodes, [this](auto, auto&) { return serve_request(); });
    if (answers_immediately)
      server_dispatcher.add_immediate_handler<pb::ProbeLatency>([this](auto&, auto&) { return record_request(); });
    EXPECT_TRUE(server.listen("server:1"));
  }

  pb::ProbeLatency::Reply record_request() {
    handler_versions.push_back(server_version.get_message_version());
    return {};
  }
  Task<ReplyResult<pb::ProbeLatency>> serve_request() { co_return record_request(); }
  ReplyResult<pb::ProbeLatency> call_server() {
    return world.scheduler.run_until_complete(client.call(pb::ProbeLatency(), 4s));
  }

  SimulatedWorld world;
  MemoryFileSystem disk;
  SimulatedRuntime client_runtime;
  SimulatedRuntime server_runtime;
  ClusterVersion& client_version = client_runtime.get_cluster_version();
  ClusterVersion& server_version = server_runtime.get_cluster_version();
  std::vector<uint16_t> handler_versions;
  RpcDispatcher client_dispatcher;
  RpcDispatcher server_dispatcher;
  RpcServer server{server_runtime, server_dispatcher};
  RpcClient client{client_runtime, client_dispatcher, "server:1", ChannelClass::kControl};
};

using ClusterVersionTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(AnswersImmediately, ClusterVersionTest, testing::Bool());

TEST_P(ClusterVersionTest, MixedReleasesKeepTheOlderVersion) {
  NodePair nodes(Role::kAppliance, kSecondRelease, kFirstRelease, GetParam());
  EXPECT_TRUE(nodes.call_server());
  EXPECT_EQ(nodes.client_version.get_message_version(), 4);
}

TEST_P(ClusterVersionTest, ApplianceRaisesTheVersionBeforeItsRequestIsHandled) {
  NodePair nodes(Role::kAppliance, kSecondRelease, kSecondRelease, GetParam());
  EXPECT_TRUE(nodes.call_server());
  nodes.client_version.raise_message_version(5);
  EXPECT_TRUE(nodes.call_server());
  EXPECT_THAT(nodes.handler_versions, testing::ElementsAre(4, 5));
  EXPECT_EQ(nodes.server_version.get_storage_version(), 4);
}

TEST_P(ClusterVersionTest, OlderReleaseHandlesNoRequestOfANewerVersion) {
  NodePair nodes(Role::kAppliance, kSecondRelease, kFirstRelease, GetParam());
  EXPECT_TRUE(nodes.call_server());
  nodes.client_version.raise_message_version(5);
  EXPECT_FALSE(nodes.call_server());
  EXPECT_THAT(nodes.call_server().error().message, testing::HasSubstr("upgrade the older one"));
  EXPECT_THAT(nodes.handler_versions, testing::ElementsAre(4));
}

TEST_P(ClusterVersionTest, OlderReleaseAcceptsNoReplyOfANewerVersion) {
  NodePair nodes(Role::kSplitter, kFirstRelease, kSecondRelease, GetParam());
  EXPECT_TRUE(nodes.call_server());
  nodes.server_version.raise_message_version(5);
  EXPECT_THAT(nodes.call_server().error().message, testing::HasSubstr("release=first supports at most 4"));
}

TEST_P(ClusterVersionTest, HostRequestWaitsForTheVersionOfTheAppliance) {
  NodePair nodes(Role::kSplitter, kSecondRelease, kSecondRelease, GetParam());
  EXPECT_TRUE(nodes.call_server());
  nodes.client_version.raise_message_version(5);
  const auto timer = nodes.server_runtime.start_timer(1s, [&] { nodes.server_version.raise_message_version(5); });
  EXPECT_TRUE(nodes.call_server());
  EXPECT_THAT(nodes.handler_versions, testing::ElementsAre(4, 5));
}

TEST_P(ClusterVersionTest, HostCannotRaiseTheVersionOfAnAppliance) {
  NodePair nodes(Role::kSplitter, kSecondRelease, kSecondRelease, GetParam());
  EXPECT_TRUE(nodes.call_server());
  nodes.client_version.raise_message_version(5);
  EXPECT_TRUE(has_error_code(nodes.call_server(), ErrorCode::kUnavailable));
  EXPECT_THAT(nodes.call_server().error().message, testing::HasSubstr("finalize the upgrade"));
  EXPECT_EQ(nodes.server_version.get_message_version(), 4);
}

TEST_P(ClusterVersionTest, NewApplianceOfALaterReleaseDoesNotFinalize) {
  NodePair nodes(Role::kAppliance, kThirdRelease, kSecondRelease, GetParam());
  EXPECT_THAT(nodes.call_server().error().message, testing::HasSubstr("finalize the upgrade"));
  EXPECT_EQ(nodes.server_version.get_message_version(), 4);
}

TEST_P(ClusterVersionTest, HostThatMissedAFinalizationAdoptsIt) {
  NodePair nodes(Role::kSplitter, kSecondRelease, kThirdRelease, GetParam());
  EXPECT_TRUE(nodes.call_server());
  EXPECT_EQ(nodes.client_version.get_message_version(), 5);
}

}  // namespace
}  // namespace tidemark
