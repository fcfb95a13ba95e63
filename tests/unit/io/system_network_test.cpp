#include <fcntl.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/resource.h>

#include <thread>

#include "base/units.h"
#include "io/execution/io_thread_pool.h"
#include "io/network/channel_framing.h"
#include "io/network/cluster_version.h"
#include "io/tls/tls_channel.h"
#include "support/system_runtime_fixture.h"

namespace tidemark {
namespace {

using testing::HasSubstr;

Buffer create_message(size_t size) {
  Buffer message = Buffer::allocate(size);
  for (size_t index = 0; index < size; ++index) message.data()[index] = (index + size) % 251;
  return message;
}

// The server echoes every message.
class SystemNetworkTest : public SystemRuntimeFixture {
 protected:
  void SetUp() override {
    SystemRuntimeFixture::SetUp();
    listener = get_value(runtime->get_network().listen(address, [this](std::unique_ptr<Channel> channel) {
      channel->start([pointer = channel.get()](Buffer message) { pointer->send({std::move(message)}); },
                     [this](const Error& error) { server_error = error; });
      accepted_channels.push_back(std::move(channel));
    }));
  }

  Result<std::unique_ptr<Channel>> connect_channel(ChannelClass channel_class = ChannelClass::kControl) {
    return run_task(runtime->get_network().connect(address, channel_class));
  }

  std::unique_ptr<TlsStream> connect_stream(const TlsCredentials& credentials) {
    auto stream = std::make_unique<TlsStream>(connect_socket(address));
    get_value(run_task(stream->run_client_handshake(credentials, std::nullopt)));
    return stream;
  }

  std::unique_ptr<TlsStream> connect_after_preamble(const TlsCredentials& credentials) {
    auto stream = connect_stream(credentials);
    get_value(run_task(write_preamble(*stream, {ChannelClass::kBulk, runtime->get_cluster_version().describe_node()})));
    get_value(run_task(read_preamble(*stream)));
    return stream;
  }

  const std::string address = find_free_address();
  std::unique_ptr<Listener> listener;
  std::vector<std::unique_ptr<Channel>> accepted_channels;
  std::optional<Error> server_error;
};

class ChannelClassTest : public SystemNetworkTest, public testing::WithParamInterface<ChannelClass> {};

INSTANTIATE_TEST_SUITE_P(AllClasses, ChannelClassTest,
                         testing::Values(ChannelClass::kControl, ChannelClass::kBulk, ChannelClass::kWanControl,
                                         ChannelClass::kWanBulk));

int count_bbr_sockets() {
  int socket_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::array<char, 16> algorithm{};
    socklen_t length = algorithm.size() - 1;
    getsockopt(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), &length);
    if (std::string_view(algorithm.data()) == "bbr") ++socket_count;
  }
  return socket_count;
}

TEST_P(ChannelClassTest, UsesBbrAtBothEndsBetweenSitesOnly) {
  const auto channel = get_value(connect_channel(GetParam()));
  ASSERT_TRUE(run_until([&] { return !accepted_channels.empty(); }));
  const bool is_between_sites = GetParam() == ChannelClass::kWanControl || GetParam() == ChannelClass::kWanBulk;
  EXPECT_EQ(count_bbr_sockets(), is_between_sites ? 2 : 0);
}

