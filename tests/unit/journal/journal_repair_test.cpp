// Damaged files: no wrong byte is returned, and a peer or the log repairs them.
#include "journal/lost_data.h"
#include "journal_harness.h"

namespace tidemark {
namespace {

// Stands for the data files and the trimmed segments of all layers.
constexpr const char* kLayerData = "layer data";

// Returns the offset of a random byte that is not zero, so that it is unlikely to be a hole or padding.
std::optional<uint64_t> draw_used_offset(JournalHarness& harness, const std::string& path) {
  const auto file = harness.file_system.open_file(path, OpenMode::kExisting).value();
  std::vector<uint64_t> offsets;
  for (auto data = file->find_next_data(0).value(); data; data = file->find_next_data(data->get_end()).value()) {
    std::vector<uint8_t> bytes(data->length);
    EXPECT_TRUE(file->read(data->offset, bytes));
    for (size_t index = 0; index < bytes.size(); ++index) {
      if (bytes[index] != 0) offsets.push_back(data->offset + index);
    }
  }
  return offsets.empty() ? std::nullopt : std::optional(harness.random.draw_element(offsets));
}

class JournalRepairTest : public testing::Test {
 protected:
  // A journal with a pin below the trim point, several indexed segments, and a peer with other segment boundaries.
  void create_copies(uint64_t seed) {
    peer.reset();
    harness.emplace(seed);
    ASSERT_OK(harness->open());
    ASSERT_OK(harness->append_batches(30));
    harness->pins.insert(harness->model.get_highest_gsn());
    ASSERT_OK(harness->append_batches(30));
    harness->trim_point = harness->model.get_highest_gsn();
    ASSERT_OK(harness->append_batches(20));
    harness->pins.insert(harness->model.get_highest_gsn());
    ASSERT_OK(harness->append_batches(20));
    later_trim_point = harness->model.get_highest_gsn();
    ASSERT_OK(harness->append_batches(10, *harness->pins.begin()));
    ASSERT_OK(harness->finish_maintenance());
    peer = harness->rebuild_copy("/peer").value();
  }

  std::vector<std::string> list_files(std::string_view name_part) {
    if (name_part == kLayerData) return list_layer_data_files();
    std::vector<std::string> paths = harness->file_system.list_files(JournalHarness::kDirectory);
    std::erase_if(paths, [&](const std::string& path) { return !path.contains(name_part); });
    return paths;
  }

  std::vector<std::string> list_layer_data_files() {
    const journal::Directory directory{harness->file_system, harness->cache, JournalHarness::kDirectory};
    pb::JournalManifest manifest;
    EXPECT_TRUE(journal::read_metadata_file(directory.file_system, directory.get_path("manifest"), manifest));
    std::vector<std::string> paths;
    for (const auto& descriptor : journal::decode_array<journal::LayerDescriptor>(manifest.layers())) {
      const auto layer = journal::Layer::open(directory, descriptor).value();
      for (const journal::DataFile& file : layer->files) paths.push_back(file.file->get_path());
    }
    return paths;
  }

  void trim_peer() {
    harness->trim_point = later_trim_point;
    while (peer->run_maintenance(later_trim_point, harness->pins).value()) continue;
  }

  // Does what a copy does: maintenance, scrubbing and repairs, until a pass is clean.
  Status repair_all_damage() {
    for (int round = 0; round < 20; ++round) {
      const Status maintenance = harness->finish_maintenance();
      const Status scrub = harness->scrub();
      if (maintenance && scrub && !harness->journal->get_repair_request()) return {};
      while (const std::optional<std::string> request = harness->journal->get_repair_request()) {
        ASSIGN_OR_RETURN(const Buffer data, peer->read_repair_data(*request));
        RETURN_IF_ERROR(harness->journal->apply_repair(*request, data));
      }
    }
    return make_error(ErrorCode::kInternal, "the damage remains after repairs");
  }

