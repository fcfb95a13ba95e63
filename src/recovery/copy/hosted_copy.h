// A LocalCopy with the disk, the links and the memory that it shares with the appliance's other copies.
#pragma once

#include "recovery/copy/copy_resources.h"
#include "recovery/copy/local_copy.h"

namespace tidemark {

struct HostedCopy : LocalCopy {
  HostedCopy(const RecordedStream& stream, const CopyRetention& retention, CopyResources& resources)
      : LocalCopy(stream, retention, resources.reports[stream.identity.group],
                  resources.archive_exchanges[stream.identity.group_id]),
        resources(resources) {}

  // kNoSpace unless CopyResources::has_space_for_batch.
  Status check_space_for_batch(SpaceClass space_class) const;
  SpaceClass classify_batch(const Batch& batch) const;
  // For a batch without records, with the sequence number `sequence` in its epoch.
  SpaceClass classify_watermark(uint64_t sequence) const;

  CopyResources& resources;
};

}  // namespace tidemark