TEST_P(ChannelClassTest, DeliversMessagesOfEverySizeInOrder) {
  std::vector<size_t> sizes = {0, 1, 16380, 16384, 16385, 300'000, kMaximumMessageBytes};
  for (size_t size = 0; size < 3000; ++size) sizes.push_back(size);
  const auto channel = get_value(connect_channel(GetParam()));
  std::vector<Buffer> replies;
  channel->start([&](Buffer message) { replies.push_back(std::move(message)); },
                 [](const Error& error) { FAIL() << error.message; });
  for (const size_t size : sizes) {
    const Buffer message = create_message(size);
    channel->send({message.get_slice(0, size / 3), message.get_suffix(size / 3)});
  }
  ASSERT_TRUE(run_until([&] { return replies.size() == sizes.size(); }));
  for (size_t index = 0; index < sizes.size(); ++index) {
    ASSERT_TRUE(std::ranges::equal(replies[index].get_span(), create_message(sizes[index]).get_span())) << index;
  }
}

TEST_P(ChannelClassTest, DestructionInsideACallbackEndsCallbacksAndClosesThePeer) {
  auto channel = get_value(connect_channel(GetParam()));
  int message_count = 0;
  channel->start(
      [&](const Buffer&) {
        channel.reset();
        ++message_count;
      },
      [](const Error& error) { FAIL() << error.message; });
  for (int index = 0; index < 10; ++index) channel->send({create_message(10)});
  ASSERT_TRUE(run_until([&] { return server_error.has_value(); }));
  EXPECT_EQ(server_error->code, ErrorCode::kUnavailable);
  EXPECT_EQ(message_count, 1);
}

TEST_F(SystemNetworkTest, IdentifiesThePeerByItsCertificate) {
  const auto stream = connect_after_preamble(get_value(TlsCredentials::load(issue_certificate("splitter", "host7"))));
  ASSERT_EQ(accepted_channels.size(), 1U);
  EXPECT_EQ(accepted_channels[0]->get_peer().role, Role::kSplitter);
  EXPECT_EQ(accepted_channels[0]->get_peer().name, "host7");
}

TEST_F(SystemNetworkTest, RefusesForeignExpiredAndRolelessClients) {
  const TlsFiles expired = issue_certificate("appliance", "expired", 1s);
  const WallTime expiry_time = get_value(TlsCredentials::load(expired)).get_expiry_time();
  ASSERT_TRUE(run_until([&] { return runtime->get_wall_time() > expiry_time + 1s; }));
  for (const TlsFiles& files : {issue_certificate("appliance", "foreign", 1h, "other-authority"), expired,
                                issue_certificate("etcd", "member")}) {
    const auto stream = connect_stream(get_value(TlsCredentials::load(files)));
    std::ignore =
        run_task(write_preamble(*stream, {ChannelClass::kControl, runtime->get_cluster_version().describe_node()}));
    EXPECT_FALSE(run_task(read_preamble(*stream))) << files.certificate_path;
  }
  EXPECT_TRUE(accepted_channels.empty());
}

TEST_F(SystemNetworkTest, RefusesAServerWithoutTheApplianceRole) {
  runtime->get_credentials() = get_value(TlsCredentials::load(issue_certificate("splitter", "node")));
  EXPECT_THAT(connect_channel().error().message, HasSubstr("expected appliance"));
}

TEST_F(SystemNetworkTest, AnswersAnIncompatibleVersionWithItsOwnAndCloses) {
  const auto stream = connect_stream(runtime->get_credentials());
  ASSERT_TRUE(run_task(write_bytes(*stream, to_bytes({"TIDEMARK\3\0\0\0", 12}))));
  EXPECT_TRUE(run_task(read_preamble(*stream)));
  EXPECT_EQ(read_until_closed(*stream), "");
  EXPECT_TRUE(accepted_channels.empty());
}

TEST_F(SystemNetworkTest, AnswersANewerIncompatibleVersionWithItsOwnAndCloses) {
  const auto stream = connect_stream(runtime->get_credentials());
  ASSERT_TRUE(run_task(write_preamble(*stream, {ChannelClass::kControl, {"99.0.0", 32767, 32767, 32767}})));
  EXPECT_TRUE(run_task(read_preamble(*stream)));
  EXPECT_EQ(read_until_closed(*stream), "");
  EXPECT_TRUE(accepted_channels.empty());
}

TEST_F(SystemNetworkTest, ClosesOnAnOversizedMessage) {
  const auto stream = connect_after_preamble(runtime->get_credentials());
  ASSERT_TRUE(run_task(write_bytes(*stream, to_bytes("\xff\xff\xff\xff"))));
  EXPECT_EQ(read_until_closed(*stream), "");
  EXPECT_EQ(server_error->code, ErrorCode::kLimitExceeded);
}

TEST_F(SystemNetworkTest, EndsTheTlsSessionWithCloseNotify) {
  const auto stream = connect_after_preamble(runtime->get_credentials());
  accepted_channels.clear();
  EXPECT_THAT(run_task(read_message(*stream)).error().message, HasSubstr("TLS session"));
}

TEST_F(SystemNetworkTest, AnswersACorruptRecordWithAnAlert) {
  const auto stream = connect_after_preamble(runtime->get_credentials());
  const std::string record = std::string("\x17\x03\x03\x00\x20", 5) + std::string(0x20, 'x');
  ASSERT_TRUE(run_task(write_bytes(stream->get_socket(), to_bytes(record))));
  EXPECT_THAT(run_task(read_message(*stream)).error().message, HasSubstr("alert bad record mac"));
}

// Returns whether OpenSSL's own record layer gets its messages back while it requests key updates.
bool echo_across_key_updates(SSL_CTX* context, int descriptor) {
  fcntl(descriptor, F_SETFL, 0);
  const std::unique_ptr<SSL, decltype(&SSL_free)> session(SSL_new(context), SSL_free);
  const auto exchange_bytes = [&session](const std::string& request) {
    std::string reply(request.size(), 0);
    const auto length = static_cast<int>(request.size());
    return SSL_key_update(session.get(), SSL_KEY_UPDATE_REQUESTED) == 1 &&
           SSL_write(session.get(), request.data(), length) == length &&
           SSL_read(session.get(), reply.data(), length) == length && reply == request;
  };
  const Release& release = get_release();
  const auto version = static_cast<char>(release.minimum_cluster_version);
  std::string preamble =
      "TIDEMARK" + std::string{version, 0, 0, 0, version, 0, static_cast<char>(release.maximum_cluster_version), 0};
  preamble.append(release.name).resize(48);
  return SSL_set_fd(session.get(), descriptor) == 1 && SSL_connect(session.get()) == 1 && exchange_bytes(preamble) &&
         exchange_bytes({1, 0, 0, 0, 'a'});
}

TEST_F(SystemNetworkTest, UpdatesKeysWithOpenSslAsThePeer) {
  const FileDescriptor descriptor = connect_socket(address)->release_descriptor();
  EXPECT_TRUE(
      run_task(run_job(*runtime, std::bind_front(echo_across_key_updates,
                                                 runtime->get_credentials().get_context().value(), descriptor.get()))));
}

TEST_F(SystemNetworkTest, ChannelDeliversInOrderWhileItMovesToAnotherThread) {
  IoThreadPool threads(/*thread_limit=*/2, /*maximum_utilization=*/1e-9, [] {});
  const auto channel = create_tls_channel(runtime->get_event_loop(), {&threads, /*user_index=*/1},
                                          connect_after_preamble(runtime->get_credentials()), {}, nullptr);
  const auto get_message_size = [](size_t index) { return index * 7919 % 100'000; };
  const auto moved_count = std::make_shared<std::atomic<size_t>>();
  channel->set_responder([moved_count, first_thread = std::thread::id()](const Buffer&) mutable {
    if (first_thread == std::thread::id()) first_thread = std::this_thread::get_id();
    if (first_thread != std::this_thread::get_id()) ++*moved_count;
    return std::nullopt;
  });
  size_t sent_count = 0;
  size_t received_count = 0;
  const Promise<bool> is_complete;
  channel->start(
      [&](const Buffer& message) {
        EXPECT_TRUE(
            std::ranges::equal(message.get_span(), create_message(get_message_size(received_count++)).get_span()));
        if (*moved_count < 100) channel->send({create_message(get_message_size(sent_count++))});
        if (received_count == sent_count) is_complete.set_value(true);
      },
      [&](const Error&) { is_complete.set_value(false); });
  while (sent_count < 16) channel->send({create_message(get_message_size(sent_count++))});
  EXPECT_TRUE(run_task(is_complete.wait_for_value()));
}

TEST(IoThreadPoolTest, ThreadCountFollowsTheLoadWithHysteresis) {
  EXPECT_EQ(compute_active_thread_count(0, 0, 0.5), 1);
  EXPECT_EQ(compute_active_thread_count(1, 0.45, 0.5), 1);
  EXPECT_EQ(compute_active_thread_count(1, 0.55, 0.5), 2);
  EXPECT_EQ(compute_active_thread_count(2, 0.45, 0.5), 2);
  EXPECT_EQ(compute_active_thread_count(4, 0.3, 0.5), 1);
}

TEST(IoThreadPoolTest, ContinuesWithItsThreadsAtTheDescriptorLimit) {
  IoThreadPool pool(2, 1e-9, [] {});
  IoThreadPool unstarted_pool(2, 0.5, [] {});
  ASSERT_TRUE(pool.start_first_thread());
  EventLoop& first_loop = pool.select_loop(0);
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit no_descriptors{0, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &no_descriptors), 0);
  EXPECT_FALSE(unstarted_pool.start_first_thread());
  for (int round = 0; round < 3; ++round) {
    first_loop.post([] { std::this_thread::sleep_for(20ms); });
    std::this_thread::sleep_for(110ms);  // Exceeds the interval at which the pool measures its load.
    EXPECT_EQ(&pool.select_loop(1), &first_loop);
  }
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  EXPECT_TRUE(unstarted_pool.start_first_thread());
}

TEST_F(SystemNetworkTest, ClosesWhenThePeerStopsReading) {
  const auto stream = connect_after_preamble(runtime->get_credentials());
  const Buffer message = Buffer::allocate_zeros(32 * kMebibyte);
  for (int index = 0; index < 64; ++index) accepted_channels.at(0)->send({message});
  ASSERT_TRUE(run_until([&] { return server_error.has_value(); }));
  EXPECT_EQ(server_error->code, ErrorCode::kLimitExceeded);
}

TEST_F(SystemNetworkTest, ReportsUnusableAddresses) {
  EXPECT_THAT(runtime->get_network().listen(address, nullptr).error().message, HasSubstr("in use"));
  EXPECT_TRUE(has_error_code(runtime->get_network().listen("localhost", nullptr), ErrorCode::kInvalidArgument));
  listener.reset();
  EXPECT_TRUE(has_error_code(connect_channel(), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace tidemark
