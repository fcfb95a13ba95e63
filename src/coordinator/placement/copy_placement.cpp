#include "coordinator/placement/copy_placement.h"

#include <algorithm>

#include "control/child_streams.h"
#include "control/copy_sets.h"
#include "coordinator/placement/copy_space.h"
#include "coordinator/placement/reassignments.h"
#include "coordinator/points/pins.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

// An appliance that returns sooner catches up from the log instead of being replaced.
constexpr Duration kReplacementDowntime = 30s;
constexpr Duration kLimitLifetime = 30min;
constexpr Duration kCapacityTimeout = 2s;
constexpr Duration kCapacityPollInterval = 25ms;
// Empty. Its revision orders the transactions that use the ReplacementBudget.
const std::string kReplacementBudgetKey = "replacement_budget";

Versioned<pb::ApplianceRecord> get_appliance_record(const ApplianceContext& appliance, const std::string& name) {
  return appliance.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + name);
}

bool has_lasting_full_disk(const JournaledGroup& group, const std::string& name) {
  const CopyMonitor::ApplianceReport* report = group.copies.find_report(name);
  return report != nullptr && report->disk_full_duration >= kReplacementDowntime;
}

// Its primary has reported it as late or cut off for a minute, or a full disk keeps it out of the in-sync set.
bool is_late_backup(const JournaledGroup& group, StreamId stream_id, const std::string& name) {
  const CopyReport* primary = find_primary_report(group, stream_id);
  if (primary == nullptr || !group.appliance.router.is_reachable(name)) return false;
  return contains_name(primary->excluded_backups(), name) ||
         (has_lasting_full_disk(group, name) && !contains_name(group.store.get_copy_set(stream_id)->in_sync(), name));
}

// Such a replacement needs no budget.
bool is_unusable_member(const JournaledGroup& group, StreamId stream_id, const std::string& name) {
  const ApplianceContext& appliance = group.appliance;
  const auto record = get_appliance_record(appliance, name);
  if (!record.exists() || record->is_draining()) return true;
  // A copy also works on an appliance that this one reaches only indirectly.
  const CopyReport* copy = group.copies.find_copy(stream_id, name);
  const bool has_been_unfit =
      appliance.membership.get_unfit_duration(name) >= kReplacementDowntime && (copy == nullptr || !copy->is_in_sync());
  if (appliance.router.is_reachable(name)) {
    const CopyReport* primary = find_primary_report(group, stream_id);
    if (primary == nullptr) return has_been_unfit && !group.store.get_copy_set(stream_id).exists();
    return has_been_unfit && group.store.get_copy_set(stream_id)->primary() != name;
  }
  if (is_declared_lost(appliance.mirror, stream_id, name)) return true;
  // The appliance may have the only copy, in sync or not, and a replacement would have nothing to rebuild from.
  const bool is_indispensable = group.store.get_copy_set(stream_id).exists() && !group.copies.is_served(stream_id);
  return !is_indispensable && has_been_unfit;
}

bool try_use_budget(LoadModel& model, const std::string& backup, const std::string& primary) {
  if (!model.get_replacement_budget().allows_replacement(backup, primary)) return false;
  pb::GroupLoad::Limit limit;
  limit.set_appliance(backup);
  model.add_limit(limit);
  return true;
}

// A new copy could not be filled while no complete copy reports, so it waits until its size is known. A lost member
// will not report again, and the stream may need the new copy to restart.
bool may_add_copies(const JournaledGroup& group, const pb::StreamSpec& stream) {
  return find_copy_size(group, stream.id()) || std::ranges::any_of(stream.appliances(), [&](const std::string& name) {
           return is_declared_lost(group.appliance.mirror, stream.id(), name) ||
                  !get_appliance_record(group.appliance, name).exists();
         });
}

