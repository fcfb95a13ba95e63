#include "recovery/legacy/overlay_conversion.h"

#include <charconv>

#include "base/checksum.h"
#include "base/units.h"
#include "journal/index/index_entry.h"
#include "journal/legacy/block_store.h"
#include "journal/log/delta_codec.h"
#include "journal/stream_journal.h"
#include "protocol/compression.h"
#include "protocol/stream_summary.h"

namespace tidemark::journal {
namespace {

constexpr std::string_view kOverlaysName = "overlays";
constexpr std::string_view kListName = "list";
constexpr uint64_t kFirstVersionEpoch = uint64_t{1} << 62;
// Of copies with one version, the one with more overlays is preferred, and then the one without corrupt blocks.
constexpr uint64_t kEpochsPerVersion = 64;
constexpr uint64_t kBatchBytes = 4 * kMebibyte;
// For the record headers, the index and the unused end of a segment.
constexpr uint64_t kSpaceMarginDivisor = 8;
// With more corrupt blocks, all become lost records. A journal repairs only up to kMaximumDamageCount records.
constexpr uint64_t kMaximumRepairableBlockCount = 128;

// Consecutive blocks of one volume.
struct Run {
  VolumeId volume_id = 0;
  Extent extent;
  Buffer data;  // Empty for zeros and for lost blocks.
  bool is_lost = false;
  std::optional<uint32_t> expected_checksum;  // Of a lost run of one block, if its table entry is intact.
};
using RunConsumer = std::function<Status(const Run&)>;
using OverlayStores = std::map<VolumeId, std::shared_ptr<BlockStore>>;

std::string get_overlays_path(const std::string& copy_directory) {
  return fmt::format("{}/{}", copy_directory, kOverlaysName);
}

std::string format_overlay_name(const pb::LegacyOverlay::Id& id) {
  return fmt::format("{}+{}+{}", id.volume_id(), from_proto(id.at()), id.image_id());
}

std::optional<pb::LegacyOverlay::Id> parse_overlay_name(std::string_view name) {
  const size_t first_separator = name.find('+');
  const size_t second_separator = name.find('+', first_separator + 1);
  if (second_separator == std::string_view::npos) return std::nullopt;
  VolumeId volume_id = 0;
  const Result<Gsn> at = parse_gsn(name.substr(first_separator + 1, second_separator - first_separator - 1));
  if (!at || std::from_chars(name.begin(), name.begin() + first_separator, volume_id).ec != std::errc()) {
    return std::nullopt;
  }
  pb::LegacyOverlay::Id id;
  id.set_image_id(std::string(name.substr(second_separator + 1)));
  id.set_volume_id(volume_id);
  *id.mutable_at() = to_proto(*at);
  return id;
}

Status move_image_overlays(FileSystem& file_system, const std::string& source, const std::string& destination,
                           const pb::LegacyOverlayList& list) {
  RETURN_IF_ERROR(file_system.create_directories(destination));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(destination));
  // After a crash, `list` lacks the unlisted overlays that have already moved.
  if (!std::ranges::binary_search(names, kListName))
    RETURN_IF_ERROR(write_metadata_file(file_system, fmt::format("{}/{}", destination, kListName), list));
  for (const pb::LegacyOverlay& overlay : list.overlays()) {
    const std::string name = format_overlay_name(overlay.id());
    if (std::ranges::binary_search(names, name)) continue;
    const Status status =
        file_system.rename_path(fmt::format("{}/{}", source, name), fmt::format("{}/{}", destination, name));
    if (!has_error_code(status, ErrorCode::kNotFound)) RETURN_IF_ERROR(status);
  }
  return file_system.sync_directory(destination);
}

Result<OverlayStores> open_overlays(const Directory& directory, const pb::LegacyOverlayList& list) {
  OverlayStores stores;
  for (const pb::LegacyOverlay& overlay : list.overlays()) {
    const Directory overlay_directory = directory.get_subdirectory(format_overlay_name(overlay.id()));
    ASSIGN_OR_RETURN(const auto store, BlockStore::open(overlay_directory, [](VolumeId, Extent) {}));
    ASSIGN_OR_RETURN(const bool has_revision, store->load_revision(0));
    if (overlay.is_incomplete() || (has_revision && store->get_revision() < overlay.table_revision())) {
      return make_error(ErrorCode::kCorruption, "path={} lacks writes up to version={}", overlay_directory.path,
                        overlay.version());
    }
    stores[overlay.id().volume_id()] = store;
  }
  return stores;
}

Status check_space(const Directory& directory, const OverlayStores& stores, uint64_t spare_bytes) {
  uint64_t required_bytes = 0;
  for (const auto& [volume_id, store] : stores) required_bytes += store->get_allocated_bytes();
  required_bytes += required_bytes / kSpaceMarginDivisor;
  if (spare_bytes >= required_bytes) return {};
  return make_error(ErrorCode::kUnavailable, "the conversion of path={} needs {} more disk space", directory.path,
                    format_size(required_bytes - spare_bytes));
}

Status read_data_run(BlockStore& store, VolumeId volume_id, Extent extent, const RunConsumer& consume) {
  const Buffer data = Buffer::allocate(extent.length);
  const Status status = store.read(0, extent.offset, data.get_span());
  if (status) return consume({volume_id, extent, data});
  if (status.error().code != ErrorCode::kCorruption && status.error().code != ErrorCode::kLostData) return status;
  if (extent.length == kBlockBytes) {
    Run run{volume_id, extent, {}, /*is_lost=*/true};
    if (status.error().code == ErrorCode::kCorruption) {
      ASSIGN_OR_RETURN(run.expected_checksum, store.read_block_checksum(0, extent.offset));
    }
    return consume(run);
  }
  for (const Extent block : split_extent(extent, kBlockBytes))
    RETURN_IF_ERROR(read_data_run(store, volume_id, block, consume));
  return {};
}

// `range` consists of whole table sectors. All blocks of a corrupt one are lost.
Status read_runs(BlockStore& store, VolumeId volume_id, Extent range, const RunConsumer& consume) {
  const Result<ExtentListing> written = store.list_extents(0, range, BlockFilter::kDataAndZeros);
  if (has_error_code(written, ErrorCode::kCorruption)) {
    if (range.length == kSectorCoverageBytes) return consume({volume_id, range, {}, /*is_lost=*/true});
    for (const Extent sector : split_extent(range, kSectorCoverageBytes))
      RETURN_IF_ERROR(read_runs(store, volume_id, sector, consume));
    return {};
  }
  RETURN_IF_ERROR(written);
  ASSIGN_OR_RETURN(const ExtentListing data, store.list_extents(0, range, BlockFilter::kData));
  ExtentSet zeros = make_extent_set(written->extents);
  for (const Extent extent : data.extents) {
    zeros.remove(extent);
    for (const Extent part : split_extent(extent, kMaximumRecordDataBytes))
      RETURN_IF_ERROR(read_data_run(store, volume_id, part, consume));
  }
  for (const Extent extent : zeros.list_extents()) RETURN_IF_ERROR(consume({volume_id, extent}));
  return {};
}

Status read_all_runs(const OverlayStores& stores, const RunConsumer& consume) {
  for (const auto& [volume_id, store] : stores) {
    for (auto chunk = store->find_next_chunk(0, 0); chunk;
         chunk = store->find_next_chunk(0, chunk->offset + kChunkBytes))
      RETURN_IF_ERROR(read_runs(*store, volume_id, {chunk->offset, kChunkBytes}, consume));
  }
  return {};
}

// Passes each block of a run with data to `consume` separately, and any other run whole.
Status split_data_run(const Run& run, const RunConsumer& consume) {
  if (run.data.empty()) return consume(run);
  for (const Extent block : split_extent(run.extent, kBlockBytes))
    RETURN_IF_ERROR(consume({run.volume_id, block, run.data.get_slice(block.offset - run.extent.offset, kBlockBytes)}));
  return {};
}

uint64_t hash_fields(const std::array<uint64_t, 6>& fields) {
  return std::bit_cast<std::array<uint64_t, 2>>(compute_content_hash(get_object_bytes(fields)))[0];
}

struct RunDigest {
  bool operator==(const RunDigest&) const = default;
  bool is_repairable() const { return corrupt_block_count != 0 && corrupt_block_count <= kMaximumRepairableBlockCount; }

