#include "simulation/known_state_checker.h"

namespace tidemark::simulation {
namespace {

// Far more bookmarks than fit into the background comparison of a simulated volume.
constexpr int kMaximumUnknownBookmarkCount = 30;
constexpr Duration kKnownStateCheckerPollInterval = 1s;

}  // namespace

bool KnownStateChecker::OldFile::is_hidden_by_marks(const VolumeImage& newer_content) const {
  for (size_t cell = 0; cell < content.size(); ++cell) {
    if (!is_cell_marked[cell] && content[cell] != newer_content[cell]) return false;
  }
  return true;
}

const KnownStateChecker::Suspect* KnownStateChecker::find_suspect(const std::string& volume) const {
  const auto entry = suspects_.find(volume);
  return entry == suspects_.end() ? nullptr : &entry->second;
}

Task<> KnownStateChecker::check_served_volumes() {
  for (const auto& [volume, suspect] : suspects_) {
    if (suspect.may_be_served) continue;
    const VolumeLayout& layout = simulation_.deployment.get_layout(volume);
    const auto connection =
        co_await VolumeConnection::open(simulation_.deployment.get_node(layout.host), volume, layout);
    if (!connection) continue;
    // A read waits for an overlapping synchronous write, which waits for the end of an outage.
    const Result<VolumeImage> content = co_await run_with_timeout(
        simulation_.deployment.get_runtime(), kKnownStateCheckerPollInterval, (*connection)->read_volume());
    TIDEMARK_CHECK(!content || suspect.is_current(*content), "volume={} is served with unknown content{}", volume,
                   choices_.contains(volume) ? " after `volume accept --keep " + choices_.at(volume).keep + "`" : "");
  }
}

Task<Image> KnownStateChecker::resolve_suspects() {
  Deployment& deployment = simulation_.deployment;
  for (int unknown_bookmark_count = 0; !suspects_.empty(); co_await simulation_.sleep(kKnownStateCheckerPollInterval)) {
    co_await check_served_volumes();
    if (const Result<Json> status = co_await deployment.get_status(Site::kSource)) {
      co_await accept_refused_volumes(*status);
    }
    // The point checker is not told of this point, which a comparison may still withdraw.
    const Json arguments = {{"name", fmt::format("probe{}", simulation_.counter.take_tick())}, {"timeout", "3s"}};
    if (!co_await deployment.execute("bookmark.create", arguments)) continue;
    const std::optional<std::string> volume = find_unknown_volume();
    if (!volume && co_await have_comparisons_ended()) break;
    if (!volume) continue;
    TIDEMARK_CHECK(++unknown_bookmark_count < kMaximumUnknownBookmarkCount,
                   "volume={} is replicated with unknown content", *volume);
    co_await accept_resynced_old_file(*volume);
  }
  Image image;
  for (const auto& [volume, suspect] : suspects_)
    image[volume] = deployment.read_production(deployment.get_layout(volume));
  suspects_.clear();
  choices_.clear();
  co_await simulation_.preservation.check_requirements({image});
  co_return image;
}

Task<bool> KnownStateChecker::have_comparisons_ended() {
  co_await simulation_.sleep(kKnownStateCheckerPollInterval);
  const Result<Json> status = co_await simulation_.deployment.get_status(Site::kSource);
  const auto has_new_report = [](const Json& host) {
    const Json& age = host.at("report_age_seconds");
    return host.at("presence") == "attached" && age.is_number() && age < to_seconds(kKnownStateCheckerPollInterval);
  };
  co_return status && status->at("state") == "replicating" && !status->at("reasons").dump().contains("compar") &&
      std::ranges::all_of(status->at("hosts"), has_new_report);
}

Task<> KnownStateChecker::accept_refused_volumes(Json status) {
  Deployment& deployment = simulation_.deployment;
  for (auto& [volume, suspect] : suspects_) {
    if (!is_volume_refused(status, volume)) continue;
    if (!choices_.contains(volume)) {
      // Otherwise a power loss before the acceptance could change the chosen content.
      deployment.write_back_production(deployment.get_layout(volume));
      const VolumeImage production = deployment.read_production(deployment.get_layout(volume));
      const ContentPredicate is_production = std::bind_front(std::equal_to<>(), production);
      choices_[volume] = simulation_.random.draw_boolean() ? Choice{"production", is_production, suspect.is_offered}
                                                           : Choice{"recovery", suspect.is_recoverable, is_production};
      // The refusal may end by itself, and the result of the command may be lost.
      suspect.is_current = [is_current = suspect.is_current, is_chosen = choices_.at(volume).is_chosen](
                               const VolumeImage& content) { return is_current(content) || is_chosen(content); };
    }
    const Choice& choice = choices_.at(volume);
    const Json arguments = {{"volume", volume}, {"keep", choice.keep}};
    if (!co_await deployment.execute("volume.accept", arguments)) continue;
    TIDEMARK_PROBE("simulation_volume_accepted");
    if (choice.is_overwritten) simulation_.preservation.add_requirement(volume, choice.is_overwritten, "volume accept");
    suspect.is_current = choice.is_chosen;
    suspect.may_be_served = false;
  }
}

// The group may replicate such a file only if the point that it holds from before the resync has the lost writes.
Task<> KnownStateChecker::accept_resynced_old_file(std::string volume) {
  Suspect& suspect = suspects_.at(volume);
  const std::optional<OldFile> old_file = suspect.old_file;
  if (!old_file || !old_file->has_lost_evidence() || choices_.contains(volume)) co_return;
  const auto has_lost_writes = [&](const VolumeImage& held_content) {
    return suspect.is_current(held_content) && old_file->is_hidden_by_marks(held_content);
  };
  if (!co_await simulation_.preservation.find_held_bookmark("before-resync-", volume, has_lost_writes)) co_return;
  TIDEMARK_PROBE("simulation_old_file_resynced");
  suspect.is_current = std::bind_front(std::equal_to<>(), old_file->content);
}

std::optional<std::string> KnownStateChecker::find_unknown_volume() {
  Deployment& deployment = simulation_.deployment;
  for (const auto& [volume, suspect] : suspects_) {
    if (!suspect.is_current(deployment.read_production(deployment.get_layout(volume)))) return volume;
  }
  return std::nullopt;
}

}  // namespace tidemark::simulation
