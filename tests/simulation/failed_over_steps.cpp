#include "simulation/failed_over_steps.h"

#include "base/log.h"
#include "simulation/faults.h"

namespace tidemark::simulation {
namespace {

constexpr uint64_t kFailedOverStepsMaximumStepCount = 4;
const std::string kFailbackCause = "the failback";

class FailedOverPeriod {
 public:
  FailedOverPeriod(OperatorSequence& sequence, Impairment impairment, Tick replicated_tick)
      : sequence_(sequence),
        simulation_(sequence.simulation),
        deployment_(simulation_.deployment),
        random_(simulation_.random),
        production_history_(simulation_.get_history()),
        impairment_(std::move(impairment)),
        replicated_tick_(replicated_tick) {}

  Task<> run_steps() {
    using Step = std::pair<std::string_view, Task<> (FailedOverPeriod::*)()>;
    co_await fail_over_first();
    for (uint64_t count = random_.draw_below(kFailedOverStepsMaximumStepCount + 1); count > 0; --count) {
      if (random_.draw_boolean()) impairment_ = {};
      co_await simulation_.sleep_up_to(1s);
      const Step step =
          random_.draw_choice<Step>({{"pass_retention", &FailedOverPeriod::pass_retention},
                                     {"repeat_failover", &FailedOverPeriod::repeat_failover},
                                     {"replace_files", &FailedOverPeriod::replace_files},
                                     {"refuse_cutover", &FailedOverPeriod::refuse_cutover},
                                     {"fail_back_without_space", &FailedOverPeriod::fail_back_without_space},
                                     {"interrupt_failback", &FailedOverPeriod::interrupt_failback}});
      spdlog::info("simulation_step name={}", step.first);
      co_await (this->*step.second)();
      if (deployment_.get_spec().serving_site() == pb::SERVING_SITE_SOURCE) break;
      co_await sequence_.known_states.check_served_volumes();
    }
    co_await fail_back();
  }

 private:
  // Production clients may write until the failover fences them.
  Task<> fail_over_first() {
    Json arguments = Json::object();
    const std::optional<OpenImage> target =
        random_.draw_boolean(0.25) ? co_await sequence_.open_target() : std::nullopt;
    const std::string excluded_host = draw_excluded_host();
    if (!excluded_host.empty()) arguments["exclude_hosts"] = {excluded_host};
    const std::map<std::string, OpenImage> newest_images = co_await sequence_.read_newest_images();
    Tick required_tick = replicated_tick_;
    const uint32_t generation = deployment_.get_spec().generation() + 1;
    if (!target && !deployment_.get_spec().has_restore() && random_.draw_boolean(0.25)) {
      Json planned_arguments = arguments;
      planned_arguments["planned"] = "true";
      TaskScope scope;
      if (random_.draw_boolean()) scope.spawn(cut_link_during_drain());
      const bool is_drained = (co_await deployment_.execute("failover", planned_arguments)).has_value();
      // The history may end with a restore that never happened.
      if (is_drained && simulation_.overwritten_volumes.empty()) required_tick = simulation_.counter.take_tick();
    } else if (!target && !excluded_host.empty() && random_.draw_boolean()) {
      // The exclusion follows a plain failover, and must serve no less than it would have at once.
      co_await deployment_.execute_until_success("failover");
      simulation_.checker.set_history(generation, nullptr);
      const Tick first_tick = std::max(required_tick, simulation_.workload->get_last_synchronous_tick());
      production_history_.check_image(co_await deployment_.read_served_volumes(), {first_tick, kNever},
                                      "the plain failover's image");
    }
    if (const auto newest = newest_images.find(excluded_host);
        !target && newest != newest_images.end() && newest->second.point >= deployment_.get_trim_point()) {
      required_tick =
          std::max(required_tick, production_history_.check_image(newest->second.content, {}, "a newest image").first);
    }
    co_await fail_over(std::move(arguments), target, generation);
    co_await simulation_.sleep_up_to(500ms);
    co_await sequence_.stop_clients();
    required_tick = std::max(required_tick, simulation_.workload->get_last_synchronous_tick());
    if (!target) production_history_.check_image(bases_.back(), {required_tick, kNever}, "the failover image");
    for (const std::string& volume : simulation_.protected_volumes) {
      if (deployment_.get_layout(volume).host != excluded_host) continue;
      simulation_.preservation.add_requirement(
          production_history_, volume,
          {std::max(replicated_tick_, simulation_.workload->get_last_synchronous_tick()),
           simulation_.counter.take_tick()},
          "the exclusion of its host");
    }
    if (simulation_.overwritten_volumes.empty()) sequence_.disks.take_snapshots();
    co_await check_newest_images_held(newest_images);
  }

