#include <gtest/gtest.h>

#include "io/posix_file_system.h"
#include "support/system_runtime_fixture.h"

namespace tidemark {
namespace {

using FileLinkTest = TemporaryDirectoryTest;

TEST_F(FileLinkTest, LinkCountFollowsLinksAndRemovals) {
  PosixFileSystem file_system;
  const auto file = file_system.open_file(directory / "first", OpenMode::kTruncate).value();
  ASSERT_TRUE(file_system.link_file(directory / "first", directory / "second"));
  EXPECT_EQ(file->get_attributes().value().link_count, 2);
  ASSERT_TRUE(file_system.remove_path(directory / "first"));
  EXPECT_EQ(file->get_attributes().value().link_count, 1);
}

}  // namespace
}  // namespace tidemark
