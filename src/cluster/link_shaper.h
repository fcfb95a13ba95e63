// A TCP proxy that stands in for the WAN: one delay and, per direction, one bandwidth cap over all connections.
// While the link is down nothing is delivered and no connection is reset, as when a cable is cut.
#pragma once

#include <netinet/in.h>

#include <list>
#include <memory>
#include <thread>
#include <vector>

#include "base/result.h"
#include "cluster/link_flow.h"
#include "io/files/file_descriptor.h"

namespace tidemark::cluster {

struct LinkRoute {
  std::string listen_address;
  std::string target_address;
  bool is_target_at_recovery_site = true;
};

struct LinkTraffic {
  uint64_t to_recovery_bytes = 0;
  uint64_t to_source_bytes = 0;
};

// Runs on its own threads from start_shaper until its destruction. All methods are thread-safe.
class LinkShaper {
 public:
  static Result<std::unique_ptr<LinkShaper>> start_shaper(const std::vector<LinkRoute>& routes,
                                                          const LinkSettings& settings);
  ~LinkShaper();

  // In force on return. Bytes in flight keep their arrival times.
  void apply_settings(const LinkSettings& settings);
  LinkTraffic get_traffic() const;

 private:
  struct Route {
    FileDescriptor listener;
    sockaddr_in target;
    LinkChannel& to_target;
    LinkChannel& to_client;
  };
  struct Connection;
  class Shard;

  LinkShaper();
  // Passes new connections to the shards in turn, until stop_event_ is signalled.
  void accept_connections();

  LinkChannel to_recovery_;
  LinkChannel to_source_;
  std::list<Route> routes_;
  FileDescriptor stop_event_;
  std::vector<std::unique_ptr<Shard>> shards_;
  std::thread accept_thread_;
};

}  // namespace tidemark::cluster
