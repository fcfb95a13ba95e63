#include "journal/image_overlay.h"

#include "journal_harness.h"

namespace tidemark {
namespace {

constexpr uint64_t kBlockBytes = 4096;
constexpr Extent kWindow{16 * kMebibyte - 32 * kKibibyte, 64 * kKibibyte};

uint8_t get_base_byte(uint64_t offset) { return static_cast<uint8_t>(offset % 251 + 1); }

Status read_base(uint64_t offset, MutableByteSpan destination) {
  for (uint8_t& byte : destination) byte = get_base_byte(offset++);
  return {};
}

class ImageOverlayTest : public testing::Test {
 protected:
  using Image = std::vector<uint8_t>;

  void SetUp() override { ASSERT_OK(open()); }

  Status open() {
    ASSIGN_OR_RETURN(overlay, ImageOverlay::open(file_system, "/overlay", make_journal_cache(0), read_base));
    return {};
  }

  Image read_window() {
    Image image(kWindow.length);
    const Status status = overlay->read(kWindow.offset, image);
    EXPECT_TRUE(status) << status.error().message;
    return image;
  }

  // Applies the write to `image` even if it fails.
  Status write_randomly(Image& image) {
    const auto alignment = random.draw_choice<uint64_t>({1, 512, kBlockBytes});
    const uint64_t start = round_down(random.draw_below(kWindow.length), alignment);
    const uint64_t length = std::min(kWindow.length - start, round_up(random.draw_between(1, 10000), alignment));
    const MutableByteSpan bytes = MutableByteSpan(image).subspan(start, length);
    const bool is_zeros = random.draw_boolean(0.2);
    for (uint8_t& byte : bytes) byte = is_zeros ? 0 : random.draw_bits();
    return is_zeros ? overlay->write_zeros({kWindow.offset + start, length})
                    : overlay->write(kWindow.offset + start, bytes);
  }

  MemoryFileSystem file_system{1};
  SeededRandom random{2};
  std::shared_ptr<ImageOverlay> overlay;
};

TEST_F(ImageOverlayTest, FlushedBlockSurvivesAFailedTableSyncAndALaterPowerLoss) {
  const auto write_block = [this](uint8_t value) { return overlay->write(kWindow.offset, Image(kBlockBytes, value)); };
  ASSERT_OK(write_block(1));
  ASSERT_OK(overlay->flush());
  const Image flushed_image = read_window();
  file_system.set_faults({.sync_error_probability = 1, .path_prefix = "/overlay/table"});
  ASSERT_OK(write_block(2));
  ASSERT_FALSE(overlay->flush());
  file_system.set_faults({});
  ASSERT_OK(open());
  // This write must not reuse the slot that the table on the disk selects.
  ASSERT_OK(write_block(3));
  for (const std::string& path : file_system.list_files("/overlay")) file_system.write_back(path);
  file_system.lose_power(PowerLossMode::kDropAll);
  ASSERT_OK(open());
  EXPECT_EQ(read_window(), flushed_image);
}

TEST_F(ImageOverlayTest, EachBlockHoldsFlushedOrLaterContentAfterPowerLoss) {
  Image image(kWindow.length);
  ASSERT_OK(read_base(kWindow.offset, image));
  for (int round = 0; round < 300; ++round) {
    std::vector<Image> allowed_images{image};
    file_system.halt_after(random.draw_below(40));
    while (true) {
      const Status status = write_randomly(image);
      allowed_images.push_back(image);
      if (!status || file_system.is_halted()) break;
      ASSERT_EQ(read_window(), image);
      if (random.draw_boolean(0.2) && overlay->flush()) allowed_images = {image};
    }
    file_system.lose_power();
    ASSERT_OK(open());
    image = read_window();
    for (uint64_t start = 0; start < kWindow.length; start += kBlockBytes) {
      ASSERT_TRUE(std::ranges::any_of(allowed_images,
                                      [&](const Image& allowed) {
                                        return std::memcmp(allowed.data() + start, image.data() + start, kBlockBytes) ==
                                               0;
                                      }))
          << "round=" << round << " start=" << start;
    }
  }
}

TEST_F(ImageOverlayTest, ListsWrittenExtentsAndStoresLongZerosCompactly) {
  const Extent discarded{kGibibyte, 64 * kGibibyte};
  ASSERT_OK(overlay->write(5000, to_bytes("data")));
  ASSERT_OK(overlay->write_zeros(discarded));
  ASSERT_OK(overlay->write(2 * kGibibyte + 1, to_bytes("x")));
  ASSERT_OK(overlay->flush());
  ASSERT_OK(open());

  EXPECT_EQ(overlay->list_written_extents(0, 10), (std::vector<Extent>{{kBlockBytes, kBlockBytes}, discarded}));
  EXPECT_EQ(overlay->list_written_extents(0, 1), (std::vector<Extent>{{kBlockBytes, kBlockBytes}}));
  EXPECT_EQ(overlay->list_written_extents(discarded.get_end(), 10), std::vector<Extent>());
  EXPECT_GE(overlay->get_allocated_bytes(), 2 * kBlockBytes);
  EXPECT_LT(overlay->get_allocated_bytes(), 100 * kKibibyte);
  std::array<uint8_t, 3> bytes{};
  ASSERT_OK(overlay->read(2 * kGibibyte, bytes));
  EXPECT_EQ(bytes, (std::array<uint8_t, 3>{0, 'x', 0}));
  ASSERT_OK(overlay->read(discarded.get_end() - 2, bytes));
  EXPECT_EQ(bytes, (std::array<uint8_t, 3>{0, 0, get_base_byte(discarded.get_end())}));
}

TEST_F(ImageOverlayTest, DetectsDamageInsteadOfReadingBase) {
  ASSERT_OK(overlay->write(0, to_bytes("data")));
  ASSERT_OK(overlay->flush());
  const MemoryFileSystem::Snapshot intact = file_system.take_snapshot("/overlay");
  for (const std::string& path : file_system.list_files("/overlay")) {
    for (const bool is_lost : {false, true}) {
      file_system.restore_snapshot("/overlay", intact);
      file_system.flip_bit(path, 1);
      if (is_lost) ASSERT_OK(file_system.remove_path(path));
      Status status = open();
      std::array<uint8_t, 4> bytes{};
      if (status) status = overlay->read(0, bytes);
      EXPECT_TRUE(has_error_code(status, ErrorCode::kCorruption)) << path;
    }
  }
}

TEST_F(ImageOverlayTest, RefusesWritesAfterFailedSync) {
  ASSERT_OK(overlay->write(0, to_bytes("data")));
  file_system.set_faults({.sync_error_probability = 1});
  EXPECT_FALSE(overlay->flush());
  file_system.set_faults({});
  EXPECT_FALSE(overlay->flush());
  EXPECT_FALSE(overlay->write(0, to_bytes("data")));
}

}  // namespace
}  // namespace tidemark
