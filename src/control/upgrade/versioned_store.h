// The cluster version in a site's etcd.
#pragma once

#include "control/store/control_mirror.h"
#include "io/network/cluster_version.h"

namespace tidemark {

// Each version has a key of its own with an empty value, so a delayed transaction cannot lower the highest one.
Task<Status> commit_version_key(ControlMirror& mirror, uint16_t cluster_version);

// Raises the process's version to that of the store before the caller sees the store's content. Once the release does
// not support the store's version, every call fails.
class VersionedStore final : public ControlStore {
 public:
  // `store` and `version` must outlive this object. Without `has_version_file`, a version below the release's minimum
  // is refused too. With it, such a store is a restored backup.
  VersionedStore(ControlStore& store, ClusterVersion& version, bool has_version_file)
      : store_(store), version_(version), accepts_older_store_(has_version_file) {}

  Task<Result<StoreSnapshot>> read_prefix(std::string prefix) override;
  Task<Result<int64_t>> commit(Transaction transaction) override;
  Task<Result<StoreSnapshot>> wait_for_changes(int64_t after_revision) override;

  // Returns only the error with which the process must exit.
  Task<Status> wait_for_refusal();

 private:
  Task<Result<StoreSnapshot>> adopt_version(Task<Result<StoreSnapshot>> read);

  ControlStore& store_;
  ClusterVersion& version_;
  bool accepts_older_store_;
  Status status_;
  Signal refused_;
};

// Adds the process's version to etcd whenever that lacks it, also after a restore. Never returns.
Task<> maintain_version_key(Runtime& runtime, ControlMirror& mirror);

// Returns after the next change of `mirror` or `version`.
Task<> wait_for_mirror_or_version(ControlMirror& mirror, ClusterVersion& version);

}  // namespace tidemark
