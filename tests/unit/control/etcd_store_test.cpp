#include "control/store/etcd_store.h"

#include <gmock/gmock.h>

#include <csignal>

#include "cluster/process.h"
#include "io/http/http_client.h"
#include "support/system_runtime_fixture.h"

namespace tidemark {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

// Until etcd binds a free port of 127.0.0.1, any socket can take it. So each listener has its own loopback address.
std::string find_private_address(size_t listener_index) {
  const std::string address = find_free_address();
  return fmt::format("127.{}.{}.{}{}", 1 + getpid() / 256 % 254, getpid() % 256, 1 + listener_index,
                     address.substr(address.find(':')));
}

// Runs three real etcd members.
class EtcdStoreTest : public SystemRuntimeFixture {
 protected:
  static constexpr size_t kMemberCount = 3;

  void SetUp() override {
    SystemRuntimeFixture::SetUp();
    std::vector<std::string> peers;
    for (size_t index = 0; index < kMemberCount; ++index) {
      addresses.push_back(find_private_address(2 * index));
      peers.push_back(fmt::format("member{}=http://{}", index, find_private_address(2 * index + 1)));
    }
    for (size_t index = 0; index < kMemberCount; ++index) start_member(index, peers);
    store = create_etcd_store(*runtime, addresses);
    for (const std::string& address : addresses) {
      const auto member_store = create_etcd_store(*runtime, {"https://" + address});
      ASSERT_TRUE(run_until([&] { return run_task(member_store->commit({})).has_value(); }));
    }
  }

  void TearDown() override {
    for (const cluster::Process& member : members) member.send_signal(SIGKILL);
    for (const cluster::Process& member : members) EXPECT_TRUE(member.wait_for_exit(kTimeout));
    SystemRuntimeFixture::TearDown();
  }

  void start_member(size_t index, const std::vector<std::string>& peers) {
    const std::string name = fmt::format("member{}", index);
    const std::string peer_url = peers[index].substr(name.size() + 1);
    const std::string host = addresses[index].substr(0, addresses[index].find(':'));
    const TlsFiles tls = issue_certificate("etcd", name, kDefaultCertificateValidity, "authority", host);
    members.push_back(get_value(cluster::Process::start_detached(
        {"/usr/bin/env", "etcd", "--name=" + name, "--data-dir=" + (directory / name / "data").native(),
         "--listen-client-urls=https://" + addresses[index], "--advertise-client-urls=https://" + addresses[index],
         "--listen-peer-urls=" + peer_url, "--initial-advertise-peer-urls=" + peer_url,
         fmt::format("--initial-cluster={}", fmt::join(peers, ",")), "--client-cert-auth",
         "--trusted-ca-file=" + tls.authority_path, "--cert-file=" + tls.certificate_path,
         "--key-file=" + tls.key_path},
        directory / name / "log", directory / name / "pid")));
  }

  // Retries as callers do, since a transaction may fail during an election.
  int64_t commit_writes(const std::vector<Transaction::Write>& writes) {
    Result<int64_t> revision = make_error(ErrorCode::kUnavailable, "not sent");
    EXPECT_TRUE(run_until([&] { return revision || (revision = run_task(store->commit({.writes = writes}))); }));
    return get_value(revision);
  }

  Result<StoreSnapshot> wait_for_changes(int64_t after_revision) {
    return run_task(run_with_timeout(*runtime, kTimeout, store->wait_for_changes(after_revision)));
  }

