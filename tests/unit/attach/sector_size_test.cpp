#include "attach/sector_size.h"

#include "unit/attach/attach_fixture.h"

namespace tidemark::attach {
namespace {

// The export has an MBR with one partition of 16 sectors, at sector 8.
class SectorSizeTest : public AttachFixture {
 protected:
  static constexpr uint64_t kTypeOffset = 450;
  static constexpr uint64_t kSectorCountOffset = 458;

  void SetUp() override {
    AttachFixture::SetUp();
    write_content(510, "\x55\xaa");
    write_content(kTypeOffset, "\x83");
    write_content(454, "\x08");
    write_content(kSectorCountOffset, "\x10");
  }

  void write_content(uint64_t offset, std::string_view bytes) const {
    std::ranges::copy(to_bytes(bytes), catalog.content.get_span().subspan(offset).begin());
  }

  std::optional<uint32_t> detect_size() {
    const auto server = start_server("server", catalog);
    const auto socket = get_value(run_task(connect_to_server(*runtime, get_address("server"))));
    get_value(run_task(select_export(*socket, {.name = "disk"})));
    const auto sector_bytes = get_value(run_task(read_gpt_sector_size(*socket)));
    expect_content(*socket, 510, "\x55\xaa");
    return sector_bytes;
  }
};

TEST_F(SectorSizeTest, FollowsTheGptHeader) {
  write_content(4096, "EFI PART");
  EXPECT_EQ(detect_size(), std::nullopt);
  write_content(kTypeOffset, "\xee");
  EXPECT_EQ(detect_size(), 4096U);
  write_content(512, "EFI PART");
  EXPECT_EQ(detect_size(), 512U);
}

}  // namespace
}  // namespace tidemark::attach
