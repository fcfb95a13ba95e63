// The identity of a specification. A restored etcd uses revisions again, so a revision names a specification only
// together with the run of the coordinator that wrote it.
#pragma once

#include "protocol/group.pb.h"

namespace tidemark {

struct SpecVersion {
  uint64_t writer_id = 0;
  uint64_t revision = 0;
};

SpecVersion get_spec_version(const pb::GroupSpec& spec);

// Whether `spec` has every change of `version`. A version that is older than its recorded writers counts as included.
bool includes_version(const pb::GroupSpec& spec, SpecVersion version);

// Returns the last revision that both are known to include, or 0.
uint64_t find_common_revision(const pb::GroupSpec& left, const pb::GroupSpec& right);

// Returns the last generation that the recovery site has served since the source site last did, or 0.
uint32_t get_served_generation(const pb::GroupSpec& spec);

// Makes `spec` include the version of `other`, and raises its revision to that of `other`.
void merge_spec_versions(pb::GroupSpec& spec, const pb::GroupSpec& other);

// Gives `spec`, an edited copy of `previous`, its next revision.
void record_spec_change(pb::GroupSpec& spec, const pb::GroupSpec& previous, uint64_t writer_id);

}  // namespace tidemark
