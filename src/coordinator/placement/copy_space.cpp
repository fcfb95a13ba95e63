#include "coordinator/placement/copy_space.h"

#include <algorithm>

#include "control/copy_sets.h"
#include "control/disk_reserve.h"

namespace tidemark::coordinator {
namespace {

// A ping's figures are older than the report with the sizes of the copies, and lack what a rebuild has written since.
std::optional<pb::DiskCapacity> find_recent_capacity(const JournaledGroup& group, const std::string& name) {
  std::optional<pb::DiskCapacity> capacity = group.appliance.membership.find_disk_capacity(name);
  const CopyMonitor::ApplianceReport* report = group.copies.find_report(name);
  if (!capacity || report == nullptr || report->reply.disk_total_bytes() == 0) return capacity;
  const pb::WatchCopies::Reply& reply = report->reply;
  const uint64_t usable_bytes =
      compute_usable_bytes(reply.disk_available_bytes(), reply.disk_reclaimable_bytes(), reply.disk_working_bytes());
  const uint64_t earlier_bytes = capacity->spare_bytes() + get_pin_reserve_bytes(reply.disk_total_bytes());
  if (capacity->spare_bytes() != 0 && earlier_bytes > usable_bytes)
    reserve_bytes(*capacity, earlier_bytes - usable_bytes);
  return capacity;
}

// Kept points yield on a short disk, so a copy needs only this much.
uint64_t get_unpinned_bytes(const CopyReport* copy) {
  return copy == nullptr ? 0 : copy->log_bytes() + copy->replica_bytes();
}

uint64_t get_published_bytes(const pb::GroupLoad& load, StreamId stream_id) {
  const auto published = std::ranges::find(load.streams(), stream_id, &pb::GroupLoad::Stream::id);
  return published == load.streams().end() ? 0 : published->stored_bytes();
}

}  // namespace

std::set<std::string> list_available_appliances(const ApplianceContext& appliance) {
  std::set<std::string> names;
  for (const pb::ApplianceRecord& record : appliance.membership.list_available_appliances()) {
    if (appliance.membership.is_fit(record.name())) names.insert(record.name());
  }
  return names;
}

const CopyReport* find_primary_report(const JournaledGroup& group, StreamId stream_id) {
  if (!group.copies.is_served(stream_id)) return nullptr;
  return group.copies.find_copy(stream_id, group.store.get_copy_set(stream_id)->primary());
}

std::optional<CopySize> find_copy_size(const JournaledGroup& group, StreamId stream_id) {
  const auto copy_set = group.store.get_copy_set(stream_id);
  if (!copy_set.exists()) return CopySize{};
  const CopyReport* complete_copy = find_primary_report(group, stream_id);
  for (const std::string& name : copy_set->in_sync()) {
    const CopyReport* copy = group.copies.find_copy(stream_id, name);
    if (complete_copy == nullptr && copy != nullptr && copy->is_in_sync()) complete_copy = copy;
  }
  if (complete_copy == nullptr) return std::nullopt;
  return CopySize{.stored_bytes = get_stored_bytes(*complete_copy),
                  .unpinned_bytes = get_unpinned_bytes(complete_copy)};
}

CopySize estimate_copy_size(const JournaledGroup& group, StreamId stream_id) {
  if (const std::optional<CopySize> size = find_copy_size(group, stream_id)) return *size;
  const auto load = group.appliance.mirror.get_value<pb::GroupLoad>(get_load_key(group.store.get_group_id()));
  uint64_t stored_bytes = get_published_bytes(*load, stream_id);
  for (const std::string& name : group.copies.get_appliances()) {
    if (const CopyReport* copy = group.copies.find_copy(stream_id, name))
      stored_bytes = std::max(stored_bytes, get_stored_bytes(*copy));
  }
  return {.stored_bytes = stored_bytes, .unpinned_bytes = stored_bytes};
}

CopySize compute_missing_size(const JournaledGroup& group, StreamId stream_id, const std::string& name) {
  CopySize size = estimate_copy_size(group, stream_id);
  if (const CopyReport* copy = group.copies.find_copy(stream_id, name)) {
    size.stored_bytes -= std::min(size.stored_bytes, get_stored_bytes(*copy));
    size.unpinned_bytes -= std::min(size.unpinned_bytes, get_unpinned_bytes(copy));
  }
  return size;
}

std::map<std::string, pb::DiskCapacity> list_unreserved_capacities(const JournaledGroup& group) {
  const ApplianceContext& appliance = group.appliance;
  std::map<std::string, pb::DiskCapacity> capacities;
  for (const std::string& name : list_available_appliances(appliance)) {
    if (const auto capacity = find_recent_capacity(group, name)) capacities[name] = *capacity;
  }
  for (const auto& spec : appliance.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    const auto load = appliance.mirror.get_value<pb::GroupLoad>(get_load_key(spec->id()));
    for (const pb::StreamSpec& stream : spec->streams()) {
      const auto copy_set = get_copy_set(appliance.mirror, stream.id());
      for (const std::string& name : stream.appliances()) {
        const CopyReport* copy = group.copies.find_copy(stream.id(), name);
        const bool is_finished = copy != nullptr
                                     ? copy->is_in_sync()
                                     : spec->name() != group.get_name() && contains_name(copy_set->in_sync(), name);
        if (is_finished || !capacities.contains(name)) continue;
        // Only the published size is known of another group's copies.
        const uint64_t pending_bytes = spec->name() == group.get_name()
                                           ? estimate_copy_size(group, stream.id()).unpinned_bytes
                                           : get_published_bytes(*load, stream.id());
        reserve_bytes(capacities.at(name), pending_bytes - std::min(pending_bytes, get_unpinned_bytes(copy)));
      }
    }
  }
  return capacities;
}

void reserve_bytes(pb::DiskCapacity& capacity, uint64_t byte_count) {
  capacity.set_spare_bytes(capacity.spare_bytes() - std::min(capacity.spare_bytes(), byte_count));
  capacity.set_maximum_bytes(capacity.maximum_bytes() - std::min(capacity.maximum_bytes(), byte_count));
}

}  // namespace tidemark::coordinator
