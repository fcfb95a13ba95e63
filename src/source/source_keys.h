// The keys that only the source site's etcd holds.
#pragma once

#include <string>

#include "control/store/keys.h"

namespace tidemark {

inline const std::string kInventoryRequestPrefix = "inventory-requests/";  // + host: empty; its revision counts
inline const std::string kMachinePrefix = "machines/";                     // + host: pb::MachineBinding
inline const std::string kReportPrefix = "reports/";  // + group: the durable part of the last pb::RecoveryReport
inline const std::string kAttachmentPrefix = "attachments/";         // + group + "/" + host: pb::AttachmentRecord
inline const std::string kBookmarkQueuePrefix = "bookmark-queues/";  // + group: pb::BookmarkQueue

inline std::string get_attachment_prefix(const std::string& group) { return kAttachmentPrefix + group + "/"; }

}  // namespace tidemark
