#include "recovery/exports/image_versions.h"

#include "control/image_record.h"

namespace tidemark {

std::map<std::string, uint64_t> get_image_versions(const pb::CopyProgress& checkpoint) {
  std::map<std::string, uint64_t> versions;
  for (const auto& image : checkpoint.image_versions()) versions[image.image_id()] = image.overlay_version();
  return versions;
}

pb::CopyProgress build_checkpoint(const CopyContext& context, const CopyStore& store,
                                  const pb::CopyProgress& progress) {
  std::map<std::string, uint64_t> versions = get_image_versions(*context.get_checkpoint());
  for (const auto& [image_id, version] : store.get_committed_image_versions())
    versions[image_id] = std::max(versions[image_id], version);
  uint64_t highest_version = 0;
  for (const auto& [image_id, version] : versions) highest_version = std::max(highest_version, version);

  pb::CopyProgress checkpoint = progress;
  checkpoint.clear_image_versions();
  for (const auto& [image_id, version] : versions) {
    // The newest entry outlasts its image, because it attributes the marked version.
    if (version != highest_version && !context.find_overlay_id(image_id, 0)) continue;
    pb::CopyProgress::ImageVersion& entry = *checkpoint.add_image_versions();
    entry.set_image_id(image_id);
    entry.set_overlay_version(version);
  }
  return checkpoint;
}

std::vector<pb::ImageRecord> add_image_revocations(const CopyContext& context, const CopyStore& store,
                                                   uint64_t marked_overlay_version, Transaction& transaction) {
  const uint64_t stored_version = store.get_progress().overlay_version();
  std::map<std::string, uint64_t> versions = get_image_versions(*context.get_checkpoint());
  const bool has_unattributed_loss =
      marked_overlay_version > stored_version &&
      std::ranges::all_of(versions, [&](const auto& entry) { return marked_overlay_version > entry.second; });
  std::vector<pb::ImageRecord> records;
  for (const auto& image : context.appliance.mirror.list_values<pb::ImageRecord>(kImagePrefix)) {
    if (image->is_revoked() || std::ranges::count(image->stream_ids(), context.identity.stream_id) == 0) continue;
    const bool is_writable = !image->salvage().is_complete();
    const uint64_t version = std::max(versions[image->id()], versions[get_underlying_salvage_id(image->id())]);
    if (version <= stored_version && !(has_unattributed_loss && is_writable)) continue;
    pb::ImageRecord record = *image;
    const auto is_lost = [&](StreamId stream_id) { return stream_id == context.identity.stream_id; };
    record.set_is_revoked(!try_remove_lost_streams(record, is_lost));
    transaction.conditions.push_back(image.get_condition());
    transaction.writes.push_back(make_put(image.key, record));
    records.push_back(std::move(record));
  }
  return records;
}

}  // namespace tidemark
