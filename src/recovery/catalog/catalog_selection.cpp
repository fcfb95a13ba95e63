#include "recovery/catalog/catalog_selection.h"

#include <fmt/ranges.h>

#include "control/catalog/group_catalog.h"
#include "control/catalog/site_epoch.h"
#include "control/child_streams.h"
#include "control/copy_sets.h"
#include "protocol/repeated_field.h"

namespace tidemark {
namespace {

using StoredCatalogs = std::map<std::string, const pb::StoredCatalog*>;

// Returns the appliances that have a change which `catalog` lacks.
std::vector<std::string> list_appliances_ahead(const pb::GroupCatalog& catalog, const StoredCatalogs& catalogs) {
  std::vector<std::string> names;
  for (const auto& [name, stored] : catalogs) {
    if (find_missing_change(catalog, stored->catalog())) names.push_back(name);
  }
  return names;
}

// A catalog is saved after the change, so a crash can leave a copy with a later view.
void adopt_later_views(pb::GroupCatalog::Stream& stream, const GroupAnswers& answers, const pb::SiteRecord& record) {
  const uint64_t catalog_view = stream.copy_set().view();
  for (const auto& [name, answer] : answers) {
    for (const pb::GetStoredGroup::Reply::Copy& copy : answer.copies()) {
      if (copy.stream_id() != stream.id() || copy.view() <= catalog_view || copy.view() < stream.copy_set().view() ||
          copy.view() < get_view_base(get_first_valid_epoch(record, name)))
        continue;
      TIDEMARK_PROBE("catalog_later_view_adopted");
      pb::CopySet& copy_set = *stream.mutable_copy_set();
      if (copy.view() > copy_set.view()) copy_set.clear_in_sync();
      copy_set.set_view(copy.view());
      copy_set.set_history_id(copy.history_id());
      add_unique_element(*copy_set.mutable_in_sync(), name);
    }
  }
}

// A child takes no write while it has no checkpoint and waits for its parent's other members.
bool is_child_being_created(const pb::GroupCatalog& catalog, const pb::GroupCatalog::Stream& stream) {
  return !stream.has_checkpoint() && stream.copy_set().in_sync_size() == 1 &&
         std::ranges::any_of(catalog.streams(), [&](const pb::GroupCatalog::Stream& parent) {
           return stream.child_key().starts_with(ChildStream{parent.id()}.get_key()) &&
                  parent.copy_set().in_sync_size() > 1;
         });
}

// The sole member has stored the group's catalog, so its disk is not empty, but it has not created its copy yet. A
// creation writes the state file before the first batch.
bool is_stream_being_created(const pb::GroupCatalog::Stream& stream, const GroupAnswers& answers) {
  if (stream.has_checkpoint() || stream.copy_set().in_sync_size() != 1) return false;
  const auto member = answers.find(stream.copy_set().in_sync(0));
  return member != answers.end() && member->second.has_stored() &&
         std::ranges::none_of(answers, [&](const auto& entry) {
           const pb::GetStoredGroup::Reply& answer = entry.second;
           return std::ranges::count(answer.copies(), stream.id(), &pb::GetStoredGroup::Reply::Copy::stream_id) != 0 ||
                  std::ranges::count(answer.stateless_stream_ids(), stream.id()) != 0;
         });
}

}  // namespace

Result<std::optional<pb::GroupCatalog>> select_catalog(const std::optional<pb::GroupCatalog>& etcd_catalog,
                                                       const GroupAnswers& answers) {
  StoredCatalogs catalogs;
  for (const auto& [name, answer] : answers) {
    if (!etcd_catalog && answer.stored().is_replaced()) return std::nullopt;
    if (answer.has_stored()) catalogs[name] = &answer.stored();
  }
  if (catalogs.empty() || (etcd_catalog && list_appliances_ahead(*etcd_catalog, catalogs).empty())) return std::nullopt;
  const pb::StoredCatalog& newest = *std::ranges::max_element(catalogs, {}, [](const auto& entry) {
                                       const pb::GroupCatalog& catalog = entry.second->catalog();
                                       return std::pair(get_catalog_version(catalog), get_image_progress(catalog));
                                     })->second;
  if (newest.is_partial() && !etcd_catalog) return std::nullopt;
  const std::string& group = newest.catalog().spec().name();
  if (newest.is_partial()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "etcd lacks changes of group={} that an earlier version has made, which stored no catalog; start "
                      "etcd on its current data, or accept this etcd with that version and then upgrade",
                      group);
  }
  const std::vector<std::string> diverged_names = list_appliances_ahead(newest.catalog(), catalogs);
  if (diverged_names.empty()) return newest.catalog();
  const std::vector<std::string> names_ahead_of_etcd =
      etcd_catalog ? list_appliances_ahead(*etcd_catalog, catalogs) : std::vector<std::string>();
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the catalogs of group={} have diverged: appliances={} and appliances={} each have changes that the others "
      "lack{}; nothing was changed, so repeat the command with --without-appliance NAME for each appliance whose "
      "changes you discard",
      group, fmt::join(list_appliances_ahead(catalogs.at(diverged_names.front())->catalog(), catalogs), ","),
      fmt::join(diverged_names, ","),
      etcd_catalog ? fmt::format(", and etcd lacks those of appliances={}", fmt::join(names_ahead_of_etcd, ",")) : "");
}

void rebase_copy_sets(pb::GroupCatalog& catalog, const GroupAnswers& answers, const pb::SiteRecord& record,
                      const std::set<std::string>& omitted_names) {
  const auto is_omitted = [&](const std::string& name) { return omitted_names.contains(name); };
  for (pb::GroupCatalog::Stream& stream : *catalog.mutable_streams()) {
    adopt_later_views(stream, answers, record);
    if (!stream.has_copy_set()) continue;
    pb::CopySet& copy_set = *stream.mutable_copy_set();
    copy_set.set_view(get_view_base(record.epoch()));
    copy_set.clear_recovered_gsn();
    // Without a checkpoint, a sole member with an empty disk would begin a new history.
    if (stream.checkpoint().history_id() != copy_set.history_id() && !is_child_being_created(catalog, stream) &&
        !is_stream_being_created(stream, answers)) {
      stream.clear_checkpoint();
      stream.mutable_checkpoint()->set_history_id(copy_set.history_id());
    }
    erase_elements(*stream.mutable_holders(), is_omitted);
    erase_elements(*copy_set.mutable_witnesses(), is_omitted);
    if (std::ranges::all_of(copy_set.in_sync(), is_omitted)) continue;
    erase_elements(*copy_set.mutable_in_sync(), is_omitted);
    if (!contains_name(copy_set.in_sync(), copy_set.primary())) copy_set.set_primary(copy_set.in_sync(0));
  }
}

}  // namespace tidemark