  Status add_run(const Run& run) {
    const auto data_hash = std::bit_cast<std::array<uint64_t, 2>>(compute_content_hash(run.data.get_span()));
    content_hash = hash_fields(
        {content_hash, data_hash[0], run.volume_id, run.extent.offset, run.extent.length, run.is_lost ? 1U : 0U});
    has_lost_run |= run.is_lost;
    if (run.expected_checksum) ++corrupt_block_count;
    return split_data_run(run, std::bind_front(&RunDigest::add_table_entries, this));
  }

  Status add_table_entries(const Run& run) {
    BlockState state = run.is_lost ? BlockState::kLost : BlockState::kZeros;
    if (!run.data.empty() || run.expected_checksum) state = BlockState::kFirstSlot;
    const uint32_t checksum = run.expected_checksum.value_or(compute_crc32c(run.data.get_span()));
    table_hash = hash_fields(
        {table_hash, checksum, run.volume_id, run.extent.offset, run.extent.length, std::to_underlying(state)});
    return {};
  }

  uint64_t table_hash = 0;  // Corrupt blocks do not change it.
  uint64_t content_hash = 0;
  uint64_t corrupt_block_count = 0;
  bool has_lost_run = false;
};

// Gives `record` the checksum `expected_checksum`, and stored bytes that fail it.
void store_damaged_data(EncodedRecord& record, uint32_t expected_checksum) {
  std::array<uint8_t, kBlockBytes> bytes{};
  if (compute_crc32c(bytes) == expected_checksum) bytes[0] = 1;
  record.set_stored_bytes(Buffer::copy_from(bytes), Codec::kNone);
  record.header.data_checksum = record.header.stored_checksum = expected_checksum;
}

// Appends runs as the records of one epoch.
class RunAppender {
 public:
  RunAppender(StreamJournal& journal, StreamId stream_id, uint64_t epoch)
      : journal_(journal), header_{.stream_id = stream_id, .epoch = epoch, .term = epoch} {}

