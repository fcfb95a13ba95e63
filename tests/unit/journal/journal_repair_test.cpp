// Damaged files: no wrong byte is returned, and a peer or the log repairs them.
#include "journal/frames/frame_scanner.h"
#include "journal/integrity/lost_data.h"
#include "journal_harness.h"
#include "protocol/stream_summary.h"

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

  std::vector<uint64_t> list_batch_offsets(const std::string& path) {
    const std::string text = read_file_text(harness->file_system, path);
    std::vector<uint64_t> offsets;
    for (size_t offset = text.find("TMB1"); offset != std::string::npos; offset = text.find("TMB1", offset + 1))
      offsets.push_back(offset);
    return offsets;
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

// Damage to a batch header that is not indexed or that the peer has trimmed, needs a rebuild.
TEST_F(JournalRepairTest, RepairsSegments) {
  EXPECT_GE(count_repaired_bit_flips("/segment-", false, 30), 24);
  EXPECT_GE(count_repaired_bit_flips("/segment-", true, 30), 24);
}

// The footer locates the damaged span, and cannot be rebuilt from a log with a damaged header.
TEST_F(JournalRepairTest, RepairsABatchHeaderAfterAPowerLoss) {
  for (int seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    create_copies(seed);
    harness->file_system.lose_power();
    peer = StreamJournal::open(harness->file_system, "/peer", harness->cache).value();
    const std::string path = list_files("/segment-").end()[-2];
    harness->file_system.flip_bit(path, list_batch_offsets(path).front());
    ASSERT_OK(harness->open());
    ASSERT_OK(repair_all_damage());
    ASSERT_OK(harness->check_journal(*harness->journal));
  }
}

class WatermarkRepairTest : public JournalRepairTest {
 protected:
  // Scans a batch whose header has a flipped bit at `header_offset`, and the watermark frame that follows it.
  int count_valid_frames(size_t header_offset) {
    const Batch first = BatchBuilder().build({.epoch = 1, .sequence = 1});
    const Batch second = journal::expand_watermark_frame(first.get_header(), {});
    const journal::Frame first_frame{0, first};
    BufferChain chain;
    journal::encode_frame(1, first_frame, chain);
    journal::encode_frame(1, {first_frame.get_end_offset(), second, journal::WatermarkFrame()}, chain);
    const Buffer bytes = concatenate_buffers(chain);
    harness.emplace(1);
    EXPECT_TRUE(harness->open());
    const auto segment =
        journal::Segment::open({harness->file_system, harness->cache, JournalHarness::kDirectory}, {.id = 1});
    EXPECT_TRUE(segment.file->open().value()->write(0, bytes.get_span()));
    harness->file_system.flip_bit(segment.file->get_path(), sizeof(journal::FrameHeader) + header_offset);
    int frame_count = 0;
    EXPECT_TRUE(journal::visit_valid_frames(segment, {0, bytes.size()}, [&](const journal::Frame& frame) {
      EXPECT_EQ(to_text(frame.batch.get_bytes().get_span()), to_text(second.get_bytes().get_span()));
      ++frame_count;
      return true;
    }));
    return frame_count;
  }
};

TEST_F(WatermarkRepairTest, WatermarkFrameIsReadableUnlessAnInheritedFieldIsCorrupt) {
  for (size_t offset = 0; offset < sizeof(BatchHeader); ++offset)
    EXPECT_EQ(count_valid_frames(offset), offset < offsetof(BatchHeader, flags) ? 1 : 0) << "offset=" << offset;
}

TEST_F(JournalRepairTest, RebuildsIndexFromLog) { EXPECT_EQ(count_repaired_bit_flips("/index-", false, 10), 10); }

TEST_F(JournalRepairTest, RestoresMetadataFromItsDuplicateAndRefusesDamageOfBoth) {
  using Location = std::pair<std::string, uint64_t>;
  create_copies(1);
  MemoryFileSystem& file_system = harness->file_system;
  const std::string layer_path = list_files("/layer-").front();
  const uint64_t layer_bytes = file_system.get_content(layer_path).get_size();
  std::vector<std::array<Location, 2>> location_pairs{
      {{{"/copy/manifest", 9}, {"/copy/manifest.duplicate", 9}}},
      {{{layer_path, layer_bytes - 4097}, {layer_path, layer_bytes - 1}}}};
  for (const uint64_t offset : {0, 512}) {
    const std::string path = list_files("/segment-").back();
    location_pairs.push_back({{{path, offset}, {path, 4096 + std::min<uint64_t>(offset, 24)}}});
  }
  const MemoryFileSystem::Snapshot intact = file_system.take_snapshot(JournalHarness::kDirectory);
  for (const auto& locations : location_pairs) {
    SCOPED_TRACE(fmt::format("path={} offset={}", locations[0].first, locations[0].second));
    harness->journal.reset();
    file_system.restore_snapshot(JournalHarness::kDirectory, intact);
    // Each round needs what the previous one has restored.
    for (const size_t index : {0, 1, 0}) {
      file_system.flip_bit(locations.at(index).first, locations.at(index).second);
      ASSERT_OK(harness->open());
      ASSERT_OK(harness->check_journal(*harness->journal));
      ASSERT_OK(harness->scrub());
    }
    for (const auto& [path, offset] : locations) file_system.flip_bit(path, offset);
    EXPECT_TRUE(has_error_code(harness->open(), ErrorCode::kCorruption));
  }
}

TEST_F(JournalRepairTest, LossOfTheFirstSectorOfEverySegmentLosesNothing) {
  create_copies(1);
  for (const std::string& path : list_files("/segment-"))
    ASSERT_OK(harness->file_system.open_file(path, OpenMode::kExisting).value()->write_zeros({0, 4096}, false));
  ASSERT_OK(harness->open());
  const auto rebuilt = harness->rebuild_copy("/rebuilt");
  ASSERT_OK(rebuilt);
  ASSERT_OK(harness->check_journal(**rebuilt));
  ASSERT_OK(harness->scrub());
}

TEST_F(JournalRepairTest, DamagedBatchAfterADamagedSegmentHeaderIsNotTreatedAsTornTail) {
  harness.emplace(1, 64 * kMebibyte);
  ASSERT_OK(harness->open());
  ASSERT_OK(harness->append_batches(10));
  const std::string path = list_files("/segment-").back();
  harness->file_system.flip_bit(path, 0);
  harness->file_system.flip_bit(path, list_batch_offsets(path).at(2));
  EXPECT_TRUE(has_error_code(harness->open(), ErrorCode::kCorruption));
}

// The second write replaces half of the first, which the peer has merged away. The parameter is whether the peer's
// second write is one that a salvage has lost.
class OutdatedPeerTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(Divergence, OutdatedPeerTest, testing::Bool());

TEST_P(OutdatedPeerTest, SuppliesAPartlyOverwrittenRecordUnlessItHasDiverged) {
  const auto make_write = [](StreamPosition position, uint64_t index, uint64_t offset, const std::string& data) {
    BatchBuilder builder;
    builder.add_write({{1, index}}, 1, offset, Buffer::copy_from(to_bytes(data)));
    return builder.build({.epoch = position.epoch, .sequence = position.sequence, .term = 1});
  };
  const bool has_diverged = GetParam();
  MemoryFileSystem file_system;
  const auto journal = StreamJournal::open(file_system, "/copy", make_journal_cache(0)).value();
  const auto peer = StreamJournal::open(file_system, "/peer", make_journal_cache(0)).value();
  for (const auto& copy : {journal, peer})
    ASSERT_OK(copy->append(std::array{make_epoch_batch(0, 1), make_write({1, 1}, 1, 0, "first write")}));
  ASSERT_OK(peer->append(std::array{make_write({1, 2}, 2, has_diverged ? 6 : 0, "later")}));
  if (has_diverged) ASSERT_OK(journal->append(std::array{make_epoch_batch(0, 2)}));
  ASSERT_OK(journal->append(
      std::array{make_write(has_diverged ? StreamPosition{2, 1} : StreamPosition{1, 2}, 2, 0, "later")}));
  ASSERT_OK(journal->append(std::array{make_epoch_batch(0, 3), make_write({3, 1}, 3, 11, "s")}));
  while (peer->run_maintenance({1, 2}, {}).value()) continue;
  while (journal->run_maintenance({1, 3}, {}).value()) continue;
  for (const std::string& path : file_system.list_files("/copy")) {
    const size_t offset = read_file_text(file_system, path).find("write");
    if (offset != std::string::npos) file_system.flip_bit(path, offset);
  }

  std::array<uint8_t, 12> bytes{};
  ASSERT_TRUE(has_error_code(journal->read(1, {1, 3}, 0, bytes), ErrorCode::kCorruption));
  const std::string request = journal->get_repair_request().value();
  const Status status = journal->apply_repair(request, peer->read_repair_data(request, /*is_current=*/false).value());
  ASSERT_EQ(has_error_code(status, ErrorCode::kCorruption), has_diverged);
  if (has_diverged) return;
  ASSERT_OK(journal->read(1, {1, 3}, 0, bytes));
  EXPECT_EQ(to_text(bytes), "later writes");
}

// Each copy loses one sector of its log. The repair must be complete unless both lack a part of one batch, or nothing
// follows the damage that could confirm the peer's batches.
TEST_F(JournalRepairTest, UnopenedCopiesRepairEachOtherExactly) {
  int repairable_count = 0;
  for (int seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    harness.emplace(seed, 64 * kMebibyte);
    MemoryFileSystem& file_system = harness->file_system;
    ASSERT_OK(harness->open());
    ASSERT_OK(harness->append_batches(30));
    harness->journal.reset();
    file_system.restore_snapshot("/peer", file_system.take_snapshot("/copy"));
    std::set<ptrdiff_t> damaged_batch_numbers;
    bool is_repairable = true;
    for (const std::string directory : {"/copy", "/peer"}) {
      const std::string path = directory + "/segment-0000000001";
      const std::vector<uint64_t> offsets = list_batch_offsets(path);
      const Extent sector{round_down(harness->random.draw_element(offsets), uint64_t{4096}), 4096};
      ASSERT_OK(file_system.open_file(path, OpenMode::kExisting).value()->write_zeros(sector, false));
      const auto get_batch_number = [&](uint64_t offset) {
        return std::ranges::upper_bound(offsets, offset + sizeof(journal::FrameHeader)) - offsets.begin();
      };
      for (auto number = get_batch_number(sector.offset); number <= get_batch_number(sector.get_end() - 1); ++number)
        is_repairable &= damaged_batch_numbers.insert(number).second && number != std::ssize(offsets);
    }
    ASSERT_OK(repair_unopened_journal(file_system, "/peer", "/copy"));
    ASSERT_OK(repair_unopened_journal(file_system, "/copy", "/peer"));
    const Status status = harness->open();
    if (!is_repairable && has_error_code(status, ErrorCode::kCorruption)) continue;
    ASSERT_OK(status);
    expect_exact_or_corruption();
    if (!is_repairable) continue;
    ASSERT_OK(harness->scrub());
    ++repairable_count;
  }
  EXPECT_GT(repairable_count, 30);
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
      EXPECT_TRUE(path.contains("/manifest") ? status.has_value() : has_error_code(status, ErrorCode::kCorruption));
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
  harness->file_system.flip_bit(path, read_file_text(harness->file_system, path).find("last commit"));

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
