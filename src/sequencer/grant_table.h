// The sequencers of an appliance that each host may use, for the thread that answers grant requests.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "sequencer/sequencer.h"

namespace tidemark {

// Thread-safe. It caches the decisions of the runtime's thread, which answers the requests that miss it.
class GrantTable {
 public:
  // `sequencer` must stay alive until remove_group.
  void add_host(const std::string& group, const std::string& host, Sequencer& sequencer);
  void remove_hosts(const std::string& group, const std::function<bool(const std::string& host)>& predicate);
  void remove_group(const std::string& group);

  std::optional<pb::RequestGrant::Reply> try_grant(const pb::RequestGrant& request, const PeerIdentity& peer);
  // The number of requests that try_grant has answered.
  uint64_t get_grant_count();

 private:
  struct Entry {
    Sequencer* sequencer = nullptr;
    std::set<std::string> hosts;
  };

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;  // By group.
  uint64_t grant_count_ = 0;
};

}  // namespace tidemark
