// Chooses the capacity of an appliance's JournalCache.
#pragma once

#include "journal/journal_cache.h"

namespace tidemark {

struct ProcessLimits {
  uint64_t memory_bytes = 0;  // Of the machine, or of a control group of this process if that is less.
  uint64_t descriptor_count = 0;
};

// Reads them once.
const ProcessLimits& get_process_limits();

// `configured_bytes` is ApplianceConfig::cache_bytes.
JournalCache::Capacity choose_cache_capacity(uint64_t configured_bytes, uint64_t disk_bytes,
                                             const ProcessLimits& limits);

}  // namespace tidemark
