// The replica and the pins of a journal that version 0.3.0 or earlier wrote. They are read below the layers until the
// Migrator has converted them.
#pragma once

#include <map>
#include <memory>

#include "journal/index/index_entry.h"
#include "journal/journal.pb.h"
#include "journal/legacy/block_store.h"

namespace tidemark::journal {

// The unrepairable_reason of damage in these stores.
inline constexpr std::string_view kLegacyDamageReason = "a block that version 0.3.0 stored is damaged";

// Blocks that a repair took from a copy that had trimmed further: there the replica holds the image at `gsn`.
struct Patch {
  Extent extent;
  Gsn gsn;
  VolumeId volume_id = 0;
  uint32_t reserved = 0;
};

struct LegacyStores {
  static Result<LegacyStores> open(const Directory& directory, const pb::JournalManifest::Legacy& message);

  pb::JournalManifest::Legacy encode() const;
  // Returns the part of `range` that has not been converted.
  Extent clip_to_unconverted(VolumeId volume_id, Extent range) const;
  // Returns the stores of the pins in [first, end), ascending. An image has a block from the first store at or above
  // its GSN that has it, and otherwise from the replica.
  std::vector<BlockStore*> list_pin_stores(Gsn first, Gsn end = kMaximumGsn) const;
  std::vector<BlockStore*> list_all_stores() const;

  Gsn applied_gsn;  // Of the replica.
  std::shared_ptr<BlockStore> replica;
  std::map<Gsn, std::shared_ptr<BlockStore>> pin_stores;
  std::vector<Patch> patches;  // Ascending by GSN.
  VolumePosition position;     // Everything before it has been converted.
};

// Returns `manifest`, which has version 1 or 2, in the current form. It first restores the replica blocks that an
// interrupted trim had staged.
Result<pb::JournalManifest> upgrade_manifest(const Directory& directory, pb::JournalManifest manifest);

bool is_legacy_name(std::string_view name);

}  // namespace tidemark::journal
