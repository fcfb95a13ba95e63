#include "splitter/write_path/volume_clients.h"

#include <gtest/gtest.h>

namespace tidemark::splitter {
namespace {

constexpr const char* kClient = "address 127.0.0.1";
constexpr VolumeClients::ConnectionSummary kDetached{.is_ended_by_client = true};

// Returns whether a connection without the generation could have written.
bool run_connection(VolumeClients& clients, const std::string& identity, VolumeClients::ConnectionSummary summary) {
  const bool is_writable = !clients.is_stale(clients.add_connection(identity));
  clients.remove_connection(identity, summary);
  return is_writable;
}

TEST(VolumeClientsTest, TcpClientFromBeforeARestoreIsStaleUntilTheOperatorConfirms) {
  pb::VolumeState state;
  VolumeClients clients(state);
  run_connection(clients, kClient, {});
  clients.begin_restore_generation(1);
  EXPECT_FALSE(run_connection(clients, kClient, kDetached));
  EXPECT_TRUE(run_connection(clients, "address 192.0.2.8", kDetached));
  run_connection(clients, kClient, {.is_ended_by_client = true, .has_generation = true});
  run_connection(clients, kClient, {.is_ended_by_client = true, .has_only_flushed = true});
  EXPECT_FALSE(run_connection(clients, kClient, kDetached));
  run_connection(clients, kClient, {.is_ended_by_client = true, .has_only_flushed = true, .has_generation = true});
  EXPECT_TRUE(run_connection(clients, kClient, kDetached));
}

TEST(VolumeClientsTest, InterruptedTcpClientPreventsARollbackUntilTheOperatorConfirms) {
  pb::VolumeState state;
  VolumeClients clients(state);
  run_connection(clients, kClient, kDetached);
  EXPECT_EQ(clients.find_rollback_refusal(), "");
  run_connection(clients, kClient, {});
  run_connection(clients, kClient, kDetached);
  EXPECT_NE(clients.find_rollback_refusal(), "");
  run_connection(clients, kClient, {.is_ended_by_client = true, .has_only_flushed = true});
  EXPECT_EQ(clients.find_rollback_refusal(), "");
}

TEST(VolumeClientsTest, ClientBeyondTheEntryLimitIsStaleAfterEntriesAreFreed) {
  constexpr int kClientCount = 12;
  const auto format_identity = [](int index) { return fmt::format("address 192.0.2.{}", index); };
  pb::VolumeState state;
  VolumeClients clients(state);
  for (int index = 1; index < kClientCount; ++index) clients.add_connection(format_identity(index));
  clients.remove_connection(clients.add_connection(format_identity(kClientCount)), {});
  for (int index = 1; index <= 4; ++index) clients.remove_connection(format_identity(index), kDetached);
  clients.begin_restore_generation(1);
  EXPECT_TRUE(clients.is_stale(clients.add_connection(format_identity(kClientCount))));
}

}  // namespace
}  // namespace tidemark::splitter
