#include "splitter/write_path/volume_clients.h"

#include <gtest/gtest.h>

namespace tidemark::splitter {
namespace {

constexpr const char* kClient = "address 127.0.0.1";
constexpr Attachment kForget{.forgets_clients = true};

class VolumeClientsTest : public testing::Test {
 protected:
  // Returns whether a connection without the generation could have written.
  bool run_connection(const std::string& identity, ConnectionEnd end, Attachment attachment = {}) {
    const VolumeClients::ClientKey key = clients_.add_connection(identity, attachment);
    const bool is_writable = !clients_.is_stale(identity);
    clients_.remove_connection(key, end, /*has_transferred_data=*/!attachment.forgets_clients);
    return is_writable;
  }

  bool is_rollback_refused() const { return !clients_.find_rollback_refusal().empty(); }

  pb::VolumeState state_;
  VolumeClients clients_{state_};
};

TEST_F(VolumeClientsTest, TcpClientFromBeforeARestoreIsStaleAtAnyAddressUntilTheOperatorConfirms) {
  run_connection(kClient, ConnectionEnd::kLost);
  clients_.begin_restore_generation(1);
  EXPECT_FALSE(run_connection(kClient, ConnectionEnd::kDetached));
  EXPECT_FALSE(run_connection("address 192.0.2.8", ConnectionEnd::kDetached));
  run_connection(kClient, ConnectionEnd::kDetached, {.has_generation = true});
  EXPECT_FALSE(run_connection(kClient, ConnectionEnd::kDetached));
  run_connection(kClient, ConnectionEnd::kLost, kForget);
  EXPECT_TRUE(run_connection(kClient, ConnectionEnd::kDetached));
}

TEST_F(VolumeClientsTest, InterruptedTcpClientPreventsARollbackUntilTheOperatorConfirms) {
  run_connection(kClient, ConnectionEnd::kDetached);
  EXPECT_FALSE(is_rollback_refused());
  run_connection(kClient, ConnectionEnd::kLost);
  run_connection(kClient, ConnectionEnd::kDetached);
  EXPECT_TRUE(is_rollback_refused());
  run_connection(kClient, ConnectionEnd::kLost, kForget);
  EXPECT_FALSE(is_rollback_refused());
}

TEST_F(VolumeClientsTest, DetachingConnectionEndsOnlyItsOwnAttachment) {
  run_connection(kClient, ConnectionEnd::kLost, {.id = 7, .sequence = 1, .has_generation = true});
  run_connection(kClient, ConnectionEnd::kDetached, {.id = 8, .sequence = 1, .has_generation = true});
  EXPECT_TRUE(is_rollback_refused());
  run_connection(kClient, ConnectionEnd::kDetached, {.id = 7, .sequence = 2, .has_generation = true});
  EXPECT_FALSE(is_rollback_refused());
}

TEST_F(VolumeClientsTest, ClientBeyondTheEntryLimitIsStaleAfterEntriesAreFreed) {
  constexpr int kClientCount = 12;
  const auto format_identity = [](int index) { return fmt::format("address 192.0.2.{}", index); };
  std::vector<VolumeClients::ClientKey> keys;
  for (int index = 1; index < kClientCount; ++index)
    keys.push_back(clients_.add_connection(format_identity(index), {}));
  run_connection(format_identity(kClientCount), ConnectionEnd::kLost);
  for (const auto& key : keys) clients_.remove_connection(key, ConnectionEnd::kDetached, true);
  clients_.begin_restore_generation(1);
  EXPECT_FALSE(run_connection(format_identity(kClientCount), ConnectionEnd::kDetached));
}

TEST_F(VolumeClientsTest, ExitedProcessesShareAnEntryThatOnlyARestoreMakesStale) {
  const auto format_identity = [](int index) { return fmt::format("process qemu pid={} start=1 boot=earlier", index); };
  for (int index = 1; index < 100; ++index) EXPECT_TRUE(run_connection(format_identity(index), ConnectionEnd::kClosed));
  EXPECT_EQ(state_.clients().entries_size(), 2);
  clients_.note_lost_writes(1);
  EXPECT_TRUE(run_connection(format_identity(100), ConnectionEnd::kDetached));
  EXPECT_TRUE(is_rollback_refused());
  clients_.begin_restore_generation(2);
  EXPECT_FALSE(run_connection(format_identity(101), ConnectionEnd::kDetached));
  clients_.forget_lost_clients();
  EXPECT_TRUE(run_connection(format_identity(102), ConnectionEnd::kDetached));
}

TEST_F(VolumeClientsTest, ExitedProcessThatAnEarlierVersionStoredNeedsNoConfirmation) {
  pb::VolumeState::Client& client = *state_.mutable_clients()->add_entries();
  client.set_identity("process qemu pid=1 start=1 boot=earlier");
  client.set_is_stale(true);
  EXPECT_TRUE(run_connection("process qemu pid=2 start=1 boot=earlier", ConnectionEnd::kDetached));
  EXPECT_EQ(state_.clients().entries_size(), 0);
}

TEST_F(VolumeClientsTest, PowerLossInvalidatesOnlyRemoteClientsWithUnsyncedWrites) {
  run_connection("address unix", ConnectionEnd::kLost);
  clients_.resume({.may_have_lost_writes = true, .random_id = 1});
  EXPECT_EQ(clients_.get_restore_generation(), 0);
  run_connection(kClient, ConnectionEnd::kLost);
  clients_.resume({.random_id = 2});
  clients_.note_remote_sync(clients_.begin_remote_sync().value_or(0));
  clients_.resume({.may_have_lost_writes = true, .random_id = 3});
  EXPECT_EQ(clients_.get_restore_generation(), 0);
  run_connection(kClient, ConnectionEnd::kLost);
  clients_.resume({.may_have_lost_writes = true, .random_id = 4});
  EXPECT_EQ(clients_.get_restore_generation(), 4);
  EXPECT_TRUE(clients_.is_stale(kClient));
}

}  // namespace
}  // namespace tidemark::splitter
