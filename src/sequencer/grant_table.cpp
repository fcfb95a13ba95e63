#include "sequencer/grant_table.h"

namespace tidemark {

void GrantTable::add_host(const std::string& group, const std::string& host, Sequencer& sequencer) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[group];
  entry.sequencer = &sequencer;
  entry.hosts.insert(host);
}

void GrantTable::remove_hosts(const std::string& group, const std::function<bool(const std::string& host)>& predicate) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = entries_.find(group); entry != entries_.end()) std::erase_if(entry->second.hosts, predicate);
}

void GrantTable::remove_group(const std::string& group) {
  const std::lock_guard lock(mutex_);
  entries_.erase(group);
}

std::optional<pb::RequestGrant::Reply> GrantTable::try_grant(const pb::RequestGrant& request,
                                                             const PeerIdentity& peer) {
  if (peer.role != Role::kSplitter) return std::nullopt;
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(request.group());
  if (entry == entries_.end() || !entry->second.hosts.contains(peer.name)) return std::nullopt;
  auto reply = entry->second.sequencer->grant(request.count(), request.is_activity());
  if (!reply) return std::nullopt;
  ++grant_count_;
  if (request.is_latency_bound()) expect_event_on_current_thread(ExpectedEvent::kGrantRequest);
  return std::move(*reply);
}

uint64_t GrantTable::get_grant_count() {
  const std::lock_guard lock(mutex_);
  return grant_count_;
}

}  // namespace tidemark