  // The source site resumes production if the cut lasts long enough.
  Task<> cut_link_during_drain() {
    co_await simulation_.sleep_up_to(100ms + 6 * simulation_.settings.wan_latency);
    const UndoGuard partition = partition_network(simulation_, "source", "recovery");
    co_await simulation_.sleep(random_.draw_duration(8s, 14s));
  }

  // Production may be lost with its site, so the recovery site must keep the newest content that it has of each volume.
  Task<> check_newest_images_held(std::map<std::string, OpenImage> images) {
    PreservationChecker preservation(deployment_);
    for (const auto& [host, image] : images) {
      // Retention may have passed it before the failover began.
      if (image.point < deployment_.get_trim_point()) continue;
      const Tick first_tick = production_history_.check_image(image.content, {}, "a newest image").first;
      for (const std::string& volume : list_keys(image.content)) {
        preservation.add_requirement(production_history_, volume, {first_tick, simulation_.counter.take_tick()},
                                     "the failover");
      }
    }
    co_await preservation.check_requirements(bases_);
  }

  // The first volume's host is in every point, so it is never excluded.
  std::string draw_excluded_host() {
    const bool prefers_silent_host = !impairment_.silent_host.empty();
    const std::string host = prefers_silent_host
                                 ? impairment_.silent_host
                                 : deployment_.get_layout(random_.draw_element(simulation_.protected_volumes)).host;
    const auto is_on_host = [&](const std::string& volume) { return deployment_.get_layout(volume).host == host; };
    const bool is_possible = host != simulation_.settings.volumes.front().host &&
                             std::ranges::any_of(simulation_.protected_volumes, is_on_host);
    return is_possible && random_.draw_boolean(prefers_silent_host ? 0.6 : 0.25) ? host : "";
  }

  // `generation` is the first that the failover may have used.
  Task<> fail_over(Json arguments, std::optional<OpenImage> target, uint32_t generation) {
    if (target) arguments["at"] = format_gsn(target->point);
    const Result<Json> first_result = co_await deployment_.execute("failover", arguments);
    for (Result<Json> result = first_result; !result; result = co_await deployment_.execute("failover", arguments)) {
      // The failed attempt may have begun a generation.
      simulation_.checker.set_history(generation, nullptr);
      co_await simulation_.sleep(kRetryInterval);
    }
    if (workload_) workload_->disconnect_permanently();
    if (first_result && first_result->value("undo_bookmark", "").ends_with(".0"))
      co_await check_abandoned_cut(first_result->at("undo_bookmark"));
    const Image& base = bases_.emplace_back(co_await deployment_.read_served_volumes());
    if (target) {
      for (const auto& [volume, content] : base) {
        TIDEMARK_CHECK(content == target->content.at(volume), "after the failover, volume={} differs from point={}",
                       volume, target->point);
      }
      co_await simulation_.checker.close_image(target->id);
    }
    simulation_.checker.set_history(deployment_.get_spec().generation(), &simulation_.add_history(base));
    start_clients();
  }

