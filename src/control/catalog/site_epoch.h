// The site epoch, which each `site recover` raises. It is the high part of the views, terms and generations that the
// site assigns afterwards, so those exceed the ones that its etcd has lost.
#pragma once

#include <algorithm>
#include <string>

#include "control/site.pb.h"
#include "control/store/control_mirror.h"

namespace tidemark {

inline const std::string kSiteRecordKey = "site/record";  // pb::SiteRecord
// + appliance name: a pb::SiteRecord with the epoch of the last `site recover` that has omitted it.
inline const std::string kOmittedAppliancePrefix = "omitted_appliances/";
inline constexpr uint32_t kMaximumSiteEpoch = 4095;
inline constexpr uint64_t kViewsPerSiteEpoch = uint64_t{1} << 16;
inline constexpr uint64_t kTermsPerSiteEpoch = uint64_t{1} << 20;
inline constexpr uint32_t kGenerationsPerSiteEpoch = 1 << 9;

inline uint32_t get_site_epoch(const ControlMirror& mirror) {
  return mirror.get_value<pb::SiteRecord>(kSiteRecordKey)->epoch();
}

// The view of an imported copy set. No copy is its primary.
constexpr uint64_t get_view_base(uint32_t site_epoch) { return site_epoch * kViewsPerSiteEpoch; }
// Relative to the base of a generation.
constexpr uint64_t get_term_offset(uint32_t site_epoch) { return site_epoch * kTermsPerSiteEpoch; }
constexpr uint32_t get_generation_offset(uint32_t site_epoch) { return site_epoch * kGenerationsPerSiteEpoch; }

// The site has continued without what `appliance` stored before the returned epoch.
inline uint32_t get_first_valid_epoch(const pb::SiteRecord& record, const std::string& appliance) {
  const auto member = std::ranges::find(record.members(), appliance, &pb::SiteRecord::Member::name);
  return member == record.members().end() ? record.epoch() : member->first_epoch();
}

}  // namespace tidemark
