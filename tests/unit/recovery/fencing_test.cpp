// The order of writes across connections, views and restarts.
#include "control/image_record.h"
#include "recovery_site.h"
#include "rpc/frame.h"
#include "simulation/simulated_connection.h"

namespace tidemark {
namespace {

using simulation::SimulatedConnection;

class FencingTest : public RecoverySiteTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    RecoverySiteTest::SetUp();
    write_blocks(5);
    create_image("image0", get_last_gsn());
    if (GetParam().starts_with("group")) fail_over(1, get_last_gsn());
  }

  std::unique_ptr<BlockDevice> attach_device(const std::string& appliance, SimulatedConnection& connection) {
    auto device = open_device(appliance, GetParam());
    run_task(attach_and_write(*device, connection)).value();
    return device;
  }

  static Task<Status> attach_and_write(BlockDevice& device, SimulatedConnection& connection) {
    co_await device.attach_client(connection, {});
    co_return co_await device.write(kBlockBytes, make_block(999), false);
  }

  Status write_version(BlockDevice& device, uint64_t version) {
    return run_task(device.write(0, make_block(version), false));
  }

  bool has_version(BlockDevice& device, uint64_t version) {
    return read_volume(device).starts_with(to_text(make_block(version).get_span()));
  }

  // Drops the requests of one type from and to the appliance "c". It keeps running, because it is the sequencer.
  template <typename Request>
  void drop_requests() {
    world_.network.set_interceptor([](SimulatedNetwork::InterceptedMessage message) {
      const bool has_type = parse_frame(message.bytes)->header.method_id == get_method_id<Request>();
      if (!has_type || (message.sender.name != "c" && message.receiver.name != "c")) message.transmit();
    });
  }

  void drop_replies_to_block_requests() {
    world_.network.set_interceptor(
        [call = std::pair<uint64_t, uint64_t>()](SimulatedNetwork::InterceptedMessage message) mutable {
          const FrameHeader header = parse_frame(message.bytes)->header;
          const std::pair message_call(message.connection_id, header.call_id);
          if (header.method_id == get_method_id<pb::AccessVolume>() && message.sender.name == "c") call = message_call;
          if (message_call != call || header.kind == FrameKind::kRequest) message.transmit();
        });
  }

  SimulatedConnection first_connection_;
  SimulatedConnection second_connection_;
};

TEST_P(FencingTest, ClosedConnectionIsDrainedBeforeTheNextOneWrites) {
  auto first = attach_device("c", first_connection_);
  const auto second = open_device("b", GetParam());
  drop_requests<pb::AccessVolume>();
  TaskScope scope;
  auto first_write = run_in_scope(scope, first->write(0, make_block(1001), false));
  first_connection_.is_closed_by_client = true;
  auto second_write = run_in_scope(scope, second->write(0, make_block(1002), false));
  world_.scheduler.run_for(5s);
  world_.network.set_interceptor({});
  EXPECT_TRUE(run_task(std::move(first_write)));
  first.reset();
  EXPECT_TRUE(run_task(std::move(second_write)));
  EXPECT_TRUE(has_version(*second, 1002));
}

TEST_P(FencingTest, ClosedConnectionThatWasRegisteredTwiceDoesNotWaitForItself) {
  const auto device = open_device("c", GetParam());
  drop_replies_to_block_requests();
  TaskScope scope;
  scope.spawn(device->attach_client(first_connection_, {}));
  wait_for_condition("the registration timeout", [&] { return scope.is_empty(); });
  world_.network.set_interceptor([this, request_count = 0](SimulatedNetwork::InterceptedMessage message) mutable {
    // The second registration is the first request, and the fence is the second.
    const bool is_request = parse_frame(message.bytes)->header.method_id == get_method_id<pb::AccessVolume>();
    if (is_request && ++request_count == 2) first_connection_.is_closed_by_client = true;
    message.transmit();
  });
  EXPECT_TRUE(write_version(*device, 1001));
}

TEST_P(FencingTest, RevocationOutlastsThePrimary) {
  const auto first = attach_device("c", first_connection_);
  drop_requests<pb::DrainConnections>();
  const auto second = attach_device("b", second_connection_);
  ASSERT_TRUE(write_version(*second, 1002));
  crash_node("a");
  world_.network.set_interceptor({});
  EXPECT_FALSE(write_version(*first, 1001));
  EXPECT_TRUE(first_connection_.is_closed_by_server);
  EXPECT_TRUE(has_version(*second, 1002));
  EXPECT_TRUE(write_version(*second, 1003));
}

TEST_P(FencingTest, ReadersAndLiveSiblingsRevokeNothing) {
  const auto first = attach_device("c", first_connection_);
  const auto sibling = attach_device("c", second_connection_);
  drop_requests<pb::DrainConnections>();
  world_.scheduler.run_for(1min);
  ASSERT_TRUE(write_version(*sibling, 1001));
  EXPECT_TRUE(has_version(*open_device("a", GetParam()), 1001));
  world_.network.set_interceptor({});
  EXPECT_TRUE(write_version(*first, 1002));
}

