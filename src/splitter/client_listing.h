// Answers pb::ListProductionClients on a host.
#pragma once

#include "protocol/clients.pb.h"
#include "splitter/group/group_member.h"

namespace tidemark::splitter {

inline std::vector<std::string> list_unconfirmed_clients(const SplitterConfig& config, const LocalVolume& volume,
                                                         bool is_restore_pending) {
  return volume.get_clients().list_unconfirmed_clients(is_restore_pending, !config.nbd_address.starts_with("unix:"));
}

inline pb::ListProductionClients::Reply list_group_clients(const SplitterConfig& config, const GroupMember& group,
                                                           bool is_restore_pending) {
  pb::ListProductionClients::Reply reply;
  for (StreamVolume* member : group.list_volumes()) {
    const auto set_client = [&](pb::ConnectedClient& client, const std::string& description) {
      client.set_export_name(member->volume.get_name());
      client.set_node(config.name);
      client.set_description(description);
    };
    for (const auto& connection : member->volume.get_clients().get_connections().list_open_connections())
      set_client(*reply.add_clients(), connection.client_description);
    for (const std::string& description : list_unconfirmed_clients(config, member->volume, is_restore_pending))
      set_client(*reply.add_unconfirmed_clients(), description);
  }
  return reply;
}

}  // namespace tidemark::splitter
