#include "protocol/spec_history.h"

#include <algorithm>
#include <vector>

namespace tidemark {
namespace {

constexpr size_t kMaximumWriterCount = 64;

// Returns the last version of each writer, in ascending order of their revisions.
std::vector<SpecVersion> list_versions(const pb::GroupSpec& spec) {
  std::vector<SpecVersion> versions;
  for (const pb::SpecHistory::Writer& writer : spec.history().writers())
    versions.push_back({writer.id(), writer.revision()});
  if (versions.empty()) versions.emplace_back();
  versions.back().revision = spec.revision();
  return versions;
}

void add_version(std::vector<SpecVersion>& versions, SpecVersion version) {
  if (const auto known = std::ranges::find(versions, version.writer_id, &SpecVersion::writer_id);
      known != versions.end()) {
    if (known->revision >= version.revision) return;
    versions.erase(known);
  }
  versions.insert(std::ranges::upper_bound(versions, version.revision, {}, &SpecVersion::revision), version);
  if (versions.size() > kMaximumWriterCount) versions.erase(versions.begin());
}

void store_versions(pb::GroupSpec& spec, const std::vector<SpecVersion>& versions) {
  spec.mutable_history()->clear_writers();
  for (const SpecVersion& version : versions) {
    pb::SpecHistory::Writer& writer = *spec.mutable_history()->add_writers();
    writer.set_id(version.writer_id);
    writer.set_revision(version.revision);
  }
  spec.set_revision(versions.back().revision);
}

}  // namespace

SpecVersion get_spec_version(const pb::GroupSpec& spec) {
  const auto& writers = spec.history().writers();
  return {writers.empty() ? 0 : writers.rbegin()->id(), spec.revision()};
}

bool includes_version(const pb::GroupSpec& spec, SpecVersion version) {
  const std::vector<SpecVersion> versions = list_versions(spec);
  const auto known = std::ranges::find(versions, version.writer_id, &SpecVersion::writer_id);
  if (known != versions.end()) return version.revision <= known->revision;
  return versions.size() == kMaximumWriterCount && version.revision <= versions.front().revision;
}

uint64_t find_common_revision(const pb::GroupSpec& left, const pb::GroupSpec& right) {
  const std::vector<SpecVersion> right_versions = list_versions(right);
  uint64_t revision = 0;
  for (const SpecVersion& version : list_versions(left)) {
    const auto shared = std::ranges::find(right_versions, version.writer_id, &SpecVersion::writer_id);
    if (shared != right_versions.end()) revision = std::max(revision, std::min(version.revision, shared->revision));
  }
  return revision;
}

uint32_t get_served_generation(const pb::GroupSpec& spec) {
  if (spec.serving_site() == pb::SERVING_SITE_SOURCE) return 0;
  return spec.serving_site() == pb::SERVING_SITE_RECOVERY ? spec.generation() : spec.history().served_generation();
}

void merge_spec_versions(pb::GroupSpec& spec, const pb::GroupSpec& other) {
  std::vector<SpecVersion> versions = list_versions(spec);
  for (const SpecVersion& version : list_versions(other)) add_version(versions, version);
  store_versions(spec, versions);
}

void record_spec_change(pb::GroupSpec& spec, const pb::GroupSpec& previous, uint64_t writer_id) {
  std::vector<SpecVersion> versions = list_versions(spec);
  add_version(versions, {writer_id, spec.revision() + 1});
  store_versions(spec, versions);
  pb::SpecHistory& history = *spec.mutable_history();
  // A specification that was selected from the source site keeps the revision at which its generation began.
  if (spec.generation() != previous.generation() &&
      history.generation_revision() == previous.history().generation_revision())
    history.set_generation_revision(spec.revision());
  if (previous.serving_site() == pb::SERVING_SITE_RECOVERY && spec.serving_site() != pb::SERVING_SITE_RECOVERY)
    history.set_failover_end_revision(spec.revision());
  if (spec.serving_site() != pb::SERVING_SITE_NONE) {
    history.clear_served_generation();
  } else if (history.served_generation() == 0) {
    history.set_served_generation(get_served_generation(previous));
  }
}

}  // namespace tidemark