TEST_P(FencingTest, WriterOnAnotherApplianceRevokesAnOpenConnection) {
  auto first = attach_device("c", first_connection_);
  const auto second = open_device("b", GetParam());
  TaskScope scope;
  auto second_write = run_in_scope(scope, second->write(0, make_block(1002), false));
  wait_for_condition("the revocation", [&] { return first_connection_.is_closed_by_server; });
  EXPECT_FALSE(write_version(*first, 1001));
  first.reset();
  EXPECT_TRUE(run_task(std::move(second_write)));
  EXPECT_TRUE(has_version(*second, 1002));
}

TEST_P(FencingTest, ClosedConnectionIsDrainedBeforeASiblingWritesAgain) {
  auto first = attach_device("c", first_connection_);
  const auto sibling = attach_device("c", second_connection_);
  first_connection_.is_closed_by_client = true;
  TaskScope scope;
  auto sibling_write = run_in_scope(scope, sibling->write(0, make_block(1002), false));
  world_.scheduler.run_for(1s);
  EXPECT_TRUE(write_version(*first, 1001));
  first.reset();
  EXPECT_TRUE(run_task(std::move(sibling_write)));
  EXPECT_TRUE(has_version(*sibling, 1002));
}

TEST_P(FencingTest, WriteThatIsRetriedInTheNextViewIsAppliedOnce) {
  // Without a connection, the sibling cannot revoke it.
  const auto first = open_device("c", GetParam());
  ASSERT_TRUE(write_version(*first, 1000));
  const auto sibling = attach_device("b", second_connection_);
  drop_replies_to_block_requests();
  TaskScope scope;
  auto first_write = run_in_scope(scope, first->write(0, make_block(1001), false));
  wait_for_condition("the first write", [&] { return has_version(*sibling, 1001); });
  ASSERT_TRUE(write_version(*sibling, 1002));
  ASSERT_FALSE(scope.is_empty());
  crash_node("a");
  world_.network.set_interceptor({});
  EXPECT_TRUE(run_task(std::move(first_write)));
  EXPECT_TRUE(has_version(*sibling, 1002));
}

INSTANTIATE_TEST_SUITE_P(Exports, FencingTest, testing::Values("image/image0/volume0", "group/group0/volume0"));

using ImageLossTest = RecoverySiteTest;

TEST(ImageRecordTest, OnlyACompleteSalvageImageOutlivesOneOfItsStreams) {
  pb::ImageRecord image;
  for (const StreamId stream_id : {1, 2}) image.add_stream_ids(stream_id);
  const auto is_first = [](StreamId stream_id) { return stream_id == 1; };
  EXPECT_FALSE(try_remove_lost_streams(image, is_first));
  image.mutable_salvage()->set_is_complete(true);
  EXPECT_FALSE(try_remove_lost_streams(image, [](StreamId /*stream_id*/) { return true; }));
  ASSERT_TRUE(try_remove_lost_streams(image, is_first));
  ASSERT_EQ(image.stream_ids_size(), 1);
  EXPECT_EQ(image.stream_ids(0), 2);
}

TEST_F(ImageLossTest, SalvageImageThatKeepsAStreamIsNotReportedAsRevoked) {
  write_blocks(5);
  create_image("image0", get_last_gsn());
  const SavedDisks disks = save_member_disks();
  ASSERT_TRUE(run_task(open_device("c", "image/image0/volume0")->write(0, make_block(1000), false)));
  pb::ImageRecord image = *get_node("a").process->context.mirror.get_value<pb::ImageRecord>(kImagePrefix + "image0");
  image.add_stream_ids(kStreamId + 1);
  image.mutable_salvage()->set_is_complete(true);
  put_value(kImagePrefix + "image0", image);
  world_.scheduler.run_for(2s);
  restart_on_disks(disks);
  // No other site has its data, so only the operator gives up on the return of the disks.
  wait_for_problem("a", "copy declare-lost");
  world_.scheduler.run_for(1min);
  EXPECT_FALSE(has_event("salvage_volumes_lost"));
  for (const char* name : {"a", "b"}) declare_lost(name);
  wait_for_condition("the event", [&] { return has_event("salvage_volumes_lost"); });
  EXPECT_FALSE(has_event("image_revoked"));
}

TEST_F(ImageLossTest, OnlyTheImageWhoseWritesEveryDiskLacksIsRevoked) {
  write_blocks(5);
  for (const char* image_id : {"image0", "image1"}) create_image(image_id, get_last_gsn());
  const auto intact = open_device("c", "image/image0/volume0");
  const auto damaged = open_device("c", "image/image1/volume0");
  ASSERT_TRUE(run_task(intact->write(0, make_block(1000), false)));
  const std::string expected_content = read_volume(*intact);
  const SavedDisks disks = save_member_disks();
  ASSERT_TRUE(run_task(damaged->write(0, make_block(1001), false)));
  world_.scheduler.run_for(2s);
  restart_on_disks(disks);
  EXPECT_TRUE(read_volume(*intact) == expected_content);
  EXPECT_TRUE(has_error_code(run_task(damaged->read({0, kBlockBytes})), ErrorCode::kIoError));
  wait_for_condition("the event", [&] { return has_event("image_revoked"); });
}

}  // namespace
}  // namespace tidemark
