#include "journal/legacy/legacy_stores.h"

#include "journal/log/segment.h"

namespace tidemark::journal {
namespace {

constexpr std::string_view kReplicaName = "replica";
constexpr std::string_view kStagedName = "staged";
constexpr std::string_view kPinPrefix = "pin-";

// The readers of the stores record their damage.
Result<std::shared_ptr<BlockStore>> open_store(const Directory& directory, std::string_view name) {
  return BlockStore::open(directory.get_subdirectory(name), [](VolumeId, Extent) {});
}

// If the file is missing or damaged, any torn block fails its checksum later.
Status recover_staged_blocks(const Directory& directory, const pb::JournalManifest& manifest) {
  pb::StagedBlocks staged;
  const Status status = read_metadata_file(directory.file_system, directory.get_path(kStagedName), staged);
  if (has_error_code(status, ErrorCode::kCorruption)) return {};
  RETURN_IF_ERROR(status);
  const auto segments = decode_array<SegmentDescriptor>(manifest.segments());
  // The blocks of a later repair are newer than the staged ones.
  if (staged.last_segment_id() != segments.at(manifest.applying_segment_count() - 1).id ||
      staged.patch_count() != manifest.patches().size() / sizeof(Patch)) {
    return {};
  }
  ASSIGN_OR_RETURN(const auto replica, open_store(directory, kReplicaName));
  for (const pb::StagedBlocks::Write& write : staged.writes()) {
    const Status written =
        replica->write(write.volume_id(), write.offset(), to_bytes(write.data()), WriteMode::kInPlace);
    if (!has_error_code(written, ErrorCode::kCorruption)) RETURN_IF_ERROR(written);
  }
  return replica->flush();
}

}  // namespace

Result<LegacyStores> LegacyStores::open(const Directory& directory, const pb::JournalManifest::Legacy& message) {
  LegacyStores stores{.applied_gsn = from_proto(message.applied_gsn()),
                      .patches = decode_array<Patch>(message.patches()),
                      .position = {message.volume_id(), message.offset()}};
  ASSIGN_OR_RETURN(stores.replica, open_store(directory, kReplicaName));
  for (const Gsn pin : decode_array<Gsn>(message.pins())) {
    ASSIGN_OR_RETURN(stores.pin_stores[pin], open_store(directory, fmt::format("{}{}", kPinPrefix, pin)));
  }
  return stores;
}

pb::JournalManifest::Legacy LegacyStores::encode() const {
  std::vector<Gsn> pins;
  pins.reserve(pin_stores.size());
  for (const auto& [pin, store] : pin_stores) pins.push_back(pin);
  pb::JournalManifest::Legacy message;
  *message.mutable_applied_gsn() = to_proto(applied_gsn);
  message.set_pins(encode_array(pins));
  message.set_patches(encode_array(patches));
  message.set_volume_id(position.volume_id);
  message.set_offset(position.offset);
  return message;
}

Extent LegacyStores::clip_to_unconverted(VolumeId volume_id, Extent range) const {
  if (volume_id != position.volume_id) return volume_id > position.volume_id ? range : Extent{range.get_end(), 0};
  return make_extent(std::max(range.offset, position.offset), range.get_end());
}

std::vector<BlockStore*> LegacyStores::list_pin_stores(Gsn first, Gsn end) const {
  std::vector<BlockStore*> stores;
  for (const auto& [pin, store] : pin_stores) {
    if (pin >= first && pin < end) stores.push_back(store.get());
  }
  return stores;
}

std::vector<BlockStore*> LegacyStores::list_all_stores() const {
  std::vector<BlockStore*> stores = list_pin_stores({});
  stores.push_back(replica.get());
  return stores;
}

Result<pb::JournalManifest> upgrade_manifest(const Directory& directory, pb::JournalManifest manifest) {
  if (manifest.applying_segment_count() != 0) RETURN_IF_ERROR(recover_staged_blocks(directory, manifest));
  pb::JournalManifest::Legacy& legacy = *manifest.mutable_legacy();
  *legacy.mutable_applied_gsn() = manifest.applied_gsn();
  legacy.set_pins(manifest.pins() + manifest.retired_pins());
  legacy.set_patches(manifest.patches());
  // The replica has no record of the discards that it has applied.
  *manifest.mutable_dropped_zeros_gsn() = manifest.floor_gsn();
  return manifest;
}

bool is_legacy_name(std::string_view name) {
  return name == kReplicaName || name == kStagedName || name.starts_with(kPinPrefix);
}

}  // namespace tidemark::journal