  // The volumes that were being written must be consistent with each other.
  Task<> check_abandoned_cut(std::string bookmark) {
    Image content = (co_await simulation_.checker.check_point(bookmark)).value().content;
    if (!bases_.empty())
      std::erase_if(content, [&](const auto& entry) { return !bases_.back().contains(entry.first); });
    simulation_.get_history().check_image(content, {}, "the abandoned final cut");
  }

  void start_clients() {
    const auto connect = [this, generation = deployment_.get_spec().generation()](const VolumeLayout& layout) {
      return open_volume_of_generation(layout.name, generation);
    };
    workload_ =
        simulation_.create_workload(simulation_.get_history(), {.name = "the failed-over group",
                                                                .volumes = list_keys(bases_.back()),
                                                                .connect = connect,
                                                                .worker_count = simulation_.settings.worker_count});
    workload_->set_heavy(true);
    workload_->resume();
  }

  // An application that has cached one failover's data must not reconnect to that of the next.
  Task<Result<std::shared_ptr<VolumeConnection>>> open_volume_of_generation(std::string volume, uint32_t generation) {
    auto connection = co_await deployment_.open_served_volume(std::move(volume));
    if (deployment_.get_spec().generation() == generation) co_return connection;
    co_return make_error(ErrorCode::kUnavailable, "generation={} has ended", generation);
  }

  Task<> pass_retention() { return simulation_.sleep(std::min<Duration>(simulation_.settings.retention, 2s) + 4s); }

  // Clients write until the new failover ends their generation.
  Task<> repeat_failover() {
    const std::optional<OpenImage> target = co_await sequence_.open_target();
    if (!target) co_return;
    const History& history = simulation_.get_history();
    const NameSet volumes = list_keys(bases_.back());
    Json arguments = Json::object();
    if (const std::string host = draw_excluded_host(); !host.empty()) arguments["exclude_hosts"] = {host};
    co_await fail_over(std::move(arguments), target, deployment_.get_spec().generation() + 1);
    for (const std::string& volume : volumes) {
      simulation_.preservation.add_requirement(history, volume, sequence_.get_current_window(),
                                               "the repeated failover");
      // Its stream ends with that history.
      if (!bases_.back().contains(volume)) last_histories_[volume] = &history;
    }
  }

  Task<> replace_files() {
    const VolumeLayout& layout = deployment_.get_layout(random_.draw_element(simulation_.protected_volumes));
    if (!co_await sequence_.replace_host_files(layout, production_history_, replicated_tick_)) co_return;
    // A suspended failback may start to copy as soon as the host is back.
    if (!saved_volumes_.contains(layout.name))
      simulation_.preservation.remove_requirements(layout.name, kFailbackCause);
    simulation_.preservation.remove_requirements(layout.name, "the interrupted rollback");
    saved_volumes_.erase(layout.name);
    const VolumeImage content = deployment_.read_production(layout);
    required_volumes_.insert(layout.name);
    simulation_.preservation.add_requirement(layout.name, std::bind_front(std::equal_to<>(), content), kFailbackCause);
  }

  // From here on, the served volumes' production files may be overwritten.
  void prepare_failback() {
    impairment_ = {};
    for (const std::string& volume : list_keys(bases_.back())) {
      failback_volumes_.insert(volume);
      const bool is_described =
          simulation_.overwritten_volumes.insert(volume).second ||
          production_history_.is_consistent(volume, deployment_.read_production(deployment_.get_layout(volume)),
                                            sequence_.get_current_window());
      const TickRange window = sequence_.get_current_window();
      if (required_volumes_.insert(volume).second && is_described) {
        simulation_.preservation.add_requirement(production_history_, volume, window, kFailbackCause);
      }
      KnownStateChecker::Suspect suspect{.is_current = match_history(production_history_, volume, window)};
      if (const auto* previous = sequence_.known_states.find_suspect(volume)) suspect = *previous;
      suspect.is_recoverable = match_history(simulation_.get_history(), volume, {});
      suspect.is_current = [is_unchanged = suspect.is_current, is_copied = suspect.is_recoverable](
                               const VolumeImage& content) { return is_unchanged(content) || is_copied(content); };
      sequence_.known_states.add_suspect(volume, std::move(suspect));
    }
  }

