#include "cluster/link_shaper.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <future>
#include <random>

#include "base/time.h"

namespace tidemark::cluster {
namespace {

constexpr uint64_t kUnlimitedBytesPerSecond = 1'000'000'000'000;
constexpr Duration kTimeout = 60s;

sockaddr_in get_socket_address(const FileDescriptor& socket) {
  sockaddr_in address{};
  socklen_t length = sizeof(address);
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &length);
  return address;
}

std::string get_local_address(const FileDescriptor& socket) {
  return fmt::format("127.0.0.1:{}", ntohs(get_socket_address(socket).sin_port));
}

// Binds a free port with SO_REUSEADDR. Until it listens, it reserves the port and refuses connections.
FileDescriptor bind_free_port() {
  FileDescriptor result(socket(AF_INET, SOCK_STREAM, 0));
  const int enabled = 1;
  setsockopt(result.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  EXPECT_EQ(bind(result.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  return result;
}

bool wait_for_event(const FileDescriptor& socket, short event, Duration timeout) {
  pollfd request{.fd = socket.get(), .events = event};
  return poll(&request, 1, static_cast<int>(timeout / 1ms)) > 0;
}

void send_text(const FileDescriptor& socket, std::string_view text) {
  EXPECT_EQ(send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL), std::ssize(text));
}

// Returns fewer than `length` bytes only at the end of the stream.
std::string receive_text(const FileDescriptor& socket, size_t length) {
  std::string text(length, '\0');
  text.resize(std::max<ssize_t>(0, recv(socket.get(), text.data(), length, MSG_WAITALL)));
  return text;
}

std::string generate_text(size_t length) {
  std::string text(length, '\0');
  std::ranges::generate(text, std::minstd_rand(length));
  return text;
}

class LinkShaperTest : public testing::Test {
 protected:
  void start_link(Duration round_trip, uint64_t bytes_per_second) {
    listen(target.get(), SOMAXCONN);
    settings = {true, round_trip, bytes_per_second};
    shaper = LinkShaper::start_shaper({{get_local_address(entry), get_local_address(target)}}, settings).value();
  }

  void set_link_state(bool is_up) {
    settings.is_up = is_up;
    shaper->apply_settings(settings);
  }

  FileDescriptor connect_client() {
    FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in address = get_socket_address(entry);
    EXPECT_EQ(connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
    return client;
  }

  FileDescriptor accept_server() {
    EXPECT_TRUE(wait_for_event(target, POLLIN, kTimeout));
    return FileDescriptor(accept(target.get(), nullptr, nullptr));
  }

  // Sends `text` and then the end of the stream over a new connection, and returns what arrived.
  std::future<std::string> start_transfer(const std::string& text) {
    FileDescriptor client = connect_client();
    return std::async(std::launch::async, [&text, client = std::move(client), server = accept_server()] {
      const std::jthread sender([&] {
        send_text(client, text);
        shutdown(client.get(), SHUT_WR);
      });
      return receive_text(server, text.size() + 1);
    });
  }

  FileDescriptor entry = bind_free_port();
  FileDescriptor target = bind_free_port();
  LinkSettings settings;
  std::unique_ptr<LinkShaper> shaper;
};

TEST_F(LinkShaperTest, StreamsArriveIntact) {
  start_link(10ms, kUnlimitedBytesPerSecond);
  for (const size_t length : {size_t{1}, BlockPool::kBlockBytes, size_t{30'000'001}}) {
    const std::string text = generate_text(length);
    EXPECT_TRUE(start_transfer(text).get() == text) << "length=" << length;
  }
}

TEST_F(LinkShaperTest, ExchangeTakesAtLeastTheRoundTrip) {
  start_link(200ms, kUnlimitedBytesPerSecond);
  const FileDescriptor client = connect_client();
  const FileDescriptor server = accept_server();
  const auto start = LinkClock::now();
  send_text(client, "request");
  EXPECT_EQ(receive_text(server, 7), "request");
  send_text(server, "reply");
  EXPECT_EQ(receive_text(client, 5), "reply");
  EXPECT_GE(LinkClock::now() - start, 200ms);
  EXPECT_EQ(shaper->get_traffic().to_recovery_bytes, 7);
  EXPECT_EQ(shaper->get_traffic().to_source_bytes, 5);
}

TEST_F(LinkShaperTest, BandwidthCapsTheSumOfAllConnections) {
  start_link(0ms, 4'000'000);
  const std::string text = generate_text(250'000);
  const auto start = LinkClock::now();
  std::vector<std::future<std::string>> transfers(8);
  for (auto& transfer : transfers) transfer = start_transfer(text);
  for (auto& transfer : transfers) EXPECT_TRUE(transfer.get() == text);
  EXPECT_GE(LinkClock::now() - start, 500ms);
}

TEST_F(LinkShaperTest, SmallMessageOvertakesABacklog) {
  start_link(0ms, 10'000);
  const std::string backlog = generate_text(4'000'000);
  auto backlog_transfer = start_transfer(backlog);
  const std::string message = "control";
  EXPECT_EQ(start_transfer(message).get(), message);
  EXPECT_LT(shaper->get_traffic().to_recovery_bytes, 200'000);
  settings.bytes_per_second = kUnlimitedBytesPerSecond;
  shaper->apply_settings(settings);
  EXPECT_TRUE(backlog_transfer.get() == backlog);
}

TEST_F(LinkShaperTest, DownLinkIsSilentAndLosesNothing) {
  start_link(0ms, kUnlimitedBytesPerSecond);
  const FileDescriptor client = connect_client();
  const FileDescriptor server = accept_server();
  set_link_state(false);
  send_text(client, "held");
  const FileDescriptor late_client = connect_client();
  send_text(late_client, "late");
  EXPECT_FALSE(wait_for_event(server, POLLIN, 200ms));
  EXPECT_FALSE(wait_for_event(target, POLLIN, 0ms));
  set_link_state(true);
  EXPECT_EQ(receive_text(server, 4), "held");
  EXPECT_EQ(receive_text(accept_server(), 4), "late");
}

TEST_F(LinkShaperTest, StalledReceiverStallsTheSender) {
  start_link(0ms, 100'000'000);
  const FileDescriptor client = connect_client();
  const FileDescriptor server = accept_server();
  const std::string text = generate_text(1 << 16);
  while (wait_for_event(client, POLLOUT, 500ms)) {
    send(client.get(), text.data(), text.size(), MSG_DONTWAIT);
    ASSERT_LT(shaper->get_traffic().to_recovery_bytes, 64 << 20);
  }
}

TEST_F(LinkShaperTest, RefusedConnectionEndsTheStream) {
  start_link(0ms, kUnlimitedBytesPerSecond);
  shutdown(target.get(), SHUT_RD);  // Stops listening.
  EXPECT_EQ(receive_text(connect_client(), 1), "");
}

}  // namespace
}  // namespace tidemark::cluster
