#include "simulation/operator_sequence.h"

#include "base/log.h"
#include "coordinator/points/image_cut.h"
#include "simulation/host_files.h"

namespace tidemark::simulation {
namespace {

std::optional<KnownStateChecker::OldFile> describe_old_file(const OperatorSequence& sequence,
                                                            const VolumeLayout& layout, VolumeImage replaced_content) {
  Deployment& deployment = sequence.simulation.deployment;
  Node& host = deployment.get_node(layout.host);
  const pb::VolumeState state = read_volume_state(host.get_disk(), layout);
  if (!state.has_group() || state.group().mode() != pb::MODE_ASYNC) return std::nullopt;
  KnownStateChecker::OldFile old_file{.content = deployment.read_production(layout),
                                      .replaced_content = std::move(replaced_content)};
  const ExtentSet marks = read_marked_extents(host.get_disk(), layout);
  for (size_t cell = 0; cell < old_file.content.size(); ++cell)
    old_file.is_cell_marked.push_back(marks.overlaps(layout.get_extent({cell, 1})));
  // A clean stop's digest outlasts a power loss.
  old_file.has_lost_evidence = [&host, state, start_time = sequence.step_start_time] {
    return state.has_clean_stop() ? state.clean_stop().digested_bytes() == 0
                                  : host.get_last_power_loss_time() >= start_time;
  };
  return old_file;
}

}  // namespace

Task<> OperatorSequence::stop_clients() const {
  simulation.workload->disconnect_permanently();
  for (const VolumeLayout& layout : simulation.settings.volumes) {
    simulation.deployment.write_back_production(layout);
  }
  // The model records a crash of this instant first.
  co_await simulation.sleep(1us);
}

TickRange OperatorSequence::get_current_window() const {
  const Tick now = simulation.counter.take_tick();
  return {now, now};
}

Task<Tick> OperatorSequence::find_replicated_tick() const {
  const std::optional<OpenImage> latest = co_await simulation.checker.check_point("latest");
  TIDEMARK_CHECK(latest.has_value(), "group={} has lost its latest point", simulation.settings.group_name);
  co_return simulation.checker.get_earliest_tick(latest->point);
}

Task<std::optional<OpenImage>> OperatorSequence::open_target() const {
  std::optional<Gsn> point = co_await simulation.checker.draw_offered_point();
  const Json listing = co_await simulation.deployment.execute_until_success("bookmark.list");
  for (const Json& bookmark : listing.at("bookmarks")) {
    const Gsn address = get_point(bookmark.at("point"));
    if (coordinator::is_final_cut_address(address) && simulation.random.draw_boolean()) {
      TIDEMARK_PROBE("simulation_final_cut_drawn");
      point = address;
    }
  }
  if (!point) co_return std::nullopt;
  co_return co_await simulation.checker.open_image(format_gsn(*point));
}

Task<std::map<std::string, OpenImage>> OperatorSequence::read_newest_images() const {
  std::map<std::string, OpenImage> images;
  for (const std::string& volume : simulation.protected_volumes) {
    std::string host = simulation.deployment.get_layout(volume).host;
    if (host == simulation.settings.volumes.front().host) host.clear();
    if (images.contains(host)) continue;
    if (auto image = co_await simulation.checker.check_point("latest", host)) images[host] = std::move(*image);
  }
  co_return images;
}

Task<> OperatorSequence::wait_for_idle_coordinator() const {
  Deployment& deployment = simulation.deployment;
  // A successful command invalidates the earlier ones that are still in transit.
  const Json arguments = {{"journal_copies", std::to_string(simulation.settings.journal_copies)}};
  co_await deployment.execute_until_success("group.update", arguments);
  while (deployment.get_coordinator_state().has_failover() ||
         (deployment.get_spec().has_restore() && !deployment.get_coordinator_state().restore().is_suspended())) {
    co_await simulation.sleep(kRetryInterval);
  }
}

Task<bool> OperatorSequence::replace_host_files(const VolumeLayout& layout, const History& history,
                                                Tick replicated_tick) {
  Node& host = simulation.deployment.get_node(layout.host);
  const UndoGuard outage =
      simulation.random.draw_boolean() ? co_await host.stop_cleanly() : host.crash(CrashKind::kKill);
  // The crash callback reads the files first.
  co_await simulation.sleep(1ms);
  simulation.overwritten_volumes.insert(layout.name);
  // An old disk that lacks only writes which never left the host cannot be told from one that has lost its cache.
  const Tick now = simulation.counter.take_tick();
  const Tick required_tick = std::max(replicated_tick, simulation.workload->get_last_synchronous_tick());
  KnownStateChecker::Suspect suspect{.is_current = match_history(history, layout.name, {required_tick, now}),
                                     .is_recoverable = match_history(history, layout.name, {required_tick, now}),
                                     .is_offered = match_history(history, layout.name, {replicated_tick, now})};
  if (const KnownStateChecker::Suspect* previous = known_states.find_suspect(layout.name)) suspect = *previous;
  suspect.may_be_served = true;
  const VolumeImage replaced_content = simulation.deployment.read_production(layout);
  const bool is_file_replaced = disks.replace_files(layout);
  if (is_file_replaced) suspect.old_file = describe_old_file(*this, layout, replaced_content);
  known_states.add_suspect(layout.name, std::move(suspect));
  co_return is_file_replaced;
}

}  // namespace tidemark::simulation