  Task<> attempt_failback() {
    const Json arguments = {{"prepare", simulation_.random.draw_boolean(0.3) ? "true" : "false"}};
    const Result<Json> result = co_await deployment_.execute("failback", arguments);
    if (result ? result->contains("prepared") : result.error().message.contains("the data so far is copied"))
      saved_volumes_.merge(list_keys(bases_.back()));
  }

  // The failback copies, and usually finds clients at its cutover.
  Task<> refuse_cutover() {
    prepare_failback();
    co_await attempt_failback();
    co_await sequence_.wait_for_idle_coordinator();
    if (!saved_volumes_.empty()) co_await check_requirements();
  }

  // The recovery disks have no room for a salvage image, so the failback must not overwrite what needs one.
  Task<> fail_back_without_space() {
    constexpr uint64_t kFreeSpaceDivisor = 24;
    const std::vector<Node*> appliances = deployment_.list_appliances(Site::kRecovery);
    for (Node* node : appliances) {
      const uint64_t used_bytes = node->get_disk().get_used_bytes();
      node->get_disk().set_capacity(used_bytes + (used_bytes / kFreeSpaceDivisor));
    }
    TaskScope failback;
    failback.spawn(refuse_cutover());
    co_await simulation_.sleep(5s);
    for (Node* node : appliances) node->get_disk().set_capacity(std::nullopt);
    co_await failback.wait_until_empty();
  }

  // The source site fails during the failback, and the operator keeps the recovery site serving.
  Task<> interrupt_failback() {
    co_await workload_->disconnect();
    prepare_failback();
    const uint32_t generation = deployment_.get_spec().generation() + 1;
    TaskScope failback;
    {
      const UndoGuard slow_link = throttle_link(simulation_);
      failback.spawn(attempt_failback());
      co_await simulation_.sleep_up_to(3s);
      impairment_ = start_outage(simulation_);
    }
    co_await simulation_.sleep(1s);
    if (deployment_.get_spec().serving_site() == pb::SERVING_SITE_SOURCE) co_return;
    Json arguments = Json::object();
    for (const std::string& volume : simulation_.protected_volumes) {
      const std::string& host = deployment_.get_layout(volume).host;
      const auto is_on_host = [&](const auto& entry) { return deployment_.get_layout(entry.first).host == host; };
      if (std::ranges::none_of(bases_.back(), is_on_host)) arguments["exclude_hosts"].push_back(host);
    }
    const bool has_failback_begun =
        deployment_.get_spec().has_restore() && !deployment_.get_coordinator_state().restore().is_suspended();
    co_await deployment_.execute_until_success("failover", arguments);
    impairment_ = {};
    co_await failback.wait_until_empty();
    co_await sequence_.wait_for_idle_coordinator();
    // A command that was still in transit may take effect after the failover.
    if (!has_failback_begun && deployment_.get_spec().serving_site() == pb::SERVING_SITE_SOURCE) co_return;
    TIDEMARK_CHECK(deployment_.get_spec().serving_site() == pb::SERVING_SITE_RECOVERY,
                   "a failback of group={} has cut over after a later failover succeeded",
                   simulation_.settings.group_name);
    const Image served = co_await deployment_.read_served_volumes();
    TIDEMARK_CHECK(list_keys(served) == list_keys(bases_.back()), "the failover has changed the volumes of group={}",
                   simulation_.settings.group_name);
    simulation_.get_history().check_image(served, sequence_.get_current_window(), "the failover during a failback");
    simulation_.checker.set_history(generation, &simulation_.get_history());
    start_clients();
  }