// Returns `stream` with the appliances that it should have.
pb::StreamSpec repair_stream(const JournaledGroup& group, pb::StreamSpec stream, size_t copy_count, LoadModel& model) {
  if (!may_add_copies(group, stream)) return stream;
  const auto copy_set = group.store.get_copy_set(stream.id());
  std::vector<std::string> unsuitable;
  for (const std::string& name : stream.appliances()) {
    if (is_unusable_member(group, stream.id(), name) ||
        (is_late_backup(group, stream.id(), name) && model.has_spare_space_for(stream) &&
         try_use_budget(model, name, copy_set->primary()))) {
      unsuitable.push_back(name);
    }
  }
  const std::string standby = copy_set->active_standby().empty() ? stream.standby() : copy_set->active_standby();
  model.add_copies(stream, copy_count + unsuitable.size(),
                   std::bind_front(compute_missing_size, std::cref(group), stream.id()), standby);
  // Without a replacement, a copy on an unsuitable appliance is better than none, unless that appliance was removed.
  for (const std::string& name : unsuitable) {
    const size_t minimum_count = get_appliance_record(group.appliance, name).exists() ? copy_count : 1;
    if (static_cast<size_t>(stream.appliances_size()) <= minimum_count) continue;
    erase_elements(*stream.mutable_appliances(), [&](const std::string& entry) { return entry == name; });
  }
  // A lower journal_copies removes only spare copies, and only while all are healthy.
  if (group.copies.count_healthy_copies(stream.id()) >= static_cast<size_t>(stream.appliances_size())) {
    while (static_cast<size_t>(stream.appliances_size()) > copy_count) stream.mutable_appliances()->RemoveLast();
  }
  return stream;
}

// Without a limit, the balancer would move a copy back as soon as its replacement is in sync.
void limit_excluded_appliances(const JournaledGroup& group, GroupDraft& draft) {
  const auto published = group.appliance.mirror.get_value<pb::GroupLoad>(get_load_key(draft.spec->id()));
  std::optional<pb::GroupLoad> load;
  const Membership& membership = group.appliance.membership;
  const auto previous_spec = group.store.get_spec();
  for (const pb::StreamSpec& stream : previous_spec->streams()) {
    for (const std::string& name : stream.appliances()) {
      if (contains_name(find_stream(*draft.spec, stream.id())->appliances(), name)) continue;
      // A very slow disk counts as failed until it has no copies.
      const bool has_failed_disk =
          membership.is_alive(name) && !membership.is_disconnected_from_etcd(name) && !membership.is_fit(name);
      if (!has_failed_disk && !is_late_backup(group, stream.id(), name)) continue;
      if (!load) load = *published;
      limit_appliance(group.store, *load, name, 0);
    }
  }
  if (!load) return;
  draft.other_keys.writes.push_back(make_put(published.key, *load));
  draft.other_keys.conditions.push_back(
      {kReplacementBudgetKey, group.appliance.mirror.get_key_revision(kReplacementBudgetKey)});
  draft.other_keys.writes.push_back({kReplacementBudgetKey, ""});
}

bool needs_repair(const JournaledGroup& group, const pb::StreamSpec& stream, size_t copy_count) {
  return static_cast<size_t>(stream.appliances_size()) != copy_count ||
         std::ranges::any_of(stream.appliances(), [&](const auto& name) {
           return is_unusable_member(group, stream.id(), name) || is_late_backup(group, stream.id(), name);
         });
}

std::optional<std::string> find_kept_late_copies(const JournaledGroup& group, const pb::GroupSpec& spec) {
  std::set<std::string> names;
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const std::string& name : stream.appliances()) {
      if (!stream.standby().empty() && is_late_backup(group, stream.id(), name)) names.insert(name);
    }
  }
  if (names.empty()) return std::nullopt;
  return fmt::format(
      "the late copies on {} stay while the site is overloaded, lacks space or has recently replaced another "
      "appliance's; "
      "`appliance drain` moves them",
      format_names(names));
}

Task<Status> commit_lost_copy_keys(StoredGroup& group, AdminRequest request, std::vector<StreamId> stream_ids) {
  const std::string name = request.get_argument("appliance");
  constexpr size_t kKeysPerTransaction = kMaximumTransactionOperations / 2;
  for (size_t start = 0; start < stream_ids.size(); start += kKeysPerTransaction) {
    CO_RETURN_IF_ERROR(co_await group.store.commit_command(request, [&](GroupDraft& draft) -> Status {
      for (size_t index = start; index < std::min(start + kKeysPerTransaction, stream_ids.size()); ++index) {
        draft.other_keys.writes.push_back({get_lost_copy_key(stream_ids[index], name), ""});
      }
      return {};
    }));
    // Each transaction is a command of its own.
    ++request.operation_id;
    request.base_revision = group.appliance.mirror.get_revision();
  }
  co_return Status{};
}

}  // namespace

