#pragma once

#include <gtest/gtest.h>

#include "io/files/local_files.h"

namespace tidemark {

// A test with an empty directory on the real file system.
class TemporaryDirectoryTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string path = testing::TempDir() + "tidemark-test-XXXXXX";
    ASSERT_NE(mkdtemp(path.data()), nullptr);
    directory = path;
  }
  void TearDown() override { EXPECT_TRUE(remove_tree(directory)); }

  Path directory;
};

}  // namespace tidemark
