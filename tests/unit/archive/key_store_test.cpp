// The key file, and an archive that has lost its list of keys.
#include "archive/commit_log.h"
#include "archive/key_file.h"
#include "archive_harness.h"

namespace tidemark::archive {
namespace {

class LostKeysTest : public testing::Test, protected ArchiveHarness {
 protected:
  // Key{1} and Key{2} encrypt definitions, and Key{3} only manifests.
  LostKeysTest() {
    append_definitions();
    archive.emplace(get_result(rotate_key(*archive, Key{2})));
    append_definitions();
    archive.emplace(get_result(rotate_key(*archive, Key{3})));
    get_result(StreamWriter::open_stream(*archive, get_stream_directory(1, 1)));
  }

  void append_definitions() {
    for (int index = 0; index < 20; ++index)
      definition_count = get_result(append_commit(*archive, directory, definition_count, "definition", {}));
  }

  void delete_key_objects(uint64_t first_sequence_number) {
    std::erase_if(bucket.versions, [&](const auto& entry) {
      return entry.first.key.starts_with(kKeyDirectory) && parse_commit_key(entry.first.key) >= first_sequence_number;
    });
  }

  Archive locate_archive(std::vector<Key> file_keys) {
    Archive located = make_archive(key);
    located.keyring = std::make_shared<Keyring>(std::move(file_keys));
    return located;
  }

  std::vector<Key> read_stored_keys() {
    return get_result(load_keys(make_archive(Key{3}), Access::kWrite)).keyring->get_keys();
  }

  const std::string directory = get_definition_directory(get_group_directory(1));
  const std::vector<Key> used_keys{Key{1}, Key{2}, Key{3}};
  const std::vector<Key> all_keys{Key{8}, Key{1}, Key{2}, Key{3}, Key{9}};
  uint64_t definition_count = 0;
};

TEST_F(LostKeysTest, IntactListIsKept) {
  EXPECT_FALSE(get_result(rebuild_lost_keys(locate_archive(all_keys), get_group_directory(1))));
}

TEST_F(LostKeysTest, CreationStoresExactlyTheUsedKeys) {
  delete_key_objects(1);
  get_result(create_archive(locate_archive(all_keys)));
  EXPECT_EQ(read_stored_keys(), used_keys);
}

TEST_F(LostKeysTest, LostRotationsAreStoredAgain) {
  delete_key_objects(3);
  EXPECT_TRUE(get_result(rebuild_lost_keys(locate_archive(all_keys), get_group_directory(1))));
  EXPECT_EQ(read_stored_keys(), used_keys);
}

TEST_F(LostKeysTest, KeyOfOnlyAManifestIsStoredAgain) {
  delete_key_objects(5);
  EXPECT_TRUE(get_result(rebuild_lost_keys(locate_archive(all_keys), get_group_directory(1))));
  EXPECT_EQ(read_stored_keys(), used_keys);
}

TEST_F(LostKeysTest, ListWithOnlyTheNewestKeyIsCompleted) {
  delete_key_objects(1);
  get_result(restore_lost_keys(make_archive(Key{3})));
  const Archive reader = get_result(load_keys(locate_archive(used_keys), Access::kRead));
  EXPECT_EQ(get_result(read_newest_commit(reader, directory)).sequence_number, definition_count);
  EXPECT_TRUE(get_result(rebuild_lost_keys(locate_archive(all_keys), get_group_directory(1))));
  EXPECT_EQ(read_stored_keys(), used_keys);
}

TEST_F(LostKeysTest, OutdatedKeyFileStoresNothing) {
  delete_key_objects(1);
  const size_t object_count = bucket.versions.size();
  EXPECT_TRUE(has_error_code(run_task(create_archive(locate_archive({Key{1}, Key{2}}))), ErrorCode::kUnknownKey));
  EXPECT_EQ(bucket.versions.size(), object_count);
}

TEST_F(LostKeysTest, ReaderNeedsNoStoredList) {
  delete_key_objects(1);
  EXPECT_TRUE(run_task(load_keys(locate_archive(used_keys), Access::kRead)));
  EXPECT_TRUE(has_error_code(run_task(load_keys(make_archive(Key{9}), Access::kRead)), ErrorCode::kUnknownKey));
}

TEST(KeyActivationTest, ImportedKeyIsTheNewestOnlyAfterItsPlainLine) {
  MemoryFileSystem disk;
  const std::string text = format_key({1});
  get_value(replace_file(disk, "/key", std::array{to_bytes(text)}));
  for (const Key& key : {Key{2}, Key{3}, Key{1}}) get_value(append_key(disk, "/key", key, /*is_imported=*/true));
  EXPECT_EQ(get_value(read_key_file(disk, "/key")), (std::vector{Key{2}, Key{3}, Key{1}}));
  for (const Key& key : {Key{2}, Key{1}}) get_value(append_key(disk, "/key", key));
  EXPECT_EQ(get_value(read_key_file(disk, "/key")), (std::vector{Key{3}, Key{1}, Key{2}}));
}

}  // namespace
}  // namespace tidemark::archive
