#include "recovery/catalog/archived_epochs.h"

#include "archive/archive.pb.h"
#include "archive/archive_location.h"
#include "archive/commit_log.h"
#include "archive/directories.h"
#include "archive/object_format.h"
#include "control/catalog/site_epoch.h"
#include "protocol/pair_epoch.h"

namespace tidemark {
namespace {

constexpr Duration kArchivedEpochTimeout = 5s;

// Returns the higher of the site epochs in the generation of `term` and in its offset.
uint32_t get_site_epoch_of_term(uint64_t term) {
  const uint32_t generation = get_generation(term);
  return std::max((generation - get_first_generation(get_pair_epoch(generation))) / kGenerationsPerSiteEpoch,
                  static_cast<uint32_t>((term - get_generation_base(generation)) / kTermsPerSiteEpoch));
}

struct ArchivedEpoch {
  uint32_t epoch = 0;
  bool needs_newer_key = false;  // Then `epoch` is that of the last definition before a rotation.
};

Task<Result<ArchivedEpoch>> read_archived_epoch(archive::ArchivePool& pool, pb::ArchiveLocation location) {
  CO_ASSIGN_OR_RETURN(const archive::Archive opened, co_await open_location(pool, location));
  // The backup does not name the directories of later forks.
  CO_ASSIGN_OR_RETURN(const auto directories, co_await list_group_directories(opened, location.group_id()));
  ArchivedEpoch archived;
  for (const std::string& directory : directories) {
    CO_ASSIGN_OR_RETURN(const archive::Commit commit,
                        co_await read_usable_commit(opened, archive::get_definition_directory(directory)));
    CO_ASSIGN_OR_RETURN(const auto definition, archive::parse_message<pb::ArchivedGroup>(commit.content));
    for (const pb::ArchivedGroup::Layout& layout : definition.layouts())
      archived.epoch = std::max(archived.epoch, get_site_epoch_of_term(layout.last_gsn().term()));
    archived.needs_newer_key |= commit.needs_newer_key();
  }
  co_return archived;
}

}  // namespace

Task<Status> raise_epoch_above_archives(ApplianceContext& context, std::vector<pb::GroupSpec> specs,
                                        RecoveryPlan& plan) {
  std::erase_if(specs, [](const pb::GroupSpec& spec) { return spec.settings().archive().url().empty(); });
  std::vector<Task<Result<ArchivedEpoch>>> reads;
  reads.reserve(specs.size());
  for (const pb::GroupSpec& spec : specs) {
    reads.push_back(run_with_timeout(context.runtime, kArchivedEpochTimeout,
                                     read_archived_epoch(*context.archives, archive::list_locations(spec).front())));
  }
  const std::vector<Result<ArchivedEpoch>> epochs = co_await wait_for_all(std::move(reads));
  for (size_t index = 0; index < specs.size(); ++index) {
    const Result<ArchivedEpoch>& archived = epochs[index];
    if (!archived || archived->needs_newer_key) {
      plan.warnings.push_back(
          fmt::format("the archive of group={} is unreadable ({}); if this backup was restored before, the site can "
                      "reuse archived points, so repeat the command with a readable archive before a failover",
                      specs[index].name(), archived ? archive::kRotatedKeyProblem : archived.error().message));
    }
    if (!archived) continue;
    if (archived->epoch >= kMaximumSiteEpoch) {
      co_return make_error(ErrorCode::kLimitExceeded,
                           "the archive of group={} has site_epoch={}, which is the highest possible one",
                           specs[index].name(), archived->epoch);
    }
    plan.poll.next_record.set_epoch(std::max(plan.poll.next_record.epoch(), archived->epoch + 1));
  }
  co_return Status();
}

}  // namespace tidemark
