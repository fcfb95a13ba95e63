#include "attach/sector_size.h"

#include <array>

#include "base/object_bytes.h"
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

struct Signature {
  uint64_t offset;
  std::string_view bytes;
};

// ext4, XFS, btrfs, LVM, md, LUKS and NTFS.
constexpr auto kContentSignatures = std::to_array<Signature>({{1080, "\x53\xef"},
                                                              {0, "XFSB"},
                                                              {65600, "_BHRfS_M"},
                                                              {512, "LABELONE"},
                                                              {4096, "\xfc\x4e\x2b\xa9"},
                                                              {0, "LUKS\xba\xbe"},
                                                              {3, "NTFS    "}});

// `destination` is unchanged if the server fails the read, as it does beyond the export's end.
Task<Status> read_export(ByteStream& stream, uint64_t offset, MutableByteSpan destination) {
  const nbd::Request request{nbd::kRequestMagic, 0, nbd::kCommandRead, 0, offset, destination.size()};
  CO_RETURN_IF_ERROR(co_await write_bytes(stream, get_object_bytes(request)));
  nbd::SimpleReply reply{};
  CO_RETURN_IF_ERROR(co_await read_exactly(stream, get_mutable_object_bytes(reply)));
  if (reply.error != 0) co_return Status();
  co_return co_await read_exactly(stream, destination);
}

Task<Result<bool>> has_signature(ByteStream& stream, Signature signature) {
  const Buffer data = Buffer::allocate_zeros(signature.bytes.size());
  CO_RETURN_IF_ERROR(co_await read_export(stream, signature.offset, data.get_span()));
  co_return to_text(data.get_span()) == signature.bytes;
}

// Only the content of its partitions shows the unit of a table without a GPT.
Task<Result<bool>> matches_sector_size(ByteStream& stream, MasterBootRecord record, uint64_t sector_bytes) {
  if (std::ranges::count(record.entries, kProtectiveType, &PartitionEntry::type) > 0)
    co_return co_await has_signature(stream, {sector_bytes, kGptSignature});
  for (const PartitionEntry& entry : record.entries) {
    if (entry.sector_count == 0) continue;
    for (const Signature& signature : kContentSignatures) {
      const Signature located{entry.first_sector * sector_bytes + signature.offset, signature.bytes};
      CO_ASSIGN_OR_RETURN(const bool is_found, co_await has_signature(stream, located));
      if (is_found) co_return true;
    }
  }
  co_return false;
}

}  // namespace

Task<Result<uint32_t>> detect_sector_size(ByteStream& stream, uint64_t size_bytes) {
  MasterBootRecord record{};
  CO_RETURN_IF_ERROR(co_await read_export(stream, 0, get_mutable_object_bytes(record)));
  const auto fits_with_large_sectors = [size_bytes](const PartitionEntry& entry) {
    return entry.type == kProtectiveType ||
           uint64_t{entry.first_sector} + entry.sector_count <= size_bytes / kLargeSectorBytes;
  };
  if (record.signature != kBootSignature || !std::ranges::all_of(record.entries, fits_with_large_sectors))
    co_return kDefaultSectorBytes;
  for (const uint32_t sector_bytes : std::array{kDefaultSectorBytes, kLargeSectorBytes}) {
    CO_ASSIGN_OR_RETURN(const bool is_match, co_await matches_sector_size(stream, record, sector_bytes));
    if (is_match) co_return sector_bytes;
  }
  co_return kDefaultSectorBytes;
}

}  // namespace tidemark::attach
