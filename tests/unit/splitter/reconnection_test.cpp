#include "nbd/client_connection.h"
#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

class LocalConnection final : public ClientConnection {
 public:
  bool is_closed() const override { return false; }
  void close() override {}
  bool is_remote() const override { return false; }
  ConnectionEnd get_end() const override { return ConnectionEnd::kLost; }
  std::string get_client_identity() const override { return "process tidemark pid=1 start=1 boot=earlier"; }
};

class ReconnectionTest : public SplitterTest {
 protected:
  // Returns the number of bytes that the splitter writes to its disk during the handshake.
  uint64_t attach_device(uint64_t sequence) {
    const uint64_t initial_bytes = disk.get_written_bytes_total();
    world.scheduler.run_until_complete(
        device->attach_client(connection_, {.id = 7, .sequence = sequence, .has_generation = true}));
    return disk.get_written_bytes_total() - initial_bytes;
  }

 private:
  LocalConnection connection_;
};

TEST_F(ReconnectionTest, RecordedDeviceReconnectsWithoutAStoreOfTheStateFile) {
  ASSERT_GT(attach_device(1), 0);
  write_block(0, 1);
  kill_splitter();
  start_splitter();
  wait_for_replication();
  const uint64_t stored_bytes = attach_device(2);
  write_block(0, 2);
  EXPECT_EQ(stored_bytes, 0);
}

TEST_F(ReconnectionTest, NewDeviceIsStoredBeforeItsHandshakeEnds) {
  kill_splitter();
  start_splitter();
  wait_for_replication();
  EXPECT_GT(attach_device(1), 0);
}

}  // namespace
}  // namespace tidemark::splitter