  Status add_run(const Run& run) {
    const Point point{{header_.term, ++last_index_}};
    if (run.is_lost) lost_record_indexes_.push_back(builder_.get_record_count());
    if (run.data.empty()) {
      builder_.add_zeros(point, run.volume_id, run.extent);
    } else {
      builder_.add_write(point, run.volume_id, run.extent.offset, run.data);
    }
    return builder_.get_encoded_bytes() < kBatchBytes ? Status() : append_batch();
  }

  // The GSNs and the batch boundaries do not depend on which blocks are corrupt.
  Status add_repairable_run(const Run& run) {
    if (!run.expected_checksum) return split_data_run(run, std::bind_front(&RunAppender::add_run, this));
    damaged_record_checksums_[builder_.get_record_count()] = *run.expected_checksum;
    return add_run({run.volume_id, run.extent, Buffer::copy_from(std::array<uint8_t, kBlockBytes>{})});
  }

  Status append_batch() {
    if (builder_.is_empty()) return {};
    ++header_.sequence;
    const Batch batch = build_compressed_batch(std::exchange(builder_, {}), header_, Codec::kLz4);
    std::vector<EncodedRecord> records = list_encoded_records(batch);
    for (const size_t index : std::exchange(lost_record_indexes_, {}))
      records[index].header.data_checksum = kLostRecordChecksum;
    for (const auto& [index, checksum] : std::exchange(damaged_record_checksums_, {}))
      store_damaged_data(records[index], checksum);
    ASSIGN_OR_RETURN(const Batch marked_batch, assemble_batch(batch.get_header(), records));
    RETURN_IF_ERROR(journal_.append(std::array{marked_batch}));
    // This moves the index of the sealed segments out of memory.
    RETURN_IF_ERROR(journal_.run_maintenance(Gsn(), {}, {.skips_reencoding = true}));
    return {};
  }

