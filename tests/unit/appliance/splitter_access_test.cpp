// What a source appliance refuses to the holder of a valid splitter certificate.
#include <gtest/gtest.h>

#include "appliance/appliance.h"
#include "support/simulated_etcd.h"
#include "support/simulated_runtime.h"

namespace tidemark {
namespace {

constexpr StreamId kStreamId = 7;

// The group "db" has one stream, of the host "owner". The caller has the certificate of the host "other".
class SplitterAccessTest : public testing::Test {
 protected:
  void SetUp() override {
    const ApplianceConfig config{.name = "source0",
                                 .data_directory = "/data",
                                 .listen_address = "source0:1",
                                 .address = "source0:1",
                                 .wan_address = "source0:1",
                                 .remote_appliances = {"recovery0:1"}};
    appliance = Appliance::start(appliance_runtime, config, *store).value();
    pb::GroupSpec spec;
    spec.set_name("db");
    spec.set_id(1);
    pb::StreamSpec& stream = *spec.add_streams();
    stream.set_id(kStreamId);
    stream.set_host("owner");
    ASSERT_TRUE(world.scheduler.run_until_complete(store->commit({.writes = {make_put(kGroupPrefix + "db", spec)}})));
    world.scheduler.run_for(5s);
  }

  template <typename Request>
  std::string_view get_outcome(const Request& request) {
    const auto reply = world.scheduler.run_until_complete(client.call(request, 5s));
    return reply ? "accepted" : get_error_name(reply.error().code);
  }

  template <typename Request>
  std::string_view get_stream_outcome() {
    Request request;
    request.set_stream_id(kStreamId);
    return get_outcome(request);
  }

  template <typename Request>
  std::string_view get_group_outcome() {
    Request request;
    request.set_group("db");
    return get_outcome(request);
  }

  SimulatedWorld world;
  SimulatedEtcd etcd{world};
  MemoryFileSystem disk;
  SimulatedRuntime appliance_runtime{world, disk, {.name = "source0"}};
  SimulatedRuntime splitter_runtime{world, disk, {.name = "other", .role = Role::kSplitter}};
  std::unique_ptr<ControlStore> store = etcd.create_client(appliance_runtime);
  std::unique_ptr<Appliance> appliance;
  RpcDispatcher dispatcher;
  RpcClient client{splitter_runtime, dispatcher, "source0:1", ChannelClass::kControl};
};

TEST_F(SplitterAccessTest, RegistersOnlyItsOwnHost) {
  pb::RegisterHost request;
  request.mutable_inventory()->set_host("owner");
  EXPECT_EQ(get_outcome(request), "permission_denied");
  request.mutable_inventory()->set_host("other");
  EXPECT_EQ(get_outcome(request), "accepted");
}

TEST_F(SplitterAccessTest, CannotReadOrWriteAnotherHostsStream) {
  EXPECT_EQ(get_stream_outcome<pb::OpenEpoch>(), "permission_denied");
  EXPECT_EQ(get_stream_outcome<pb::AppendBatch>(), "permission_denied");
  EXPECT_EQ(get_stream_outcome<pb::ReadExtents>(), "permission_denied");
  EXPECT_EQ(get_stream_outcome<pb::HashExtents>(), "permission_denied");
  EXPECT_EQ(get_stream_outcome<pb::ListChangedExtents>(), "permission_denied");
}

TEST_F(SplitterAccessTest, CannotJoinAnotherHostsGroup) {
  // The refusal is retryable, because the specification that adds the host may not have arrived yet.
  EXPECT_EQ(get_group_outcome<pb::AttachHost>(), "unavailable");
  EXPECT_EQ(get_group_outcome<pb::RequestGrant>(), "permission_denied");
}

TEST_F(SplitterAccessTest, CannotRunAForwardedAdminOperation) {
  pb::RunAdminOperation request;
  request.set_operation("group.list");
  request.set_arguments_json("{}");
  EXPECT_EQ(get_outcome(request), "permission_denied");
}

}  // namespace
}  // namespace tidemark