  void expect_exact_or_corruption() {
    const Status status = harness->check_journal(*harness->journal);
    EXPECT_TRUE(status || has_error_code(status, ErrorCode::kCorruption)) << status.error().message;
  }

  // Returns the number of seeds whose damage was repaired without a rebuild.
  int count_repaired_bit_flips(std::string_view name_part, bool has_peer_trimmed, int seed_count) {
    int repaired_count = 0;
    for (int seed = 0; seed < seed_count && !HasFailure(); ++seed) {
      create_copies(seed * 10);
      const std::vector<std::string> paths = list_files(name_part);
      const std::string path = harness->random.draw_element(paths);
      const std::optional<uint64_t> offset = draw_used_offset(*harness, path);
      SCOPED_TRACE(fmt::format("seed={} path={} offset={}", seed, path, offset.value_or(0)));
      if (offset) harness->file_system.flip_bit(path, *offset, harness->random.draw_below(8));
      Status status = harness->open();
      if (status) {
        expect_exact_or_corruption();
        if (has_peer_trimmed) trim_peer();
        status = repair_all_damage();
      }
      if (has_error_code(status, ErrorCode::kCorruption)) continue;
      if (status) status = harness->check_journal(*harness->journal);
      if (status) status = harness->open();
      if (status) status = harness->run_random_operations(50);
      if (status) status = harness->check_journal(*harness->journal);
      EXPECT_TRUE(status) << status.error().message;
      ++repaired_count;
    }
    return repaired_count;
  }

  // Every block of the pins and of sampled images is exact or fails as lost. Returns the number that fail.
  int expect_exact_or_lost(StreamJournal& journal) {
    std::set<Gsn> points = harness->pins;
    points.insert({harness->trim_point, harness->draw_readable_gsn(), harness->model.get_highest_gsn()});
    int lost_count = 0;
    std::vector<uint8_t> block(4096);
    for (const Gsn at : points) {
      for (const VolumeWindow& window : kVolumeWindows) {
        const std::vector<uint8_t> expected = harness->model.compute_image(window, at);
        for (uint64_t offset = 0; offset < expected.size(); offset += block.size()) {
          const Status status = journal.read(window.volume_id, at, window.extent.offset + offset, block);
          lost_count += status ? 0 : 1;
          EXPECT_TRUE(status ? std::ranges::equal(block, ByteSpan(expected).subspan(offset, block.size()))
                             : has_error_code(status, ErrorCode::kLostData))
              << fmt::format("gsn={} offset={}", at, offset);
        }
      }
    }
    return lost_count;
  }

  // Each attempt can find more damage, which the next one marks as lost.
  template <typename Operation>
  std::invoke_result_t<Operation> retry_after_damage(Operation operation) {
    for (int attempt = 1;; ++attempt) {
      auto result = operation();
      if (!has_error_code(result, ErrorCode::kCorruption) || attempt == 20) return result;
      std::ignore = harness->finish_maintenance();
    }
  }

