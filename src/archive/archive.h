// An open archive: its store, its keys and a cache. See docs/internals/archive.md.
#pragma once

#include <memory>

#include "archive/keyring.h"
#include "io/execution/runtime.h"
#include "journal/journal_cache.h"
#include "object_store/object_store.h"

namespace tidemark::archive {

// Of decoded blocks. Several archives can share one.
using BlockCache = journal::LruCache<std::shared_ptr<const void>>;

// Copies share everything. Use it on the runtime's thread only.
struct Archive {
  Runtime& runtime;
  std::shared_ptr<ObjectStore> store;
  std::shared_ptr<const Keyring> keyring;
  std::shared_ptr<BlockCache> cache;
  // The commits that the store received after this time are ignored.
  WallTime as_of_time = WallTime::max();
};

}  // namespace tidemark::archive