pb::DiskCapacity get_disk_capacity(const ApplianceContext& appliance, const std::string& name) {
  return appliance.membership.find_disk_capacity(name).value_or(pb::DiskCapacity());
}

Task<> wait_for_disk_capacities(ApplianceContext& appliance) {
  const auto is_known = [&](const auto& name) { return appliance.membership.find_disk_capacity(name).has_value(); };
  const MonotonicTime deadline = appliance.runtime.get_monotonic_time() + kCapacityTimeout;
  while (!std::ranges::all_of(list_available_appliances(appliance), is_known) &&
         appliance.runtime.get_monotonic_time() < deadline) {
    co_await sleep_for(appliance.runtime, kCapacityPollInterval);
  }
}

Result<Placement> create_placement(const ApplianceContext& appliance, const pb::GroupSpec& spec) {
  const std::set<std::string> names = list_available_appliances(appliance);
  if (names.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "every recovery appliance is draining, down, cut off from etcd or unable to write to its "
                      "data_directory; see `appliance list` and the appliances' logs");
  }
  Placement placement(names);
  for (const std::string& name : names)
    placement.set_spare_bytes(name, get_disk_capacity(appliance, name).spare_bytes());
  placement.count_own_group(spec);
  for (const auto& other : appliance.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    if (other->name() != spec.name()) placement.count_other_group(*other);
  }
  return placement;
}

LoadModel create_load_model(const ApplianceContext& appliance) {
  const auto specs = appliance.mirror.list_values<pb::GroupSpec>(kGroupPrefix);
  StreamLoads loads;
  std::vector<pb::GroupLoad::Limit> limits;
  for (const auto& spec : specs) {
    const auto load = appliance.mirror.get_value<pb::GroupLoad>(get_load_key(spec->id()));
    for (const pb::GroupLoad::Stream& stream : load->streams()) loads[stream.id()] = stream;
    limits.insert(limits.end(), load->limits().begin(), load->limits().end());
  }
  LoadModel model(list_available_appliances(appliance), std::move(loads));
  for (const auto& spec : specs) model.count_group(*spec);
  for (const pb::GroupLoad::Limit& limit : limits) model.add_limit(limit);
  return model;
}

pb::GroupLoad::Limit& limit_appliance(const GroupStore& store, pb::GroupLoad& load, const std::string& appliance,
                                      double bytes_per_second) {
  erase_elements(*load.mutable_limits(), [&](const auto& limit) { return limit.appliance() == appliance; });
  pb::GroupLoad::Limit& limit = *load.add_limits();
  limit.set_appliance(appliance);
  limit.set_bytes_per_second(bytes_per_second);
  limit.set_end_us((store.get_elapsed_time() + kLimitLifetime).count());
  return limit;
}

Json describe_copy_count(const ApplianceContext& appliance, const pb::GroupSpec& spec) {
  const uint32_t configured_count = spec.settings().journal_copies();
  uint32_t copy_count = configured_count;
  for (const pb::StreamSpec& stream : spec.streams())
    copy_count = std::min<uint32_t>(copy_count, stream.appliances_size());
  Json fields = {{"journal_copies", copy_count}, {"configured_journal_copies", configured_count}};
  if (copy_count < configured_count) {
    fields["warnings"] = {
        fmt::format("journal_copies={} is limited to {}: the recovery site has {} available appliances",
                    configured_count, copy_count, list_available_appliances(appliance).size())};
  }
  return fields;
}

std::optional<std::string> find_replacement_problem(const JournaledGroup& group) {
  const auto spec = group.store.get_spec();
  const size_t copy_count = spec->settings().journal_copies();
  std::optional<std::map<std::string, pb::DiskCapacity>> capacities;
  for (const pb::StreamSpec& stream : spec->streams()) {
    if (static_cast<size_t>(stream.appliances_size()) > copy_count || !needs_repair(group, stream, copy_count))
      continue;
    std::set<std::string> names = list_available_appliances(group.appliance);
    for (const std::string& member : stream.appliances()) names.erase(member);
    if (names.empty()) continue;
    if (!capacities) capacities = list_unreserved_capacities(group);
    const auto lacks_room = [&](const std::string& name) {
      return capacities->contains(name) &&
             !compute_missing_size(group, stream.id(), name).can_fit(capacities->at(name).maximum_bytes());
    };
    if (!std::ranges::all_of(names, lacks_room)) continue;
    return fmt::format("a new copy of {} does not fit on recovery appliance {}; free disk space or add an appliance",
                       format_size(estimate_copy_size(group, stream.id()).unpinned_bytes), format_names(names));
  }
  return find_kept_late_copies(group, *spec);
}

