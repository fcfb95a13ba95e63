#include "attach/sector_size.h"

#include <array>

#include "base/object_bytes.h"
#include "nbd/block_device.h"
#include "nbd/nbd_protocol.h"

namespace tidemark::attach {
namespace {

constexpr uint32_t kLargeSectorBytes = 4096;
constexpr uint16_t kBootSignature = 0xaa55;
constexpr uint8_t kProtectiveType = 0xee;
constexpr std::string_view kGptSignature = "EFI PART";

struct PartitionEntry {
  std::array<uint8_t, 4> status_and_first_address;
  uint8_t type;
  std::array<uint8_t, 3> last_address;
  boost::endian::little_uint32_t first_sector;
  boost::endian::little_uint32_t sector_count;
};

struct MasterBootRecord {
  std::array<uint8_t, 446> code;
  std::array<PartitionEntry, 4> entries;
  boost::endian::little_uint16_t signature;
};
static_assert(sizeof(MasterBootRecord) == kDefaultSectorBytes);

// `destination` is unchanged if the server fails the read, as it does beyond the export's end.
Task<Status> read_export(ByteStream& stream, uint64_t offset, MutableByteSpan destination) {
  const nbd::Request request{nbd::kRequestMagic, 0, nbd::kCommandRead, 0, offset, destination.size()};
  CO_RETURN_IF_ERROR(co_await write_bytes(stream, get_object_bytes(request)));
  nbd::SimpleReply reply{};
  CO_RETURN_IF_ERROR(co_await read_exactly(stream, get_mutable_object_bytes(reply)));
  if (reply.error != 0) co_return Status();
  co_return co_await read_exactly(stream, destination);
}

}  // namespace

Task<Result<std::optional<uint32_t>>> read_gpt_sector_size(ByteStream& stream) {
  MasterBootRecord record{};
  CO_RETURN_IF_ERROR(co_await read_export(stream, 0, get_mutable_object_bytes(record)));
  if (record.signature != kBootSignature ||
      std::ranges::count(record.entries, kProtectiveType, &PartitionEntry::type) == 0)
    co_return std::nullopt;
  for (const uint32_t sector_bytes : std::array{kDefaultSectorBytes, kLargeSectorBytes}) {
    const Buffer signature = Buffer::allocate_zeros(kGptSignature.size());
    CO_RETURN_IF_ERROR(co_await read_export(stream, sector_bytes, signature.get_span()));
    if (to_text(signature.get_span()) == kGptSignature) co_return sector_bytes;
  }
  co_return std::nullopt;
}

}  // namespace tidemark::attach
