#include "nbd/nbd_server.h"

#include <gmock/gmock.h>
#include <libnbd.h>

#include "base/object_bytes.h"
#include "nbd/nbd_commands.h"
#include "nbd/nbd_uri.h"
#include "support/memory_export_catalog.h"
#include "support/system_runtime_fixture.h"

namespace tidemark {
namespace {

using testing::ElementsAre;
using Client = std::unique_ptr<nbd_handle, decltype(&nbd_close)>;

constexpr uint64_t kExportBytes = 40 * kMebibyte;

// Sends invalid requests too.
Client create_client() {
  Client client(nbd_create(), nbd_close);
  nbd_set_strict_mode(client.get(), 0);
  return client;
}

std::vector<uint32_t> read_block_status(const Client& client, Extent extent, uint32_t flags) {
  std::vector<uint32_t> entries;
  const auto collect_entries = [](void* output, const char*, uint64_t, uint32_t* values, size_t count, int*) {
    static_cast<std::vector<uint32_t>*>(output)->assign(values, values + count);
    return 0;
  };
  EXPECT_EQ(nbd_block_status(client.get(), extent.length, extent.offset, {collect_entries, &entries}, flags), 0);
  return entries;
}

// libnbd blocks, so the tests call it through run_on_worker.
class NbdServerTest : public SystemRuntimeFixture {
 protected:
  void start_server(const std::string& address, NbdServerLimits limits = {}) {
    server = get_value(NbdServer::start(*runtime, address, catalog, limits));
    uri = format_nbd_uri(address, "disk");
  }
  void start_server(NbdServerLimits limits = {}) { start_server(get_unix_address(), limits); }
  std::string get_unix_address() const { return "unix:" + (directory / "a socket").native(); }

  Client connect_client(Client client = create_client()) {
    run_on_worker([&] { ASSERT_EQ(nbd_connect_uri(client.get(), uri.c_str()), 0) << nbd_get_error(); });
    return client;
  }

  void expect_round_trip(const Client& client, Extent extent) {
    std::vector<uint8_t> expected(extent.length);
    for (size_t index = 0; index < expected.size(); ++index) expected[index] = (index + extent.length) % 251;
    std::vector<uint8_t> actual(extent.length);
    run_on_worker([&] {
      ASSERT_EQ(nbd_pwrite(client.get(), expected.data(), extent.length, extent.offset, 0), 0) << nbd_get_error();
      ASSERT_EQ(nbd_pread(client.get(), actual.data(), extent.length, extent.offset, 0), 0) << nbd_get_error();
    });
    EXPECT_TRUE(actual == expected);
  }

  // Returns a null client if the server refuses it.
  Client connect_with_tls(const TlsFiles& files, const std::string& address) {
    const std::filesystem::path certificate_directory = std::filesystem::path(files.key_path).parent_path();
    std::filesystem::copy(files.authority_path, certificate_directory / "ca-cert.pem");
    std::filesystem::copy(files.certificate_path, certificate_directory / "client-cert.pem");
    std::filesystem::copy(files.key_path, certificate_directory / "client-key.pem");
    Client client = create_client();
    nbd_set_tls_certificates(client.get(), certificate_directory.c_str());
    run_on_worker([&] {
      if (nbd_connect_uri(client.get(), fmt::format("nbds://{}/disk", address).c_str()) != 0) client.reset();
    });
    return client;
  }