  std::optional<JournalHarness> harness;
  std::shared_ptr<StreamJournal> peer;
  Gsn later_trim_point;
};

TEST_F(JournalRepairTest, DamageWithoutAPeerLosesOnlyItsBlocksAndStopsNothing) {
  int lost_count = 0;
  for (int seed = 0; seed < 24 && !HasFailure(); ++seed) {
    create_copies(seed);
    const std::vector<std::string> paths = list_files(std::array{kLayerData, "/layer-", "/segment"}[seed % 3]);
    const std::string path = harness->random.draw_element(paths);
    SCOPED_TRACE(fmt::format("seed={} path={}", seed, path));
    if (const auto offset = draw_used_offset(*harness, path)) harness->file_system.flip_bit(path, *offset);
    harness->journal->set_accepts_losses(true);
    // A corrupt batch header cannot be copied.
    const auto early_copy = retry_after_damage([&] { return harness->rebuild_copy("/early"); });
    if (early_copy) lost_count += expect_exact_or_lost(**early_copy);
    EXPECT_TRUE(early_copy || path.contains("/segment")) << early_copy.error().message;

    if (seed % 2 == 0) harness->pins.erase(std::prev(harness->pins.end()));
    ASSERT_OK(harness->append_batches(20));
    harness->trim_point = harness->model.get_highest_gsn();
    ASSERT_OK(retry_after_damage([&] { return harness->finish_maintenance(); }));
    expect_exact_or_lost(*harness->journal);
    const auto late_copy = retry_after_damage([&] { return harness->rebuild_copy("/late"); });
    ASSERT_OK(late_copy);
    expect_exact_or_lost(**late_copy);
  }
  EXPECT_GT(lost_count, 0);
}

TEST_F(JournalRepairTest, DamagedIndexLosesNothingWithoutAPeer) {
  for (int seed = 0; seed < 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    create_copies(seed);
    for (const std::string& path : list_files("/index-")) {
      if (const auto offset = draw_used_offset(*harness, path)) harness->file_system.flip_bit(path, *offset);
    }
    ASSERT_OK(harness->open());
    harness->journal->set_accepts_losses(true);
    expect_exact_or_corruption();
    harness->trim_point = later_trim_point;
    ASSERT_OK(repair_all_damage());
    ASSERT_OK(harness->check_journal(*harness->journal));
    EXPECT_FALSE(harness->journal->has_lost_data());
  }
}

TEST_F(JournalRepairTest, RepairsLayers) {
  for (const bool has_peer_trimmed : {false, true}) {
    EXPECT_EQ(count_repaired_bit_flips(kLayerData, has_peer_trimmed, 15), 15);
  }
}

TEST_F(JournalRepairTest, RestoresEveryPageOfALayerIndexWithoutAPeer) {
  create_copies(4);
  for (const std::string& path : list_files("/layer-")) {
    const uint64_t page_count = harness->file_system.get_content(path).get_size() / journal::kIndexPageBytes;
    for (uint64_t page_index = 0; page_index < page_count; ++page_index) {
      harness->file_system.flip_bit(path, page_index * journal::kIndexPageBytes + harness->random.draw_below(200));
      harness->cache = make_journal_cache(0);
      ASSERT_OK(harness->open());
      ASSERT_OK(harness->check_journal(*harness->journal));
      ASSERT_OK(harness->scrub());
    }
  }
  EXPECT_EQ(harness->journal->get_repair_request(), std::nullopt);
}

// The peer has released the newer pins already, so it cannot send their images.
TEST_F(JournalRepairTest, RepairsOlderPinAfterNewerPinsHaveEnded) {
  for (int seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    create_copies(seed);
    for (int count = 0; count < 3; ++count) harness->pins.insert(harness->draw_readable_gsn());
    later_trim_point = harness->model.get_highest_gsn();
    trim_peer();
    ASSERT_OK(harness->finish_maintenance());
    harness->pins.erase(std::next(harness->pins.begin()), harness->pins.end());
    trim_peer();
    for (const std::string& path : list_files(kLayerData)) {
      const std::optional<uint64_t> offset = draw_used_offset(*harness, path);
      if (offset) harness->file_system.flip_bit(path, *offset);
    }
    expect_exact_or_corruption();
    ASSERT_OK(repair_all_damage());
    ASSERT_OK(harness->check_journal(*harness->journal));
  }
}

// Damage to a segment's header, or to a batch header that is not indexed or that the peer has trimmed, needs a rebuild.
TEST_F(JournalRepairTest, RepairsSegments) {
  EXPECT_GE(count_repaired_bit_flips("/segment-", false, 30), 24);
  EXPECT_GE(count_repaired_bit_flips("/segment-", true, 30), 24);
}

TEST_F(JournalRepairTest, RebuildsIndexFromLog) { EXPECT_EQ(count_repaired_bit_flips("/index-", false, 10), 10); }

TEST_F(JournalRepairTest, RefusesDamagedMetadata) {
  EXPECT_EQ(count_repaired_bit_flips("/manifest", false, 2), 0);
  create_copies(1);
  const std::string path = list_files("/layer-").front();
  harness->file_system.flip_bit(path, harness->file_system.get_content(path).get_size() - 1);
  EXPECT_TRUE(has_error_code(harness->open(), ErrorCode::kCorruption));
}

TEST_F(JournalRepairTest, ScrubRewritesDamagedMetadataOfOpenJournal) {
  create_copies(1);
  for (const char* name : {"/manifest", "/layer-"}) {
    for (const std::string& path : list_files(name))
      harness->file_system.flip_bit(path, harness->file_system.get_content(path).get_size() - 3);
  }
  ASSERT_OK(harness->scrub());
  ASSERT_OK(harness->open());
  ASSERT_OK(harness->check_journal(*harness->journal));
}

TEST_F(JournalRepairTest, DetectsEveryLostTruncatedOrZeroedFile) {
  create_copies(2);
  MemoryFileSystem& file_system = harness->file_system;
  const MemoryFileSystem::Snapshot intact = file_system.take_snapshot(JournalHarness::kDirectory);
  for (const std::string& path : list_files("/")) {
    if (path.contains("spare-")) continue;
    for (const std::string_view fault : {"lost", "truncated", "zeroed"}) {
      SCOPED_TRACE(fmt::format("path={} fault={}", path, fault));
      harness->journal.reset();
      file_system.restore_snapshot(JournalHarness::kDirectory, intact);
      const auto file = file_system.open_file(path, OpenMode::kExisting).value();
      const uint64_t size_bytes = file->get_attributes()->size_bytes;
      // Bytes past the end read as zeros, which is all that a small index run has after its first items.
      const uint64_t kept_bytes = std::min<uint64_t>(size_bytes / 2, path.contains("index-") ? 32 : 600);
      ASSERT_OK(fault == "lost"        ? file_system.remove_path(path)
                : fault == "truncated" ? file->resize(kept_bytes)
                                       : file->write_zeros({0, size_bytes}, true));
      Status status = harness->open();
      if (status) {
        expect_exact_or_corruption();
        status = harness->scrub();
      }
      EXPECT_TRUE(has_error_code(status, ErrorCode::kCorruption));
    }
  }
}

TEST_F(JournalRepairTest, FlippedByteInLastCommitIsNotTreatedAsTornTail) {
  create_copies(3);
  const Gsn gsn{harness->model.get_highest_gsn().term + 1, 1};
  const uint64_t epoch = harness->journal->get_summary().position().epoch();
  BatchBuilder builder;
  builder.add_write({gsn}, 1, 0, Buffer::copy_from(to_bytes("last commit")));
  const Batch batch = builder.build(
      {.epoch = epoch, .sequence = harness->journal->get_summary().position().sequence() + 1, .term = gsn.term});
  ASSERT_OK(harness->journal->append({&batch, 1}));
  ASSERT_OK(peer->append({&batch, 1}));
  const std::string path = list_files("/segment-").back();
  std::string content(harness->file_system.get_content(path).get_size(), 0);
  ASSERT_OK(harness->file_system.open_file(path, OpenMode::kExisting)
                .value()
                ->read(0, {reinterpret_cast<uint8_t*>(content.data()), content.size()}));
  harness->file_system.flip_bit(path, content.find("last commit"));

  harness->journal = StreamJournal::open(harness->file_system, JournalHarness::kDirectory, harness->cache).value();
  EXPECT_EQ(from_proto(harness->journal->get_summary().highest_gsn()), gsn);
  std::array<uint8_t, 11> bytes{};
  EXPECT_TRUE(has_error_code(harness->journal->read(1, gsn, 0, bytes), ErrorCode::kCorruption));
  ASSERT_OK(repair_all_damage());
  ASSERT_OK(harness->journal->read(1, gsn, 0, bytes));
  EXPECT_EQ(to_text(bytes), "last commit");
}

}  // namespace
}  // namespace tidemark
