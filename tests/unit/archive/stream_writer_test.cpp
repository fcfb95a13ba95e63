// Fencing, expiry, damage, locks and keys of an archived stream.
#include <gmock/gmock.h>

#include "archive/image_export.h"
#include "archive/key_file.h"
#include "archive_harness.h"
#include "base/run_all.h"

namespace tidemark::archive {
namespace {

class StreamWriterTest : public testing::Test, protected ArchiveHarness {
 protected:
  StreamWriterTest() { append_commits(20); }

  size_t count_objects(std::string_view key_part) const {
    return std::ranges::count_if(bucket.versions,
                                 [&](const auto& entry) { return entry.first.key.contains(key_part); });
  }

  void expire_all_earlier_images() {
    add_snapshot({}, model.get_highest_gsn());
    append_commits(2);
    get_result(writer->expire_spans(model.get_highest_gsn(), {}));
  }

  const Key new_key{2};
};

TEST_F(StreamWriterTest, DeposedWriterChangesNothing) {
  const std::unique_ptr<StreamWriter> deposed = std::move(writer);
  open_writer();
  const std::vector<Batch> batches = generate_batches(4);
  EXPECT_TRUE(has_error_code(run_task(deposed->append_batches(batches)), ErrorCode::kStaleEpoch));
  get_result(writer->append_batches(batches));
  append_commits(10);
  delete_all_garbage();

  // The numbers of its next manifests are free again.
  get_result(deposed->expire_spans(kMaximumGsn, {}));
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_TRUE(has_error_code(run_task(deposed->delete_garbage()), ErrorCode::kStaleEpoch));
  }
  expect_image(make_archive(key), model.list_labels().front().gsn);
  expect_image(make_archive(key), model.get_highest_gsn());
}

TEST_F(StreamWriterTest, ObjectsOfAnInterruptedAppendAreCollected) {
  const size_t log_count = count_objects("-log-");
  {
    TaskScope scope;
    scope.spawn(tidemark::detail::fulfill_promise(writer->append_batches(generate_batches(4)), Promise<Status>()));
    ASSERT_TRUE(world.scheduler.run_until([&] { return count_objects("-log-") > log_count; }));
  }
  bucket.add_version(get_object_directory(kStreamDirectory) + "/README", {});
  open_writer();
  delete_all_garbage();
  EXPECT_EQ(count_objects("-log-"), log_count);
  EXPECT_EQ(count_objects("/manifests/"), 3);
  EXPECT_EQ(count_objects("README"), 1);
}

TEST_F(StreamWriterTest, ExpiryFreesTheSpaceOnlyAfterReadersHadOneInterval) {
  append_commits(200);
  const Gsn old_gsn = model.list_labels().at(100).gsn;
  const auto old_view = read_view(*archive);
  get_result(writer->delete_garbage());
  const uint64_t old_bytes = bucket.measure_bytes();

  expire_all_earlier_images();
  get_result(writer->delete_garbage());
  EXPECT_TRUE(verify_export(make_archive(key), old_view, old_gsn));
  EXPECT_FALSE(read_view(*archive)->graph.is_readable(old_gsn));

  get_result(writer->delete_garbage());
  EXPECT_LT(bucket.measure_bytes(), old_bytes / 10);
  EXPECT_TRUE(has_error_code(verify_export(make_archive(key), old_view, old_gsn), ErrorCode::kNotFound));
  expect_image(make_archive(key), model.get_highest_gsn());
}

TEST_F(StreamWriterTest, KeptSnapshotsOutlastTheLogBetweenThem) {
  std::set<Gsn> kept_gsns;
  for (Gsn since; kept_gsns.size() < 3; since = *kept_gsns.rbegin()) {
    add_snapshot(since, *kept_gsns.insert(model.get_highest_gsn()).first);
    append_commits(10);
  }
  get_result(writer->expire_spans(model.get_highest_gsn(), kept_gsns));
  delete_all_garbage();
  for (const Gsn gsn : kept_gsns) {
    expect_image(make_archive(key), gsn);
    EXPECT_FALSE(writer->get_view()->graph.is_readable(get_previous_gsn(gsn)));
  }
}

TEST_F(StreamWriterTest, DamageNeverGivesWrongBytes) {
  const Gsn gsn = model.get_highest_gsn();
  int failure_count = 0;
  for (int attempt = 0; attempt < 300; ++attempt) {
    Buffer& content = random.draw_element(bucket.versions).second.content;
    const Buffer original = std::exchange(content, Buffer::copy_from(content.get_span()));
    if (attempt % 3 == 0) content.data()[random.draw_below(content.size())] ^= 1;
    if (attempt % 3 == 1) content = content.get_slice(0, random.draw_below(content.size()));
    if (attempt % 3 == 2) content = random.draw_element(bucket.versions).second.content;
    const Archive reader = get_result(load_keys(make_archive(key), Access::kRead));
    const auto view = read_view(reader);
    for (const Status& status : {verify_image(reader, view, gsn), verify_export(reader, view, gsn)}) {
      if (status) continue;
      ++failure_count;
      EXPECT_THAT(status.error().code, testing::AnyOf(ErrorCode::kCorruption, ErrorCode::kTrimmed));
    }
    content = original;
  }
  EXPECT_GT(failure_count, 50);
}

TEST_F(StreamWriterTest, WriterContinuesAfterDamagedManifests) {
  const std::string directory = get_manifest_directory(kStreamDirectory);
  const uint64_t sequence_number = get_result(read_newest_commit(*archive, directory)).sequence_number;
  for (const uint64_t damaged_number : {sequence_number + 1, sequence_number + 3, UINT64_MAX}) {
    bucket.add_version(format_commit_key(directory, damaged_number), {Buffer::allocate_zeros(100)});
  }
  open_writer();
  append_commits(3);
  delete_all_garbage();
  expect_image(make_archive(key), model.get_highest_gsn());
}

TEST_F(StreamWriterTest, StreamWhoseManifestsAreMissingIsNotReplaced) {
  std::erase_if(bucket.versions, [](const auto& entry) { return entry.first.key.contains("/manifests/"); });
  const size_t object_count = bucket.versions.size();
  EXPECT_TRUE(has_error_code(run_task(StreamWriter::open_stream(*archive, kStreamDirectory)), ErrorCode::kCorruption));
  EXPECT_EQ(bucket.versions.size(), object_count);
}

TEST_F(StreamWriterTest, LostBlocksFailOnlyTheirOwnReads) {
  ModelSource source(model, model.get_highest_gsn());
  source.lost_extent = {get_result(source.list_changed_extents(1, {}, {0, kMebibyte})).extents.at(0).offset, 512};
  get_result(writer->add_snapshot(source, kVolumeIds, {}, source.at));
  const ImageReader reader = get_value(ImageReader::open_image(*archive, writer->get_view(), source.at));
  EXPECT_TRUE(has_error_code(run_task(reader.read_extents(1, {source.lost_extent})), ErrorCode::kLostData));
  const Extent next{source.lost_extent.get_end(), 100 * kKibibyte};
  EXPECT_TRUE(std::ranges::equal(get_result(reader.read_extents(1, {next})).get_span(),
                                 get_result(source.read_extents(1, {next})).get_span()));
}

TEST_F(StreamWriterTest, LockedHistorySurvivesAWriterWithTheKeyAndTheCredentials) {
  get_result(writer->extend_lock(runtime.get_wall_time() + 24h));
  append_commits(100);
  const std::vector<Point> labels = model.list_labels();
  Archive reader = make_archive(key);
  reader.as_of_time = runtime.get_wall_time();

  open_writer();
  append_commits(1);
  expire_all_earlier_images();
  get_result(writer->delete_garbage());
  EXPECT_GT(get_result(writer->delete_garbage()), kMebibyte);
  for (const auto& [id, version] : std::map(bucket.versions)) {
    std::ignore = run_task(archive->store->delete_object(id));
    bucket.add_version(id.key, {Buffer::allocate_zeros(100), runtime.get_wall_time()});
  }
  const Archive opened = get_result(load_keys(reader, Access::kRead));
  for (const Point& label : {labels.front(), labels.at(labels.size() / 2), labels.back()}) {
    expect_image(opened, label.gsn);
  }
}

TEST_F(StreamWriterTest, LockCoversUploadsInProgress) {
  ModelSource source(model, model.get_highest_gsn());
  std::vector<Task<Status>> tasks;
  tasks.push_back(writer->add_snapshot(source, kVolumeIds, {}, source.at));
  tasks.push_back(writer->append_batches(generate_batches(10)));
  bucket.faults = {.minimum_latency = 10s, .maximum_latency = 10s};
  TaskScope scope;
  const Promise<Status> upload_status;
  scope.spawn(tidemark::detail::fulfill_promise(run_all(std::move(tasks)), upload_status));
  world.scheduler.run_for(1s);
  bucket.faults = {};
  get_result(writer->extend_lock(runtime.get_wall_time() + 24h));
  get_result(upload_status.wait_for_value());

  for (const auto& [id, version] : std::map(bucket.versions)) std::ignore = run_task(archive->store->delete_object(id));
  expect_image(get_result(load_keys(make_archive(key), Access::kRead)), model.get_highest_gsn());
}

TEST_F(StreamWriterTest, ExtensionCoversNeededObjectsAndLetsGarbageExpire) {
  const WallTime start_time = runtime.get_wall_time();
  get_result(writer->extend_lock(start_time + 1h));
  append_commits(100);
  expire_all_earlier_images();
  get_result(writer->delete_garbage(start_time));
  bucket.request_count = 0;
  const uint64_t locked_bytes = get_result(writer->delete_garbage(start_time));
  EXPECT_GT(locked_bytes, bucket.measure_bytes() / 2);
  EXPECT_LT(bucket.request_count, 100);

  get_result(writer->extend_lock(start_time + 24h));
  open_writer();
  bucket.request_count = 0;
  get_result(writer->extend_lock(start_time + 24h));
  EXPECT_EQ(bucket.request_count, 0);
  append_commits(2);
  world.scheduler.run_for(2h);
  for (const auto& [id, version] : std::map(bucket.versions)) std::ignore = run_task(archive->store->delete_object(id));
  EXPECT_LT(bucket.measure_bytes(), locked_bytes / 2);
  expect_image(get_result(load_keys(make_archive(key), Access::kRead)), model.get_highest_gsn());
}

TEST(LockStateTest, ObjectThatAWrongClockLeftUnlockedRepeatsTheExtension) {
  const WallTime now(1000h);
  LockState lock(now + 1h, {});
  EXPECT_FALSE(lock.begin_extension(now + 1h, now));
  EXPECT_FALSE(lock.choose_object_lock(now + 2h));
  EXPECT_TRUE(lock.begin_extension(now + 1h, now));
}

TEST_F(StreamWriterTest, InterruptedDeletionLeavesEveryReadableImageWhole) {
  expire_all_earlier_images();
  get_result(writer->delete_garbage());
  const size_t log_count = count_objects("-log-");
  {
    TaskScope scope;
    scope.spawn(tidemark::detail::fulfill_promise(writer->delete_garbage(), Promise<Result<uint64_t>>()));
    ASSERT_TRUE(world.scheduler.run_until([&] { return count_objects("-log-") < log_count - 2; }));
  }
  const auto view = read_view(*archive);
  ASSERT_TRUE(view->graph.is_readable(model.get_highest_gsn()));
  for (const Point& label : model.list_labels()) {
    if (view->graph.is_readable(label.gsn)) expect_image(make_archive(key), label.gsn);
  }
}

TEST_F(StreamWriterTest, RotatedKeyKeepsTheLogThatALaterSnapshotReplaces) {
  const Gsn old_gsn = model.get_highest_gsn();
  archive.emplace(get_result(rotate_key(*archive, new_key)));
  open_writer();
  add_snapshot({}, old_gsn);
  append_commits(2);
  get_result(writer->expire_spans(model.get_highest_gsn(), {old_gsn}));
  delete_all_garbage();
  expect_image(make_archive(key), old_gsn);
}

TEST_F(StreamWriterTest, LostKeysAreStoredAgain) {
  EXPECT_FALSE(get_result(restore_lost_keys(*archive)));
  std::erase_if(bucket.versions, [](const auto& entry) { return entry.first.key.starts_with(kKeyDirectory); });
  EXPECT_TRUE(get_result(restore_lost_keys(*archive)));
  EXPECT_TRUE(run_task(load_keys(make_archive(key), Access::kWrite)));
}

TEST(KeyFileTest, InterruptedAppendLosesNoKey) {
  MemoryFileSystem disk;
  const std::string text = format_key({1}).insert(32, "\r\n") + format_key({2}).substr(0, 20);
  get_value(replace_file(disk, "/key", std::array{to_bytes(text)}));
  for (int attempt = 0; attempt < 2; ++attempt) get_value(append_key(disk, "/key", {3}));
  EXPECT_EQ(get_value(read_key_file(disk, "/key")), (std::vector{Key{1}, Key{3}}));
}

TEST_F(StreamWriterTest, WrongKeyIsNotReportedAsDamage) {
  EXPECT_TRUE(has_error_code(run_task(load_keys(make_archive(new_key), Access::kRead)), ErrorCode::kUnknownKey));
  EXPECT_TRUE(has_error_code(run_task(create_archive(make_archive(new_key))), ErrorCode::kUnknownKey));
  EXPECT_TRUE(has_error_code(run_task(rotate_key(make_archive(new_key), Key{3})), ErrorCode::kUnknownKey));
  EXPECT_TRUE(has_error_code(run_task(StreamWriter::open_stream(make_archive(new_key), kStreamDirectory)),
                             ErrorCode::kUnknownKey));
}

TEST_F(StreamWriterTest, ExportContinuesAfterItsObjectsAreReplaced) {
  append_commits(20);
  const auto old_view = writer->get_view();
  const Gsn gsn = model.get_highest_gsn();
  append_commits(3);
  add_snapshot({}, gsn);
  get_result(writer->expire_spans(model.get_highest_gsn(), {gsn}));
  delete_all_garbage();
  std::map<VolumeId, FileContent> volumes;
  const auto export_image_at = [&](Gsn at) {
    return run_task(export_replaceable_image(make_archive(key), kStreamDirectory, old_view, at, kVolumeIds,
                                             [&](VolumeId volume_id, uint64_t offset, ByteSpan data) {
                                               volumes[volume_id].write(offset, data);
                                               return Status();
                                             }));
  };
  ASSERT_FALSE(verify_export(make_archive(key), old_view, gsn));
  ASSERT_TRUE(export_image_at(gsn));
  expect_volumes(volumes, gsn);
  const Gsn expired_gsn = from_proto(old_view->graph.get_logs().front()->last_gsn());
  EXPECT_TRUE(has_error_code(export_image_at(expired_gsn), ErrorCode::kNotFound));
}

TEST_F(StreamWriterTest, RotatedKeyOpensExactlyWhatPrecededItsRotation) {
  for (int index = 0; index < 80; ++index) get_result(writer->append_batches(generate_batches(2)));
  ASSERT_GT(count_objects("-checkpoint-"), 0);
  const Gsn old_gsn = model.get_highest_gsn();
  get_result(rotate_key(*archive, new_key));
  archive.emplace(get_result(rotate_key(*archive, new_key)));
  open_writer();
  for (int index = 0; index < 80; ++index) get_result(writer->append_batches(generate_batches(2)));
  merge_logs();
  delete_all_garbage();

  const Archive with_old_key = get_result(load_keys(make_archive(key), Access::kRead));
  expect_image(with_old_key, old_gsn);
  EXPECT_FALSE(read_view(with_old_key)->graph.is_readable(get_next_gsn(old_gsn)));
  EXPECT_TRUE(has_error_code(run_task(load_keys(make_archive(key), Access::kWrite)), ErrorCode::kUnknownKey));
  const Archive with_new_key = get_result(load_keys(make_archive(new_key), Access::kRead));
  expect_image(with_new_key, old_gsn);
  expect_image(with_new_key, model.get_highest_gsn());
}

TEST(ObjectFormatTest, RepeatedObjectKeyRepeatsNoCiphertext) {
  const Keyring keyring({Key{1}});
  std::set<std::string> ciphertexts{std::string(32, 0)};
  for (int index = 0; index < 2; ++index) {
    ObjectBuilder object(keyring, "key");
    object.add_block(make_uncompressed_block({Buffer::allocate_zeros(100)}));
    EXPECT_TRUE(ciphertexts.emplace(to_text(object.get_content().back().get_span().subspan(40, 32))).second);
  }
}

TEST(KeyringTest, ParsesKeysAsEditorsSaveThem) {
  const Key key = generate_key();
  std::string text = format_key(key);
  EXPECT_EQ(parse_key(text), key);
  std::ranges::transform(text, text.begin(), toupper);
  EXPECT_EQ(parse_key("\xef\xbb\xbf " + text.substr(0, 32) + "\r\n" + text.substr(32)), key);
  for (const std::string& invalid : {std::string(), text.substr(1), text + "00", "g" + text.substr(1)}) {
    EXPECT_TRUE(has_error_code(parse_key(invalid), ErrorCode::kInvalidArgument));
  }
}

}  // namespace
}  // namespace tidemark::archive
