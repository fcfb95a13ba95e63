// Finds out from an archive's definitions and manifests which keys it uses, without its stored list of keys.
#pragma once

#include <set>

#include "archive/archive.h"

namespace tidemark::archive {

struct KeyUsage {
  std::set<uint64_t> key_ids;  // Of the keys in the keyring that have authenticated a commit.
  // Of a key that the keyring lacks, and that the newest commit of a log has.
  std::optional<uint64_t> missing_key_id;
};

// Reads a few commits per key in each log: the definitions of every group, and the manifests of every stream if
// `includes_streams`. Each key's last commit is never deleted.
Task<Result<KeyUsage>> read_archive_key_usage(Archive archive, bool includes_streams);
// Likewise, for the definitions and manifests of one group. It lists only one page of each log, the newest.
Task<Result<KeyUsage>> read_recent_key_usage(Archive archive, std::string group_directory);

}  // namespace tidemark::archive
