#include "attach/proxy.h"

#include <sys/socket.h>

#include "unit/attach/attach_fixture.h"

namespace tidemark::attach {
namespace {

Task<> answer_one_request(std::unique_ptr<Socket> server, uint32_t error_number, std::string payload) {
  nbd::Request request{};
  get_value(co_await read_exactly(*server, get_mutable_object_bytes(request)));
  std::string reply;
  nbd::append_fields(reply, nbd::SimpleReply{.error = error_number, .cookie = request.cookie});
  reply += payload;
  get_value(co_await write_bytes(*server, to_bytes(reply)));
}

class ProxyTest : public AttachFixture {
 protected:
  using SocketPair = std::pair<std::unique_ptr<Socket>, std::unique_ptr<Socket>>;

  SocketPair create_socket_pair() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    return {std::make_unique<Socket>(runtime->get_event_loop(), FileDescriptor(descriptors[0]), "pair"),
            std::make_unique<Socket>(runtime->get_event_loop(), FileDescriptor(descriptors[1]), "pair")};
  }

  Task<Result<std::unique_ptr<ByteStream>>> connect_to_export(std::string server_name) {
    CO_ASSIGN_OR_RETURN(auto socket, co_await connect_to_server(*runtime, get_address(server_name)));
    CO_RETURN_IF_ERROR(co_await select_export(*socket, {.name = "disk"}));
    co_return socket;
  }

  // The proxy reconnects to the server named "next".
  void start_proxy(std::unique_ptr<ByteStream> first_server, ProxyTimeouts timeouts = {kTimeout, kTimeout}) {
    auto [kernel_end, proxy_end] = create_socket_pair();
    kernel = std::move(kernel_end);
    tasks.spawn(detail::store_result(run_proxy(
                                         *runtime, std::move(proxy_end), std::move(first_server),
                                         [this] { return connect_to_export("next"); }, timeouts),
                                     outcome));
  }

  std::unique_ptr<Socket> kernel;
  std::optional<Status> outcome;
  TaskScope tasks;
};

TEST_F(ProxyTest, ReplaysOnlyUnansweredWritesOnTheNextServer) {
  MemoryExportCatalog first_catalog(kMebibyte);
  auto first_server = start_server("first", first_catalog);
  const auto next_server = start_server("next", catalog);
  start_proxy(get_value(run_task(connect_to_export("first"))));
  expect_working_connection(*kernel);
  const auto lock = first_catalog.write_lock.try_acquire();
  send_request(*kernel, nbd::kCommandWrite, 4096, "one");
  send_request(*kernel, nbd::kCommandWrite, 8192, "two");
  ASSERT_TRUE(run_until([&] { return first_catalog.started_write_count == 3; }));
  first_server.reset();
  EXPECT_EQ((std::set{receive_reply(*kernel), receive_reply(*kernel)}), (std::set<uint64_t>{4096, 8192}));
  expect_content(*kernel, 4096, "one");
  expect_content(*kernel, 8192, "two");
  EXPECT_EQ(catalog.started_write_count, 2);
}

TEST_F(ProxyTest, DiscardsATruncatedReadReply) {
  const auto next_server = start_server("next", catalog);
  auto [server_end, proxy_end] = create_socket_pair();
  start_proxy(std::move(proxy_end));
  tasks.spawn(answer_one_request(std::move(server_end), 0, "part"));
  expect_content(*kernel, 0, std::string(100, '\0'));
}

TEST_F(ProxyTest, RetriesAnIoErrorOnTheNextServer) {
  const auto next_server = start_server("next", catalog);
  auto [server_end, proxy_end] = create_socket_pair();
  start_proxy(std::move(proxy_end));
  tasks.spawn(answer_one_request(std::move(server_end), nbd::kErrorIo, ""));
  expect_content(*kernel, 0, std::string(100, '\0'));
}

TEST_F(ProxyTest, LeavesAServerThatAnswersNothing) {
  const auto next_server = start_server("next", catalog);
  auto [suspended_server, proxy_end] = create_socket_pair();
  start_proxy(std::move(proxy_end), {.heartbeat_timeout = 100ms, .request_timeout = 2 * kTimeout});
  expect_working_connection(*kernel);
}

TEST_F(ProxyTest, LeavesAServerThatAnswersOnlyHeartbeatsAfterTheRequestTimeout) {
  MemoryExportCatalog stalled_catalog(kMebibyte);
  const auto lock = stalled_catalog.write_lock.try_acquire();
  const auto stalled_server = start_server("first", stalled_catalog);
  const auto next_server = start_server("next", catalog);
  start_proxy(get_value(run_task(connect_to_export("first"))), {.heartbeat_timeout = 200ms, .request_timeout = 1s});
  expect_working_connection(*kernel);
  EXPECT_GT(stalled_catalog.flush_count, 4);
}

TEST_F(ProxyTest, ClosesTheClientConnectionAfterAPermanentError) {
  start_proxy(create_socket_pair().first);
  EXPECT_EQ(read_until_closed(*kernel), "");
  EXPECT_FALSE(outcome.value_or(Status()));
}

TEST_F(ProxyTest, EndsWhenTheClientDisconnects) {
  const auto server = start_server("first", catalog);
  start_proxy(get_value(run_task(connect_to_export("first"))));
  send_request(*kernel, nbd::kCommandDisconnect, 0, "");
  EXPECT_TRUE(run_until([&] { return outcome && *outcome && catalog.open_count == 0; }));
}

}  // namespace
}  // namespace tidemark::attach
