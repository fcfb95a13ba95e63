#include "splitter/write_path/volume_clients.h"

#include <gtest/gtest.h>

namespace tidemark::splitter {
namespace {

TEST(VolumeClientsTest, TcpClientFromBeforeARestoreIsStaleUntilItPresentsTheGeneration) {
  const std::string client = "address 127.0.0.1";
  const std::string other_client = "address 192.0.2.8";
  pb::VolumeState state;
  VolumeClients clients(state);
  const auto connect_and_write = [&clients](const std::string& identity, bool has_generation) {
    const bool is_served = !clients.is_stale(clients.add_connection(identity, {.has_generation = has_generation}));
    clients.remove_connection(identity, true, true);
    return is_served;
  };
  clients.remove_connection(clients.add_connection(client, {}), false, true);
  clients.begin_restore_generation(1);
  EXPECT_FALSE(connect_and_write(client, false));
  EXPECT_TRUE(connect_and_write(other_client, false));
  EXPECT_FALSE(connect_and_write(client, false));
  EXPECT_TRUE(connect_and_write(client, true));
  EXPECT_TRUE(connect_and_write(client, false));
}

TEST(VolumeClientsTest, NewAttachmentDoesNotConfirmOtherClientsOfItsAddress) {
  const std::string client = "address 127.0.0.1";
  pb::VolumeState state;
  VolumeClients clients(state);
  clients.remove_connection(clients.add_connection(client, {}), false, true);
  clients.begin_restore_generation(1);
  clients.add_connection(client, {.id = 7, .sequence = 1, .has_generation = true});
  EXPECT_TRUE(clients.is_stale(client));
}

TEST(VolumeClientsTest, ClientBeyondTheEntryLimitIsStaleAfterEntriesAreFreed) {
  constexpr int kClientCount = 12;
  const auto format_identity = [](int index) { return fmt::format("address 192.0.2.{}", index); };
  pb::VolumeState state;
  VolumeClients clients(state);
  for (int index = 1; index < kClientCount; ++index) clients.add_connection(format_identity(index), {});
  clients.remove_connection(clients.add_connection(format_identity(kClientCount), {}), false, false);
  for (int index = 1; index <= 4; ++index) clients.remove_connection(format_identity(index), true, false);
  clients.begin_restore_generation(1);
  EXPECT_TRUE(clients.is_stale(clients.add_connection(format_identity(kClientCount), {})));
}

}  // namespace
}  // namespace tidemark::splitter
