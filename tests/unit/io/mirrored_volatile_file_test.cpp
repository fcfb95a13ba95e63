#include "io/files/mirrored_volatile_file.h"

#include <gtest/gtest.h>

#include "support/simulated_runtime.h"

namespace tidemark {
namespace {

class MirroredVolatileFileTest : public testing::Test {
 protected:
  void SetUp() override {
    reopen_and_read();
    write_value(1);
    world.scheduler.run_for(1s);
  }

  std::unique_ptr<VolatileFile> open_mirror(const std::string& path = "/mirror") {
    return disk.open_volatile_file(path, VolatileFile::kSizeBytes).value();
  }

  uint8_t reopen_and_read(const std::string& mirror_path = "/mirror") {
    const auto displaced = disk.open_volatile_file("/displaced", MirroredVolatileFile::kPrimaryBytes).value();
    file.emplace(runtime, disk.open_volatile_file("/primary", MirroredVolatileFile::kPrimaryBytes).value(),
                 open_mirror(mirror_path), displaced.get());
    uint8_t value = 0;
    file->read(0, {&value, 1});
    return value;
  }

  void write_value(uint8_t value) { file->write(0, {&value, 1}); }

  SimulatedWorld world;
  MemoryFileSystem disk;
  SimulatedRuntime runtime{world, disk};
  std::optional<MirroredVolatileFile> file;
};

TEST_F(MirroredVolatileFileTest, WriteSurvivesACrashBeforeItsCopy) {
  write_value(2);
  EXPECT_EQ(reopen_and_read(), 2);
  EXPECT_EQ(reopen_and_read(), 2);
}

TEST_F(MirroredVolatileFileTest, WriteSurvivesACrashAfterFailedCopies) {
  class FullFile final : public VolatileFile {
   public:
    explicit FullFile(std::unique_ptr<VolatileFile> inner) : inner_(std::move(inner)) {}
    void read(uint64_t offset, MutableByteSpan destination) override { inner_->read(offset, destination); }
    void write(uint64_t /*offset*/, ByteSpan /*source*/) override {}
    bool try_write(uint64_t /*offset*/, ByteSpan /*source*/) override { return false; }

   private:
    std::unique_ptr<VolatileFile> inner_;
  };
  file.emplace(runtime, disk.open_volatile_file("/primary", MirroredVolatileFile::kPrimaryBytes).value(),
               std::make_unique<FullFile>(open_mirror()));
  write_value(2);
  world.scheduler.run_for(1s);
  EXPECT_EQ(reopen_and_read(), 2);
}

TEST_F(MirroredVolatileFileTest, OlderMirrorReplacesTheContent) {
  write_value(2);
  world.scheduler.run_for(1s);
  open_mirror()->write(0, to_bytes("\x01"));
  EXPECT_EQ(reopen_and_read(), 1);
}

TEST_F(MirroredVolatileFileTest, ReturnedMirrorHasTheWriteThatWasNotCopied) {
  write_value(2);
  EXPECT_EQ(reopen_and_read("/empty"), 0);
  EXPECT_EQ(reopen_and_read("/other"), 0);
  write_value(3);
  world.scheduler.run_for(1s);
  write_value(4);
  EXPECT_EQ(reopen_and_read(), 2);
  EXPECT_EQ(reopen_and_read(), 2);
  EXPECT_EQ(reopen_and_read("/other"), 4);
}

TEST_F(MirroredVolatileFileTest, LostMirrorDiscardsTheContent) {
  ASSERT_TRUE(disk.remove_path("/mirror"));
  EXPECT_EQ(reopen_and_read(), 0);
}

TEST_F(MirroredVolatileFileTest, LostPrimaryDiscardsTheContent) {
  ASSERT_TRUE(disk.remove_path("/primary"));
  EXPECT_EQ(reopen_and_read(), 0);
  EXPECT_EQ(reopen_and_read(), 0);
}

}  // namespace
}  // namespace tidemark
