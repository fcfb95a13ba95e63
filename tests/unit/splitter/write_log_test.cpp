#include "splitter/write_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/memory_file_system.h"

namespace tidemark::splitter {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class WriteLogTest : public testing::Test {
 protected:
  WriteLogTest() { open_log(); }

  void open_log(uint32_t id = 1) { log.open(*disk.open_volatile_file("/log", VolatileFile::kSizeBytes), id); }

  void append_write(Extent extent) {
    log.append_start(extent);
    log.append_finish(extent, 7);
  }

  std::vector<uint64_t> list_offsets() const {
    std::vector<uint64_t> offsets;
    for (const auto& write : log.list_current_writes()) offsets.push_back(write.extent().offset());
    return offsets;
  }

  MemoryFileSystem disk;
  WriteLog log;
};

TEST_F(WriteLogTest, ListsOnlyFinishedWritesThatNoLaterOneOverlaps) {
  for (const uint64_t offset : {0, 100, 200, 105}) append_write({offset, 10});
  log.append_start({209, 1});
  EXPECT_THAT(list_offsets(), ElementsAre(105, 0));
}

TEST_F(WriteLogTest, ContinuesAfterWrappingAndReopening) {
  for (uint64_t offset = 0; offset < 1000; ++offset) {
    append_write({offset, 1});
    if (offset % 7 == 0) open_log();
  }
  const std::vector<uint64_t> offsets = list_offsets();
  ASSERT_EQ(offsets.size(), 50);
  EXPECT_EQ(offsets.front(), 999);
  EXPECT_EQ(offsets.back(), 950);
}

TEST_F(WriteLogTest, AnotherIdentifierHidesEveryRecord) {
  append_write({0, 10});
  log.set_sent_gsn({1, 2});
  EXPECT_EQ(log.get_sent_gsn(), (Gsn{1, 2}));
  open_log(3);
  EXPECT_THAT(list_offsets(), IsEmpty());
  EXPECT_EQ(log.get_sent_gsn(), std::nullopt);
}

TEST_F(WriteLogTest, DamagedEntryHidesOlderOnes) {
  for (const uint64_t offset : {0, 100, 200}) append_write({offset, 10});
  (*disk.open_volatile_file("/log", VolatileFile::kSizeBytes))->write(72 + 3 * 40, to_bytes("damage"));
  EXPECT_THAT(list_offsets(), ElementsAre(200, 100));
}

}  // namespace
}  // namespace tidemark::splitter