  MemoryExportCatalog catalog{kExportBytes};
  std::unique_ptr<NbdServer> server;
  std::string uri;
};

TEST_F(NbdServerTest, TransfersUnalignedAndMaximumPayloadsWithEveryHandshake) {
  start_server(find_free_address());
  for (const uint32_t handshake_flags : {0U, LIBNBD_HANDSHAKE_FLAG_NO_ZEROES, LIBNBD_HANDSHAKE_FLAG_MASK}) {
    Client unconnected = create_client();
    nbd_set_handshake_flags(unconnected.get(), handshake_flags);
    const Client client = connect_client(std::move(unconnected));
    EXPECT_EQ(nbd_get_size(client.get()), kExportBytes);
    EXPECT_EQ(nbd_can_multi_conn(client.get()), 0) << "TCP needs an attachment for that";
    for (const Extent extent : {Extent{1, 1}, Extent{kExportBytes - 777, 777}, Extent{3, kMaximumPayloadBytes}}) {
      expect_round_trip(client, extent);
    }
  }
}

TEST_F(NbdServerTest, RefusesInvalidRequestsAndKeepsTheConnection) {
  start_server();
  for (const bool has_structured_replies : {false, true}) {
    Client unconnected = create_client();
    nbd_set_request_structured_replies(unconnected.get(), has_structured_replies);
    const Client client = connect_client(std::move(unconnected));
    run_on_worker([handle = client.get()] {
      std::vector<uint8_t> data(kMaximumPayloadBytes + 1);
      const auto get_error = [](int result) { return result == 0 ? 0 : nbd_get_errno(); };
      EXPECT_EQ(get_error(nbd_pread(handle, data.data(), 512, kExportBytes - 1, 0)), EINVAL);
      EXPECT_EQ(get_error(nbd_pread(handle, data.data(), data.size(), 0, 0)), EINVAL);
      EXPECT_EQ(get_error(nbd_pwrite(handle, data.data(), 512, UINT64_MAX - 1, 0)), ENOSPC);
      EXPECT_EQ(get_error(nbd_pwrite(handle, data.data(), data.size(), 0, 0)), EINVAL);
      EXPECT_EQ(get_error(nbd_pwrite(handle, data.data(), 512, 0, 1 << 9)), EINVAL);
      EXPECT_EQ(get_error(nbd_trim(handle, 0, 0, 0)), EINVAL);
      EXPECT_EQ(get_error(nbd_cache(handle, 512, 0, 0)), EINVAL);
    });
    expect_round_trip(client, {0, 512});
  }
}

TEST_F(NbdServerTest, ServesZeroesTrimFlushAndBlockStatus) {
  start_server();
  Client unconnected = create_client();
  nbd_add_meta_context(unconnected.get(), LIBNBD_CONTEXT_BASE_ALLOCATION);
  const Client client = connect_client(std::move(unconnected));
  expect_round_trip(client, {0, 16384});
  run_on_worker([&] {
    ASSERT_EQ(nbd_trim(client.get(), 4096, 0, 0), 0);
    ASSERT_EQ(nbd_zero(client.get(), 4096, 12288, LIBNBD_CMD_FLAG_FUA | LIBNBD_CMD_FLAG_NO_HOLE), 0);
    ASSERT_EQ(nbd_flush(client.get(), 0), 0);
    EXPECT_THAT(read_block_status(client, {96, 20'000}, 0), ElementsAre(4000, 3, 8192, 0, 7808, 3));
    EXPECT_THAT(read_block_status(client, {5000, 20'000}, LIBNBD_CMD_FLAG_REQ_ONE), ElementsAre(7288, 0));
  });
  EXPECT_EQ(catalog.flush_count, 2);
}

TEST_F(NbdServerTest, ListsExportsAndSurvivesAnUnknownName) {
  start_server();
  Client unconnected = create_client();
  nbd_set_opt_mode(unconnected.get(), true);
  const Client client = connect_client(std::move(unconnected));
  run_on_worker([handle = client.get()] {
    const auto check_name = [](void*, const char* name, const char*) {
      return std::string_view(name) == "disk" ? 0 : -1;
    };
    EXPECT_EQ(nbd_opt_list(handle, {check_name}), 1);
    nbd_set_export_name(handle, "missing");
    EXPECT_EQ(nbd_opt_go(handle), -1);
    nbd_set_export_name(handle, "disk");
    EXPECT_EQ(nbd_opt_info(handle), 0);
    EXPECT_EQ(nbd_get_block_size(handle, LIBNBD_SIZE_MAXIMUM), kMaximumPayloadBytes);
  });
  EXPECT_TRUE(run_until([&] { return catalog.open_count == 0; }));
}

TEST_F(NbdServerTest, NonLoopbackAddressRequiresAnAdministrativeCertificate) {
  const std::string address = find_free_address();
  start_server("0.0.0.0" + address.substr(address.find(':')));
  EXPECT_TRUE(uri.starts_with("nbds://"));
  for (const uint32_t handshake_flags : {0U, LIBNBD_HANDSHAKE_FLAG_MASK}) {
    const Client client = create_client();
    nbd_set_handshake_flags(client.get(), handshake_flags);
    run_on_worker([&] { EXPECT_EQ(nbd_connect_uri(client.get(), format_nbd_uri(address, "disk").c_str()), -1); });
  }
  EXPECT_FALSE(connect_with_tls(issue_certificate("viewer", "viewer"), address));
  EXPECT_FALSE(connect_with_tls(issue_certificate("splitter", "host"), address));
  EXPECT_FALSE(connect_with_tls(issue_certificate("admin", "foreign", 1h, "other-authority"), address));
  const Client client = connect_with_tls(issue_certificate("admin", "admin"), address);
  ASSERT_TRUE(client);
  expect_round_trip(client, {5, 3 * kMebibyte});
  run_on_worker([&] { EXPECT_EQ(nbd_shutdown(client.get(), 0), 0) << nbd_get_error(); });
}

TEST_F(NbdServerTest, RefusesTlsWithoutFixedNewstyleNegotiation) {
  const std::string address = find_free_address();
  start_server(address);
  const std::unique_ptr<Socket> socket = connect_socket(address);
  nbd::Greeting greeting;
  ASSERT_TRUE(run_task(read_exactly(*socket, get_mutable_object_bytes(greeting))));
  std::string request;
  nbd::append_fields(request, nbd::Uint32(0), nbd::OptionHeader{nbd::kOptionMagic, nbd::kOptionStartTls, 0});
  ASSERT_TRUE(run_task(write_bytes(*socket, to_bytes(request))));
  nbd::OptionReplyHeader reply{};
  ASSERT_TRUE(run_task(read_exactly(*socket, get_mutable_object_bytes(reply))));
  EXPECT_EQ(reply.type, nbd::kReplyErrorPolicy);
}

TEST(NbdReplyTest, TruncatesAnErrorMessageAtACodePointBoundary) {
  const std::string prefix(511, 'x');
  const nbd::Reply reply =
      nbd::create_error_reply({}, {ErrorCode::kIoError, prefix + "\u20ac"}, {.has_structured_replies = true});
  EXPECT_EQ(to_text(reply.payload.get_span()), prefix);
}

TEST_F(NbdServerTest, DrainAnswersStartedRequestsAndBoundsTheirNumber) {
  start_server({.connection_bytes = kMebibyte});
  const Client client = connect_client();
  std::optional<Semaphore::Reservation> lock = catalog.write_lock.try_acquire();
  std::vector<int64_t> cookies(1000);
  for (int64_t& cookie : cookies) cookie = nbd_aio_pwrite(client.get(), "x", 1, 0, {}, 0);
  ASSERT_TRUE(run_until([&] { return nbd_poll(client.get(), 0) >= 0 && catalog.started_write_count >= 300; }));
  run_task(sleep_for(*runtime, 50ms));
  const int started_write_count = catalog.started_write_count;
  EXPECT_LE(started_write_count, 320);

  TaskScope scope;
  scope.spawn(server->drain());
  run_task(sleep_for(*runtime, 50ms));
  EXPECT_EQ(catalog.open_count, 1);
  lock.reset();
  ASSERT_TRUE(run_until([&] { return scope.is_empty(); }));
  EXPECT_EQ(catalog.open_count, 0);
  while (nbd_poll(client.get(), -1) >= 0) continue;
  const auto is_successful = [&](int64_t cookie) { return nbd_aio_command_completed(client.get(), cookie) == 1; };
  EXPECT_EQ(std::ranges::count_if(cookies, is_successful), started_write_count);
}

TEST_F(NbdServerTest, StalledClientIsDisconnectedOnlyWhenAnotherNeedsItsMemory) {
  start_server({.total_bytes = 16 * kMebibyte, .transfer_timeout = 200ms});
  std::vector<uint8_t> data(16 * kMebibyte);
  const Client stalled_client = connect_client();
  const Client client = connect_client();
  ASSERT_GT(nbd_aio_pread(stalled_client.get(), data.data(), data.size(), 0, {}, 0), 0);
  run_task(sleep_for(*runtime, 500ms));
  expect_round_trip(client, {0, 8192});
  EXPECT_EQ(catalog.open_count, 2);
  expect_round_trip(client, {0, kMebibyte});
  EXPECT_TRUE(run_until([&] { return catalog.open_count == 1; }));
}

TEST_F(NbdServerTest, UnixSocketIsPrivateAndReplacesOnlyAStaleOne) {
  const std::filesystem::path path = directory / "a socket";
  start_server();
  EXPECT_EQ(status(path).permissions() & std::filesystem::perms::others_all, std::filesystem::perms::none);
  EXPECT_FALSE(NbdServer::start(*runtime, get_unix_address(), catalog));
  create_hard_link(path, directory / "stale");
  server.reset();
  rename(directory / "stale", path);
  start_server();
  expect_round_trip(connect_client(), {0, 512});
}

}  // namespace
}  // namespace tidemark
