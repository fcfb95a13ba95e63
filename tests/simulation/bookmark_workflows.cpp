#include "simulation/bookmark_workflows.h"

#include "control/pending_bookmark.h"
#include "simulation/faults.h"

namespace tidemark::simulation {
namespace {

std::string draw_bookmark_name(Simulation& simulation) {
  return fmt::format("fixed{}", simulation.deployment.get_runtime().generate_random());
}

// Returns null if `entries` has none whose `field` is `value`.
Json find_listed_entry(const Json& entries, const char* field, const Json& value) {
  const auto entry = std::ranges::find_if(entries, [&](const Json& other) { return other.at(field) == value; });
  return entry == entries.end() ? Json() : *entry;
}

// Returns whether a site has confirmed that it stores the bookmark. Like the command line, it may ask both.
Task<bool> submit_bookmark(Simulation& simulation, Json arguments) {
  if (simulation.random.draw_boolean()) {
    Json exact_arguments = arguments;
    exact_arguments.update({{kExactArgument, "true"}, {"timeout", "500ms"}});
    const Result<Json> result = co_await simulation.deployment.execute("bookmark.create", exact_arguments);
    if (result || result.error().message.contains(kPendingPhrase)) co_return true;
    if (!is_retryable(result.error())) co_return false;
  }
  co_return (co_await simulation.deployment.execute(kBookmarkEnqueueOperation, arguments)).has_value();
}

// Returns the bookmark or its failed entry, or null if no site has it.
Task<Json> wait_for_bookmark_outcome(Simulation& simulation, std::string name) {
  Deployment& deployment = simulation.deployment;
  while (true) {
    const Json queue = co_await deployment.execute_until_success(kQueuedBookmarkListOperation);
    const Json list = co_await deployment.execute_until_success("bookmark.list");
    const Json pending = find_listed_entry(list.at("pending_bookmarks"), "name", name);
    if (!pending.is_null() && pending.at("state") == "failed") co_return pending;
    if (pending.is_null() && find_listed_entry(queue.at("pending_bookmarks"), "name", name).is_null())
      co_return find_listed_entry(list.at("bookmarks"), "name", name);
    co_await simulation.sleep(kRetryInterval);
  }
}

// Returns the ticks at which the group's volumes can have had the content of its bookmark.
Task<std::optional<TickRange>> create_reserved_bookmark(Simulation& group, std::string name, Json reservation) {
  const Json arguments{{"name", name},
                       {kReservationArgument, reservation.at(kReservationArgument)},
                       {kExactArgument, "true"},
                       {"timeout", "5s"}};
  const Result<Json> bookmark = co_await group.deployment.execute("bookmark.create", arguments);
  if (!bookmark) co_return std::nullopt;
  TIDEMARK_CHECK(bookmark->at("point") == reservation.at("point"), "reservation={} gave bookmark={}",
                 reservation.dump(), bookmark->dump());
  const std::optional<OpenImage> image = co_await group.checker.check_point(bookmark->at("point"));
  co_return image ? group.checker.find_cut_ticks(*image) : std::nullopt;
}

}  // namespace

Task<> check_application_bookmark(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  std::vector<UndoGuard> link_cut;
  // A synchronous group's clients could not be frozen during the cut.
  co_await simulation.workload->pause();
  if (simulation.random.draw_boolean()) link_cut.push_back(partition_network(simulation, "source", "recovery"));
  const Tick freeze_tick = simulation.counter.take_tick();
  const Result<Json> reservation = co_await deployment.execute(kCurrentPointOperation, {{"site", "source"}});
  const Tick thaw_tick = simulation.counter.take_tick();
  simulation.workload->resume();
  if (!reservation) co_return;

  const std::string name = draw_bookmark_name(simulation);
  const Json arguments{{"name", name},
                       {"hold", "1h"},
                       {kReservationArgument, reservation->at(kReservationArgument)},
                       {kOperationIdArgument, std::to_string(deployment.get_runtime().generate_random())}};
  const bool is_stored = co_await submit_bookmark(simulation, arguments);
  co_await simulation.sleep_up_to(3s);
  link_cut.clear();

  const Json outcome = co_await wait_for_bookmark_outcome(simulation, name);
  const Gsn point = get_point(reservation->at("point"));
  if (outcome.is_null()) {
    TIDEMARK_CHECK(!is_stored || std::ranges::any_of(simulation.list_groups(), &Simulation::has_lost_etcd),
                   "the pending bookmark={} has vanished", name);
    co_return;
  }
  const bool has_failed = outcome.contains("state");
  if (!has_failed) simulation.checker.require_tick(point, freeze_tick);
  TIDEMARK_CHECK(get_point(outcome.at("point")) == point, "the bookmark of point={} became {}", point, outcome.dump());
  const std::optional<OpenImage> image = co_await simulation.checker.check_point(format_gsn(point));
  if (has_failed) {
    const bool was_hold_refused = outcome.value("reason", "").contains("low on disk space");
    // A restored source etcd can grant a term twice. The journal then offers the first sequencer's data at `point`.
    const bool was_term_reused = simulation.has_lost_etcd && image && image->time != reservation->at("time") &&
                                 outcome.value("reason", "").contains("another sequencer");
    TIDEMARK_CHECK(!image || was_hold_refused || was_term_reused || point < deployment.get_trim_point(),
                   "the point of the failed bookmark={} is offered", outcome.dump());
  } else {
    TIDEMARK_CHECK(image.has_value(), "the held bookmark={} is not offered", outcome.dump());
    simulation.get_history().check_image(image->content, {0, thaw_tick}, "the application bookmark");
    TIDEMARK_PROBE("simulation_application_bookmark_checked");
  }
  std::ignore = co_await deployment.execute("bookmark.delete", {{"name", name}});
}

Task<> check_group_bookmark(Simulation& simulation) {
  Json arguments;
  for (const Simulation* group : simulation.list_groups()) arguments["groups"].push_back(group->settings.group_name);
  const Result<Json> result = co_await simulation.deployment.execute(kReservationOperation, arguments);
  if (!result) co_return;
  const std::string name = draw_bookmark_name(simulation);
  std::vector<Task<std::optional<TickRange>>> creations;
  for (Simulation* group : simulation.list_groups()) {
    const Json reservation = find_listed_entry(result->at("groups"), "group", group->settings.group_name);
    if (reservation.contains(kReservationArgument))
      creations.push_back(create_reserved_bookmark(*group, name, reservation));
  }
  const auto ticks = co_await wait_for_all(std::move(creations));
  if (ticks.size() < 2 || !ticks[0] || !ticks[1]) co_return;
  // Each group has its own counter, so their ticks are ordered only to a microsecond.
  const Tick first_tick = std::max(ticks[0]->first, ticks[1]->first);
  const Tick last_tick = std::min(ticks[0]->last, ticks[1]->last);
  TIDEMARK_CHECK(
      first_tick / to_ticks(1us) <= last_tick / to_ticks(1us),
      "one of reservations={} has a write of tick={}, and the other lacks one that was acknowledged at tick={}",
      result->dump(), first_tick, last_tick);
  TIDEMARK_PROBE("simulation_group_bookmark_checked");
}

Task<> check_image_expiry(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  const Duration lifetime = simulation.random.draw_duration(100ms, 3s);
  const Duration earliest_end_time = simulation.world.scheduler.get_time() + lifetime;
  const Json arguments{{"at", "latest"}, {"expires", fmt::format("{}us", lifetime.count())}};
  const Result<Json> image = co_await deployment.execute("image.open", arguments);
  if (!image) co_return;
  while (!find_listed_entry((co_await deployment.execute_until_success("image.list")).at("images"), "image",
                            image->at("image"))
              .is_null())
    co_await simulation.sleep(kRetryInterval);
  TIDEMARK_CHECK(simulation.world.scheduler.get_time() >= earliest_end_time, "image={} has expired early",
                 image->dump());
}

}  // namespace tidemark::simulation
