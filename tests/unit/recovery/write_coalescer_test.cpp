#include "recovery/exports/write_coalescer.h"

#include "recovery_site.h"

namespace tidemark {
namespace {

using WriteCoalescerTest = RecoverySiteTest;

TEST_F(WriteCoalescerTest, ConcurrentWritesOfAConnectionEachGetOneGsn) {
  write_blocks(5);
  fail_over(1, get_last_gsn());
  uint64_t version = 1000;
  // "a" is the primary, and "c" forwards to it.
  for (const char* name : {"a", "c"}) {
    const auto device = open_device(name, "group/group0/volume0");
    const uint64_t initial_write_count = get_report("a").summary().write_count_total();
    std::vector<Task<Status>> writes;
    std::string expected_content;
    for (uint64_t index = kBlockCount; index-- > 0;) {
      const Buffer block = make_block(++version);
      expected_content.insert(0, to_text(block.get_span()));
      writes.push_back(device->write(index * kBlockBytes, block.get_slice(0, 512), false));
      writes.push_back(device->write(index * kBlockBytes + 512, block.get_suffix(512), false));
    }
    for (const Status& status : run_task(wait_for_all(std::move(writes)))) ASSERT_TRUE(status);
    EXPECT_TRUE(read_volume(*device) == expected_content);
    EXPECT_EQ(get_report("a").summary().write_count_total() - initial_write_count, 2 * kBlockCount);
  }
}

Task<Status> fail_after_delay(Runtime& runtime, std::vector<size_t>& write_counts, CoalescedWrites writes) {
  write_counts.push_back(writes.extents.size());
  co_await sleep_for(runtime, 1s);
  co_return make_error(ErrorCode::kNoSpace, "the disk is full");
}

TEST_F(WriteCoalescerTest, RequestsAreBoundedAndShareTheirError) {
  std::vector<size_t> write_counts;
  WriteCoalescer coalescer(std::bind_front(fail_after_delay, std::ref(client_runtime_), std::ref(write_counts)));
  std::vector<Task<Status>> writes;
  for (const uint64_t size_kib : {100, 100, 100, 1000, 1})
    writes.push_back(coalescer.write(0, Buffer::allocate(size_kib * kKibibyte)));
  for (const Status& status : run_task(wait_for_all(std::move(writes))))
    EXPECT_TRUE(has_error_code(status, ErrorCode::kNoSpace));
  EXPECT_THAT(write_counts, testing::ElementsAre(2, 1, 1, 1));
}

TEST_F(WriteCoalescerTest, CancellationOfTheFirstWriteFailsTheOthers) {
  std::vector<size_t> write_counts;
  WriteCoalescer coalescer(std::bind_front(fail_after_delay, std::ref(client_runtime_), std::ref(write_counts)));
  TaskScope first_scope;
  TaskScope second_scope;
  const auto first_write = run_in_scope(first_scope, coalescer.write(0, make_block(1)));
  auto second_write = run_in_scope(second_scope, coalescer.write(0, make_block(2)));
  first_scope.cancel_all();
  EXPECT_TRUE(has_error_code(run_task(std::move(second_write)), ErrorCode::kIoError));
}

TEST(VolumeWriteTest, PayloadMustMatchTheExtents) {
  pb::AccessVolume request;
  request.set_operation(pb::AccessVolume::OPERATION_WRITE);
  EXPECT_FALSE(decode_volume_writes(request, {}));
  for (const uint64_t length : {3, 5}) *request.add_write_extents() = to_proto(Extent{0, length});
  for (const size_t payload_bytes : {0, 3, 7, 8, 9})
    EXPECT_EQ(decode_volume_writes(request, {Buffer::allocate(payload_bytes)}).has_value(), payload_bytes == 8);
}

}  // namespace
}  // namespace tidemark
