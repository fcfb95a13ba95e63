#include "nbd/receive_buffer.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <numeric>
#include <random>

#include "base/units.h"
#include "support/simulated_runtime.h"
#include "support/system_runtime_fixture.h"
#include "support/thread_start_failure.h"

namespace tidemark::nbd {
namespace {

constexpr size_t kItemBytes = 8 * kKibibyte;
constexpr size_t kBusyItemCount = 300;

// The buffer measures its rate with a simulated clock, so the start of a reader does not depend on the machine's speed.
class ReceiveBufferTest : public SystemRuntimeFixture {
 protected:
  void SetUp() override {
    SystemRuntimeFixture::SetUp();
    std::ranges::generate(content.get_span(), std::minstd_rand());
    std::array<int, 2> descriptors{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    receiver = std::make_unique<Socket>(runtime->get_event_loop(), FileDescriptor(descriptors[0]), "sender");
    sender = std::make_unique<Socket>(runtime->get_event_loop(), FileDescriptor(descriptors[1]), "receiver");
    input.emplace(
        clock, *receiver,
        [this](SocketReader::Threshold) {
          ++reader_count;
          return receiver->start_reader(threshold);
        },
        reader_slots);
  }

  Task<> send_bytes(size_t byte_count) {
    const ByteSpan bytes = content.get_span().subspan(sent_bytes, byte_count);
    sent_bytes += byte_count;
    std::ignore = co_await write_bytes(*sender, bytes);
  }

  // Sends the items and compares them after all have been received, so that an overwritten slice is noticed.
  void transfer_items(const std::vector<size_t>& item_sizes) {
    const size_t offset = sent_bytes;
    senders.spawn(send_bytes(std::reduce(item_sizes.begin(), item_sizes.end())));
    BufferChain items;
    for (const size_t item_bytes : item_sizes) {
      if (input->get_available_bytes() < item_bytes) ASSERT_TRUE(run_task(input->fill(item_bytes)));
      items.push_back(input->take_slice(item_bytes));
    }
    run_task(senders.wait_until_empty());
    EXPECT_TRUE(std::ranges::equal(concatenate_buffers(items).get_span(),
                                   content.get_span().subspan(offset, sent_bytes - offset)));
  }

  // Time advances afterwards, so that a reader that ends is not started again.
  void start_reader() {
    const int previous_count = reader_count;
    transfer_items(std::vector(kBusyItemCount, kItemBytes));
    ASSERT_GT(reader_count, previous_count);
    world.scheduler.run_for(1s);
  }

  SimulatedWorld world;
  MemoryFileSystem disk;
  SimulatedRuntime clock{world, disk};
  Buffer content = Buffer::allocate(32 * kMebibyte);
  size_t sent_bytes = 0;
  SocketReader::Threshold threshold{.period = 1h};
  int reader_count = 0;
  Semaphore reader_slots{1};
  std::unique_ptr<Socket> receiver;
  std::unique_ptr<Socket> sender;
  std::optional<ReceiveBuffer> input;
  TaskScope senders;
};

TEST_F(ReceiveBufferTest, FewOrSmallItemsStartNoReader) {
  transfer_items(std::vector(20, kMebibyte));
  world.scheduler.run_for(1s);
  transfer_items(std::vector<size_t>(1500, 512));
  EXPECT_EQ(reader_count, 0);
}

TEST_F(ReceiveBufferTest, ReaderNeedsAndHoldsASlot) {
  std::optional<Semaphore::Reservation> other_reader = reader_slots.try_acquire();
  transfer_items(std::vector(kBusyItemCount, kItemBytes));
  EXPECT_EQ(reader_count, 0);

  other_reader.reset();
  start_reader();
  EXPECT_FALSE(reader_slots.try_acquire());
  sender.reset();
  EXPECT_FALSE(run_task(input->fill(1)));
  EXPECT_TRUE(reader_slots.try_acquire());
}

TEST_F(ReceiveBufferTest, KeepsReadingWhenTheReaderThreadCannotStart) {
  const ThreadStartFailure failure;
  start_reader();
  EXPECT_EQ(reader_count, 1);
  EXPECT_TRUE(reader_slots.try_acquire());
}

TEST_F(ReceiveBufferTest, BlockedSendResumesAfterAReaderHasStarted) {
  const auto send_reply = [](Socket& socket, ByteSpan bytes) -> Task<> {
    EXPECT_TRUE(co_await write_bytes(socket, bytes));
  };
  TaskScope replies;
  replies.spawn(send_reply(*receiver, content.get_span()));  // It exceeds the send buffer.
  start_reader();

  Buffer reply = Buffer::allocate(content.size());
  EXPECT_TRUE(run_task(run_with_timeout(*runtime, 60s, read_exactly(*sender, reply.get_span()))));
}

TEST_F(ReceiveBufferTest, ReaderDeliversItemsThatSpanChunks) {
  start_reader();
  std::vector<size_t> item_sizes = {1, 28, 256 * kKibibyte, 5 * kMebibyte};
  for (size_t item_bytes = 1; item_bytes < 100'000; item_bytes += 499) item_sizes.push_back(item_bytes);
  transfer_items(item_sizes);
  EXPECT_EQ(reader_count, 1);
}

TEST_F(ReceiveBufferTest, LosesNoBytesWhenReadersEnd) {
  threshold = {.period = 100us, .minimum_bytes = UINT64_MAX};
  for (int round = 0; round < 2; ++round) {
    start_reader();
    transfer_items(std::vector<size_t>(300, 9001));
    world.scheduler.run_for(1s);
  }
}

TEST_F(ReceiveBufferTest, ReportsTheEndOfTheStreamAfterTheLastBytes) {
  start_reader();
  run_task(send_bytes(100));
  sender.reset();
  EXPECT_TRUE(has_error_code(run_task(input->fill(101)), ErrorCode::kUnavailable));
  EXPECT_EQ(input->get_available_bytes(), 100U);
}

TEST_F(ReceiveBufferTest, ReaderStopsAtItsQueueLimitAndCanBeDestroyedThere) {
  start_reader();
  senders.spawn(send_bytes(16 * kMebibyte));
  run_task(sleep_for(*runtime, 200ms));
  EXPECT_FALSE(senders.is_empty());
  input.reset();
}

TEST_F(ReceiveBufferTest, UnsaturatedLoopNeedsAHigherRate) {
  clock.set_saturated(false);
  transfer_items(std::vector(kBusyItemCount, kItemBytes));
  EXPECT_EQ(reader_count, 0);
  transfer_items(std::vector(4 * kBusyItemCount, kItemBytes));
  EXPECT_EQ(reader_count, 1);
}

TEST_F(ReceiveBufferTest, ReaderSendsAtItsQueueLimitAndDuringItsDestruction) {
  start_reader();
  senders.spawn(send_bytes(16 * kMebibyte));
  run_task(sleep_for(*runtime, 200ms));
  EXPECT_EQ(run_task(input->get_reader()->try_send(content.get_slice(0, 16))), 16U);
  Task<size_t> last_send = input->get_reader()->try_send(content.get_slice(16, 16 * kMebibyte));
  input.reset();
  const size_t accepted_bytes = run_task(std::move(last_send));
  ASSERT_GT(accepted_bytes, 0U);
  ASSERT_LT(accepted_bytes, 16 * kMebibyte);
  std::vector<uint8_t> received(16 + accepted_bytes);
  ASSERT_TRUE(run_task(read_exactly(*sender, received)));
  EXPECT_TRUE(std::ranges::equal(received, content.get_span().first(received.size())));
}

}  // namespace
}  // namespace tidemark::nbd
