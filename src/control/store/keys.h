// The keys in a site's etcd, with the types of their values. A module defines the keys that only it uses.
#pragma once

#include <fmt/format.h>

#include <string>

#include "protocol/gsn.h"

namespace tidemark {

// Both sites.
inline const std::string kAppliancePrefix = "appliances/";      // + name: pb::ApplianceRecord
inline const std::string kIncarnationPrefix = "incarnations/";  // + appliance name: pb::IncarnationRecord
inline const std::string kGroupPrefix = "groups/";              // + name: pb::GroupSpec
inline const std::string kLeaderPrefix = "leaders/";            // + group name: pb::LeaderRecord
inline const std::string kDeletedGroupPrefix = "deleted/";      // + format_id(group id): pb::GroupSpec with name and id
inline const std::string kCommandPrefix = "commands/";          // + group name: pb::CommandLog
inline const std::string kProbePrefix = "probes/";              // + appliance name: empty; see etcd_probes.h
inline const std::string kProbeReplyPrefix = "probe_replies/";  // + appliance name: pb::ProbeReply
inline const std::string kEventPrefix = "events/";              // pb::Event

// Source site.
inline const std::string kInventoryPrefix = "hosts/";    // + host: pb::HostInventory
inline const std::string kOrderingPrefix = "ordering/";  // + group: pb::OrderingRecord

// Recovery site.
inline const std::string kCopySetPrefix = "copies/";          // + format_id(stream id): pb::CopySet
inline const std::string kCheckpointPrefix = "checkpoints/";  // + format_id(stream id): pb::CopyProgress
inline const std::string kRetentionPrefix = "retention/";     // + group name: pb::Retention
inline const std::string kImagePrefix = "images/";            // + image id: pb::ImageRecord
// + format_id(stream id) + "/" + appliance name, with an empty value: the operator has declared this copy lost. The
// copies delete the key when they have acted on it.
inline const std::string kLostCopyPrefix = "lost/";
// With the same suffix and an empty value: the appliance has been in the in-sync set, and has not deleted its copy.
inline const std::string kHolderPrefix = "holders/";
inline const std::string kUnversionedClientsPrefix = "unversioned_clients/";  // + export name: pb::UnversionedClients

inline std::string format_id(uint64_t id) { return fmt::format("{:016x}", id); }

// NBD export names at the recovery site.
inline std::string get_image_export_name(const std::string& image_id, const std::string& volume) {
  return fmt::format("image/{}/{}", image_id, volume);
}
inline std::string get_failover_export_name(const std::string& group, const std::string& volume) {
  return fmt::format("group/{}/{}", group, volume);
}

}  // namespace tidemark