 private:
  StreamJournal& journal_;
  BatchHeader header_;  // Of the last batch.
  BatchBuilder builder_;
  std::vector<size_t> lost_record_indexes_;
  std::map<size_t, uint32_t> damaged_record_checksums_;  // By record index.
  uint64_t last_index_ = 0;
};

uint64_t get_highest_version(const pb::LegacyOverlayList& list) {
  uint64_t version = 0;
  for (const pb::LegacyOverlay& overlay : list.overlays()) version = std::max(version, overlay.version());
  return version;
}

// Checksums alone do not identify the content: all blocks that end with their own CRC32C have the same one.
uint64_t compute_content_epoch(const pb::LegacyOverlayList& list, const RunDigest& digest) {
  const uint64_t hash =
      digest.is_repairable() ? hash_fields({digest.table_hash, get_highest_version(list)}) : digest.content_hash;
  return hash % kFirstVersionEpoch | 1;
}

uint64_t compute_version_epoch(const pb::LegacyOverlayList& list, const RunDigest& digest) {
  const uint64_t overlay_count = std::min<uint64_t>(list.overlays_size(), kEpochsPerVersion / 2 - 1);
  return get_converted_position(get_highest_version(list)).epoch + 2 * overlay_count + (digest.has_lost_run ? 0 : 1);
}

}  // namespace

StreamPosition get_converted_position(uint64_t overlay_version) {
  return {kFirstVersionEpoch +
          kEpochsPerVersion * std::min(overlay_version, kFirstVersionEpoch / kEpochsPerVersion - 1)};
}

bool is_version_epoch(uint64_t epoch) { return epoch / kFirstVersionEpoch == 1; }

bool has_overlays(FileSystem& file_system, const std::string& copy_directory) {
  return file_system.list_directory(get_overlays_path(copy_directory)).has_value();
}

Status move_overlays(FileSystem& file_system, const std::string& copy_directory, const std::string& child_prefix,
                     const std::vector<pb::LegacyOverlay>& listed_overlays, uint64_t stored_version) {
  const std::string source = get_overlays_path(copy_directory);
  std::map<std::string, pb::LegacyOverlay> overlays;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(source));
  for (const std::string& name : names) {
    const std::optional<pb::LegacyOverlay::Id> id = parse_overlay_name(name);
    if (!id) continue;
    *overlays[name].mutable_id() = *id;
    overlays[name].set_version(stored_version);
  }
  for (const pb::LegacyOverlay& overlay : listed_overlays) overlays[format_overlay_name(overlay.id())] = overlay;
  std::map<std::string, pb::LegacyOverlayList> lists;
  for (const auto& [name, overlay] : overlays) *lists[overlay.id().image_id()].add_overlays() = overlay;
  for (const auto& [image_id, list] : lists)
    RETURN_IF_ERROR(move_image_overlays(file_system, source, get_overlays_path(child_prefix + image_id), list));
  return remove_overlays(file_system, copy_directory);
}

Status convert_overlays(const Directory& child, const std::string& journal_directory, StreamId stream_id,
                        uint64_t spare_bytes) {
  const Directory directory = child.get_subdirectory(kOverlaysName);
  pb::LegacyOverlayList list;
  RETURN_IF_ERROR(read_metadata_file(child.file_system, directory.get_path(kListName), list));
  ASSIGN_OR_RETURN(const OverlayStores stores, open_overlays(directory, list));
  RETURN_IF_ERROR(check_space(directory, stores, spare_bytes));
  RunDigest digest;
  RETURN_IF_ERROR(read_all_runs(stores, std::bind_front(&RunDigest::add_run, &digest)));

  const uint64_t content_epoch = compute_content_epoch(list, digest);
  ASSIGN_OR_RETURN(const auto journal, StreamJournal::open(child.file_system, journal_directory, child.cache));
  RETURN_IF_ERROR(journal->append(std::array{make_epoch_batch(stream_id, content_epoch)}));
  RunAppender appender(*journal, stream_id, content_epoch);
  RunDigest appended_digest;
  RETURN_IF_ERROR(read_all_runs(stores, [&](const Run& run) -> Status {
    RETURN_IF_ERROR(appended_digest.add_run(run));
    return digest.is_repairable() ? appender.add_repairable_run(run) : appender.add_run(run);
  }));
  RETURN_IF_ERROR(appender.append_batch());
  if (appended_digest != digest) return make_error(ErrorCode::kIoError, "two reads of path={} differ", directory.path);
  return journal->append(std::array{make_epoch_batch(stream_id, compute_version_epoch(list, digest))});
}

Status remove_overlays(FileSystem& file_system, const std::string& copy_directory) {
  RETURN_IF_ERROR(file_system.remove_path(get_overlays_path(copy_directory)));
  return file_system.sync_directory(copy_directory);
}

}  // namespace tidemark::journal