Task<Status> repair_placement(JournaledGroup& group) {
  CO_RETURN_IF_ERROR(co_await review_reassignments(group));
  size_t changed_count = 0;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    const size_t copy_count = draft.spec->settings().journal_copies();
    changed_count = 0;
    std::vector<int> indexes;
    for (int index = 0; index < draft.spec->streams_size(); ++index) {
      if (needs_repair(group, draft.spec->streams(index), copy_count)) indexes.push_back(index);
    }
    if (indexes.empty()) return {};
    LoadModel model = create_load_model(group.appliance);
    std::map<std::string, pb::DiskCapacity> capacities = list_unreserved_capacities(group);
    for (const std::string& name : list_available_appliances(group.appliance)) {
      model.set_disk_capacity(name, capacities[name].spare_bytes(), capacities[name].maximum_bytes());
    }
    // The busiest streams go first, so that the others can fill the differences.
    std::ranges::sort(indexes, std::greater(), [&](int index) {
      return std::pair(model.get_load(draft.spec->streams(index).id()).bytes_per_second(), -index);
    });
    for (const int index : indexes) {
      const pb::StreamSpec& stream = draft.spec->streams(index);
      pb::StreamSpec repaired = repair_stream(group, stream, copy_count, model);
      if (std::ranges::equal(repaired.appliances(), stream.appliances())) continue;
      record_reassignments(group, draft, stream, repaired);
      *draft.spec.edit_value().mutable_streams(index) = std::move(repaired);
      ++changed_count;
    }
    if (changed_count > 0) limit_excluded_appliances(group, draft);
    return {};
  }));
  if (changed_count > 0) {
    TIDEMARK_PROBE("coordinator_placement_repaired");
    group.record_event("placement_changed",
                       fmt::format("the copies of stream_count={} streams were reassigned", changed_count));
  }
  co_return Status{};
}

Result<std::vector<StreamId>> list_streams_awaiting(JournaledGroup& group, const std::string& name) {
  const auto spec = group.store.get_spec();
  std::vector<StreamId> stream_ids;
  for (const pb::StreamSpec& stream : spec->streams()) {
    const CopyReport* copy = group.copies.find_copy(stream.id(), name);
    const bool is_healthy = copy != nullptr && copy->is_in_sync();
    const bool is_awaited = contains_name(list_holders(group.appliance.mirror, stream.id()), name) ||
                            (contains_name(stream.appliances(), name) && !group.copies.is_served(stream.id()));
    const auto is_awaited_witness = [&](StreamId stream_id) {
      return contains_name(group.store.get_copy_set(stream_id)->witnesses(), name) &&
             !(group.copies.is_served(stream.id()) && group.appliance.membership.is_fit(name));
    };
    if ((!is_healthy && is_awaited) || is_awaited_witness(stream.id())) stream_ids.push_back(stream.id());
    const bool are_children_healthy = is_healthy && !copy->has_unsynced_child();
    for (const ChildStream& child : list_child_streams(group.appliance.mirror, stream.id())) {
      const StreamId child_id = child.compute_id();
      const bool is_holder = is_awaited || contains_name(list_holders(group.appliance.mirror, child_id), name);
      if ((!are_children_healthy && is_holder) || is_awaited_witness(child_id)) stream_ids.push_back(child_id);
    }
  }
  if (stream_ids.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "no stream of group={} is waiting for appliance={}",
                      group.get_name(), name);
  }
  return stream_ids;
}

Task<Result<Json>> declare_copies_lost(JournaledGroup& group, AdminRequest request) {
  const std::string name = request.get_argument("appliance");
  CO_ASSIGN_OR_RETURN(const std::vector<StreamId> stream_ids, list_streams_awaiting(group, name));
  CO_RETURN_IF_ERROR(co_await commit_lost_copy_keys(group, request, stream_ids));
  co_return Json{{"group", group.get_name()}, {"appliance", name}, {"stream_count", stream_ids.size()}};
}

}  // namespace tidemark::coordinator
