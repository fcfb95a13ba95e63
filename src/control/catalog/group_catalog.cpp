#include "control/catalog/group_catalog.h"

#include "control/catalog/site_epoch.h"
#include "control/child_streams.h"
#include "control/copy_sets.h"
#include "control/store/coordinator_keys.h"
#include "protocol/spec_history.h"

namespace tidemark {
namespace {

pb::GroupCatalog::Stream export_stream(const RecordReader& records, StreamId stream_id) {
  pb::GroupCatalog::Stream stream;
  stream.set_id(stream_id);
  const std::string copy_set_key = kCopySetPrefix + format_id(stream_id);
  stream.set_copy_set_revision(records.get_key_revision(copy_set_key));
  if (stream.copy_set_revision() != 0) *stream.mutable_copy_set() = records.read_value<pb::CopySet>(copy_set_key);
  if (const std::string key = kCheckpointPrefix + format_id(stream_id); records.get_key_revision(key) != 0)
    *stream.mutable_checkpoint() = records.read_value<pb::CopyProgress>(key);
  const std::string holder_prefix = get_holder_key(stream_id, "");
  for (const std::string& key : records.list_keys(holder_prefix)) stream.add_holders(key.substr(holder_prefix.size()));
  return stream;
}

void export_child_streams(const RecordReader& records, const pb::ImageRecord& image, pb::GroupCatalog& catalog) {
  for (const StreamId parent_id : image.stream_ids()) {
    const ChildStream child{parent_id, image.id()};
    if (image.is_revoked() || records.get_key_revision(child.get_key()) == 0) continue;
    (*catalog.add_streams() = export_stream(records, child.compute_id())).set_child_key(child.get_key());
  }
}

// A view that precedes all listed identifiers counts as included.
bool includes_view(const pb::CopySet& copy_set, const pb::CopySet& other) {
  if (copy_set.view() < other.view()) return false;
  if (other.view_ids().empty()) return true;
  const pb::CopySet::ViewId& last = *other.view_ids().rbegin();
  return std::ranges::count(copy_set.view_ids(), last.id(), &pb::CopySet::ViewId::id) != 0 ||
         (!copy_set.view_ids().empty() && last.view() < copy_set.view_ids(0).view());
}

// Version 0.5.0 deletes the copy set of a child, which its copies then restore without the identifiers of its views.
bool was_swept_after(const pb::GroupCatalog::Stream& stream, const pb::GroupCatalog::Stream& other) {
  return !stream.child_key().empty() && stream.copy_set().view_ids().empty() &&
         (!stream.has_copy_set() || stream.copy_set_revision() > other.copy_set_revision());
}

}  // namespace

int64_t compute_catalog_revision(const RecordReader& records, const pb::GroupSpec& spec) {
  int64_t revision = records.get_key_revision(coordinator::get_state_key(spec.id()));
  for (const std::string* prefix : {&kGroupPrefix, &kRetentionPrefix, &kCommandPrefix})
    revision = std::max(revision, records.get_key_revision(*prefix + spec.name()));
  for (const pb::StreamSpec& stream : spec.streams())
    revision = std::max(revision, records.get_key_revision(kCopySetPrefix + format_id(stream.id())));
  return revision;
}

pb::GroupCatalog export_group_catalog(const RecordReader& records, const pb::GroupSpec& spec, CatalogScope scope) {
  pb::GroupCatalog catalog;
  catalog.set_site_epoch(records.read_value<pb::SiteRecord>(kSiteRecordKey).epoch());
  catalog.set_revision(compute_catalog_revision(records, spec));
  catalog.set_store_id(records.find_entry(kStoreIdKey).value_or(StoreEntry()).value);
  *catalog.mutable_spec() = spec;
  *catalog.mutable_retention() = records.read_value<pb::Retention>(kRetentionPrefix + spec.name());
  catalog.set_retention_revision(records.get_key_revision(kRetentionPrefix + spec.name()));
  *catalog.mutable_state() = records.read_value<pb::CoordinatorState>(coordinator::get_state_key(spec.id()));
  *catalog.mutable_commands() = records.read_value<pb::CommandLog>(kCommandPrefix + spec.name());
  catalog.set_commands_revision(records.get_key_revision(kCommandPrefix + spec.name()));
  // An import is then the last barrier, whatever its revision is.
  catalog.mutable_commands()->clear_barrier_revision();
  for (pb::ImageRecord& image : records.read_values<pb::ImageRecord>(kImagePrefix)) {
    if (image.group() == spec.name()) *catalog.add_images() = std::move(image);
  }
  for (const pb::StreamSpec& stream : spec.streams()) *catalog.add_streams() = export_stream(records, stream.id());
  for (const pb::ImageRecord& image : catalog.images()) export_child_streams(records, image, catalog);
  if (scope == CatalogScope::kWithoutBookmarks) return catalog;
  for (const std::string& key : records.list_keys(coordinator::get_bookmark_prefix(spec.id())))
    *catalog.add_bookmarks() = records.read_value<pb::BookmarkRecord>(key);
  return catalog;
}

std::map<std::string, std::string> encode_catalog_records(const pb::GroupCatalog& catalog) {
  const pb::GroupSpec& spec = catalog.spec();
  std::map<std::string, std::string> records{
      {kGroupPrefix + spec.name(), spec.SerializeAsString()},
      {kRetentionPrefix + spec.name(), catalog.retention().SerializeAsString()},
      {kCommandPrefix + spec.name(), catalog.commands().SerializeAsString()},
      {coordinator::get_state_key(spec.id()), catalog.state().SerializeAsString()}};
  for (const pb::BookmarkRecord& bookmark : catalog.bookmarks())
    records[coordinator::get_bookmark_prefix(spec.id()) + bookmark.name()] = bookmark.SerializeAsString();
  for (const pb::ImageRecord& image : catalog.images()) records[kImagePrefix + image.id()] = image.SerializeAsString();
  for (const pb::GroupCatalog::Stream& stream : catalog.streams()) {
    const std::string id = format_id(stream.id());
    if (!stream.child_key().empty()) records[stream.child_key()] = stream.has_copy_set() ? kCreatedChildValue : "";
    if (stream.has_copy_set()) records[kCopySetPrefix + id] = stream.copy_set().SerializeAsString();
    if (stream.has_checkpoint()) records[kCheckpointPrefix + id] = stream.checkpoint().SerializeAsString();
    for (const std::string& holder : stream.holders()) records[get_holder_key(stream.id(), holder)] = "";
  }
  return records;
}

std::pair<int, int64_t> get_image_progress(const pb::GroupCatalog& catalog) {
  int open_stream_count = 0;
  for (const pb::ImageRecord& image : catalog.images())
    open_stream_count += image.is_revoked() ? 0 : image.stream_ids_size();
  int64_t revision = 0;
  for (const pb::GroupCatalog::Stream& stream : catalog.streams())
    revision = std::max(revision, stream.copy_set_revision());
  return {-open_stream_count - catalog.images_size(), revision};
}

std::optional<std::string> find_missing_change(const pb::GroupCatalog& catalog, const pb::GroupCatalog& other) {
  if (catalog.site_epoch() > other.site_epoch()) return std::nullopt;
  if (catalog.site_epoch() < other.site_epoch()) return fmt::format("site_epoch={}", other.site_epoch());
  if (catalog.spec().revision() < other.spec().revision() ||
      (other.spec().has_history() && !includes_version(catalog.spec(), get_spec_version(other.spec())))) {
    return fmt::format("spec_revision={}", other.spec().revision());
  }
  for (const pb::GroupCatalog::Stream& stream : catalog.streams()) {
    const auto other_stream = std::ranges::find(other.streams(), stream.id(), &pb::GroupCatalog::Stream::id);
    if (other_stream == other.streams().end() || was_swept_after(stream, *other_stream)) continue;
    if (stream.copy_set_revision() < other_stream->copy_set_revision() ||
        !includes_view(stream.copy_set(), other_stream->copy_set())) {
      return fmt::format("a copy set of stream={}", format_id(stream.id()));
    }
  }
  if (catalog.retention_revision() < other.retention_revision()) return "a change of the pins or the trim point";
  if (catalog.commands_revision() < other.commands_revision()) return "a transaction of the coordinator";
  if (catalog.revision() < other.revision()) return fmt::format("revision={}", other.revision());
  return std::nullopt;
}

}  // namespace tidemark
