// Repairs a copy's overlays from the other copies, in every role.
#pragma once

#include <set>
#include <string>

#include "recovery/storage/copy_store.h"

namespace tidemark {

// A corrupt block is fetched from any copy and verified by its checksum, or given up when every copy lacks it. An
// overlay that is missing or old, or a corrupt table sector, is replaced from a copy that has its version. The
// arguments must outlive it.
class OverlayRepairer {
 public:
  OverlayRepairer(CopyContext& context, CopyStore& store);

  // Empty unless an overlay is damaged.
  std::string describe_problem() const;
  // Whether an overlay is damaged that another copy may be able to supply.
  bool has_pending_repair() const;
  uint64_t get_repair_count() const { return repair_count_; }

 private:
  struct BlockCounts {
    uint64_t repaired_count = 0;
    uint64_t lost_count = 0;
  };

  Task<> run();
  void record_new_damages(const std::vector<OverlayDamage>& damages);
  Task<> repair_overlay(OverlayDamage damage);
  // These two add to `counts`. `extent` is within one table sector.
  Task<> repair_blocks(pb::OverlayId overlay_id, Extent extent, BlockCounts& counts);
  Task<Status> repair_sector(pb::OverlayState state, uint64_t offset, BlockCounts& counts);
  // Appends the block at `offset` to `runs`, if the source has written it.
  Task<Status> fetch_run(pb::OverlayState state, uint64_t offset, std::vector<ImageOverlay::Run>& runs,
                         std::string source);
  // Calls `attempt(source)` until one succeeds. Returns false if every source lacks the data.
  Task<Result<bool>> try_sources(std::function<Task<Status>(std::string)> attempt);
  Task<Result<std::vector<OverlayWrite>>> fetch_blocks(std::string source, pb::ReadOverlay request);
  Task<Status> fetch_block(pb::OverlayId overlay_id, uint64_t offset, std::string source);
  Task<Status> write_block(pb::OverlayId overlay_id, uint64_t offset, Buffer data);
  Task<Status> replace_overlay(pb::OverlayState state, std::string source);

  CopyContext& context_;
  CopyStore& store_;
  std::set<std::string> reported_names_;  // Of the overlays that await a replacement.
  std::string waiting_cause_;
  uint64_t repair_count_ = 0;
  TaskScope tasks_;
};

}  // namespace tidemark