  Task<> fail_back() {
    spdlog::info("simulation_step name=fail_back");
    impairment_ = {};
    const auto is_failed_over = [this] { return deployment_.get_spec().serving_site() != pb::SERVING_SITE_SOURCE; };
    workload_->disconnect_permanently();
    if (is_failed_over()) prepare_failback();
    while (is_failed_over() && !co_await deployment_.execute("failback")) co_await simulation_.sleep(kRetryInterval);

    for (const std::string& volume : list_keys(bases_.back())) {
      sequence_.known_states.remove_suspect(volume);
      simulation_.get_history().check_image({{volume, deployment_.read_production(deployment_.get_layout(volume))}},
                                            sequence_.get_current_window(), "production after the failback");
    }
    // No failback has touched an excluded volume, and the synchronous repair rightly overwrites its replaced file.
    for (const std::string& volume : simulation_.protected_volumes) {
      if (simulation_.is_synchronous && !failback_volumes_.contains(volume))
        simulation_.preservation.remove_requirements(volume, kFailbackCause);
    }
    co_await check_requirements();
    for (const auto& [volume, history] : last_histories_) {
      const KnownStateChecker::Suspect* previous = sequence_.known_states.find_suspect(volume);
      if (previous == nullptr) continue;
      KnownStateChecker::Suspect suspect = *previous;
      suspect.is_offered = suspect.is_recoverable = match_history(*history, volume, {});
      // A replaced disk that equals the end of its stream passes the comparison.
      suspect.is_current = [is_unchanged = suspect.is_current,
                            is_stream_end = match_history(*history, volume, sequence_.get_current_window())](
                               const VolumeImage& content) { return is_unchanged(content) || is_stream_end(content); };
      sequence_.known_states.add_suspect(volume, std::move(suspect));
    }
    const Image resolved = co_await sequence_.known_states.resolve_suspects();
    // An abandoned write may wait in the splitter of an excluded volume until that replicates again.
    const uint32_t generation = deployment_.get_spec().generation();
    simulation_.checker.set_history(generation, nullptr);
    co_await simulation_.create_bookmark();
    co_await sequence_.stop_clients();
    const Image production = simulation_.read_production();
    for (const auto& [volume, content] : production) {
      if (bases_.back().contains(volume) || resolved.contains(volume)) continue;
      production_history_.check_read(volume, 0, content, sequence_.get_current_window(), "an untouched volume");
    }
    History& history = simulation_.add_history(production);
    // No bookmark waits for a volume outside the group, so its suspended host may still apply an abandoned write.
    for (const std::string& volume : list_keys(production)) {
      if (!simulation_.protected_volumes.contains(volume)) history.inherit_possible_values(production_history_, volume);
    }
    simulation_.checker.set_history(generation, &history);
    TIDEMARK_PROBE("simulation_failback_checked");
  }

  // Content that is still in production, or that a failover has served, was not destroyed.
  Task<> check_requirements() {
    std::vector<Image> images = bases_;
    images.push_back(simulation_.read_production());
    return simulation_.preservation.check_requirements(std::move(images));
  }

  OperatorSequence& sequence_;
  Simulation& simulation_;
  Deployment& deployment_;
  SeededRandom& random_;
  const History& production_history_;
  Impairment impairment_;
  Tick replicated_tick_;
  std::vector<Image> bases_;  // What each failover served at first.
  std::map<std::string, const History*> last_histories_;
  NameSet required_volumes_;  // Their production content has a requirement.
  NameSet failback_volumes_;  // A failback was ordered while they were served.
  NameSet saved_volumes_;     // A failback has reported a finished copy to their current files.
  std::unique_ptr<Workload> workload_;
};

}  // namespace

Task<> run_failed_over_steps(OperatorSequence& sequence, Impairment impairment, Tick replicated_tick) {
  co_await FailedOverPeriod(sequence, std::move(impairment), replicated_tick).run_steps();
}

}  // namespace tidemark::simulation