  std::vector<std::string> addresses;
  std::vector<cluster::Process> members;
  std::unique_ptr<ControlStore> store;
};

TEST_F(EtcdStoreTest, CommitsOnlyWhenEveryConditionHolds) {
  const std::string binary_value("\0\xff\n", 3);
  const int64_t revision = commit_writes({{"a/1", binary_value}, {"a/\xff", ""}, {"a0", "outside"}});
  EXPECT_THAT(get_value(run_task(store->read_prefix("a/"))).entries,
              ElementsAre(FieldsAre("a/1", binary_value, revision, false), FieldsAre("a/\xff", "", revision, false)));
  EXPECT_EQ(get_value(run_task(store->read_prefix("a/\xff"))).entries.size(), 1U);

  for (const Transaction::Condition& condition :
       std::vector<Transaction::Condition>{{"a/1", 0}, {"a/1", revision + 1}, {"missing", revision}}) {
    EXPECT_TRUE(has_error_code(run_task(store->commit({{condition}, {{"b", "x"}}})), ErrorCode::kConflict));
    EXPECT_TRUE(has_error_code(run_task(store->commit({{condition}, {}})), ErrorCode::kConflict));
  }
  EXPECT_EQ(run_task(store->commit({{{"a/1", revision}, {"b", 0}}, {{"a/1", std::nullopt}}})), revision + 1);
  EXPECT_EQ(get_value(run_task(store->read_prefix(""))).entries.size(), 2U);
  EXPECT_TRUE(
      has_error_code(run_task(store->commit({.writes = {{"b", "1"}, {"b", "2"}}})), ErrorCode::kInvalidArgument));
}

Task<bool> read_own_write(ControlStore& store, std::string key) {
  Result<int64_t> revision = make_error(ErrorCode::kUnavailable, "not sent");
  const Transaction transaction{.writes = {{key, "value"}}};
  while (!revision) revision = co_await store.commit(transaction);
  Result<StoreSnapshot> snapshot = make_error(ErrorCode::kUnavailable, "not sent");
  while (!snapshot) snapshot = co_await store.read_prefix("keys/");
  co_return std::ranges::count(snapshot->entries, key, &StoreEntry::key) == 1;
}

TEST_F(EtcdStoreTest, SharedReadIncludesEachCallersEarlierWrite) {
  constexpr size_t kCallerCount = 64;
  std::vector<Task<bool>> callers;
  callers.reserve(kCallerCount);
  for (size_t index = 0; index < kCallerCount; ++index)
    callers.push_back(read_own_write(*store, fmt::format("keys/{}", index)));
  EXPECT_THAT(run_task(wait_for_all(std::move(callers))), testing::Each(true));
}

// Each transaction gives the first and the last key the same value.
Task<> rewrite_outer_keys(ControlStore& store) {
  for (size_t count = 0;; ++count) {
    const Transaction transaction{.writes = {{"keys/", std::to_string(count)}, {"keys/z", std::to_string(count)}}};
    std::ignore = co_await store.commit(transaction);
  }
}

TEST_F(EtcdStoreTest, ReadsEveryPageAtOneRevision) {
  constexpr size_t kKeyCount = 48 * kMaximumTransactionOperations;
  std::vector<std::string> expected_keys{"keys/"};
  while (expected_keys.size() < kKeyCount) {
    std::vector<Transaction::Write> writes(kMaximumTransactionOperations);
    for (Transaction::Write& write : writes)
      write = {expected_keys.emplace_back(fmt::format("keys/{:05}", expected_keys.size())), "value"};
    commit_writes(writes);
  }
  commit_writes({{"keys/", ""}, {expected_keys.emplace_back("keys/z"), ""}, {"keys0", "outside"}});
  TaskScope writer;
  writer.spawn(rewrite_outer_keys(*store));
  for (int read_count = 0; read_count < 5; ++read_count) {
    const StoreSnapshot snapshot = get_value(run_task(store->read_prefix("keys/")));
    ASSERT_TRUE(std::ranges::equal(snapshot.entries, expected_keys, {}, &StoreEntry::key));
    EXPECT_EQ(snapshot.entries.front().value, snapshot.entries.back().value);
    EXPECT_EQ(snapshot.entries.back().revision, snapshot.revision);
  }
}

TEST_F(EtcdStoreTest, WatchReturnsWholeTransactionsAndReportsCompaction) {
  const int64_t revision = commit_writes({{"a", "1"}});
  EXPECT_FALSE(run_task(run_with_timeout(*runtime, 1200ms, store->wait_for_changes(revision))));
  const std::string large_value(1'000'000, 'v');
  const int64_t next_revision = commit_writes({{"a", std::nullopt}, {"b", large_value}});
  const StoreSnapshot changes = get_value(wait_for_changes(revision));
  EXPECT_EQ(changes.revision, next_revision);
  EXPECT_THAT(changes.entries,
              ElementsAre(FieldsAre("a", "", next_revision, true), FieldsAre("b", large_value, next_revision, false)));

  HttpClient client(*runtime, addresses[0], ServerVerification::kHostName);
  const std::string body = fmt::format(R"({{"revision":"{}","physical":true}})", next_revision);
  ASSERT_EQ(get_value(run_task(client.send_request({"POST", "/v3/kv/compaction", {}, body}))).status, 200);
  EXPECT_THAT(wait_for_changes(revision).error().message, testing::HasSubstr("compact"));
}

TEST_F(EtcdStoreTest, ContinuesWhileAnyOneMemberIsSuspended) {
  int64_t watched_revision = commit_writes({{"key", "initial"}});
  for (const cluster::Process& member : members) {
    member.send_signal(SIGSTOP);
    const int64_t revision = commit_writes({{"key", "value"}});
    ASSERT_TRUE(run_until([&] {
      if (watched_revision >= revision) return true;
      if (const Result<StoreSnapshot> changes = wait_for_changes(watched_revision)) {
        EXPECT_EQ(changes->entries.front().revision, watched_revision + 1);
        watched_revision = changes->revision;
      }
      return false;
    }));
    member.send_signal(SIGCONT);
  }
}

TEST_F(EtcdStoreTest, AnswersNothingWithoutAQuorum) {
  const int64_t revision = commit_writes({{"key", "value"}});
  for (size_t index = 1; index < kMemberCount; ++index) {
    members[index].send_signal(SIGKILL);
    ASSERT_TRUE(members[index].wait_for_exit(kTimeout));
  }
  EXPECT_TRUE(has_error_code(run_task(store->commit({.conditions = {{"key", revision}}})), ErrorCode::kUnavailable));
  EXPECT_TRUE(has_error_code(wait_for_changes(revision), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace tidemark
