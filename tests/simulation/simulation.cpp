#include "simulation/simulation.h"

#include "base/log.h"
#include "simulation/copy_set_checker.h"
#include "simulation/upgrade_faults.h"

namespace tidemark::simulation {

Simulation::Simulation(SimulatedWorld& scheduled_world, Settings drawn_settings)
    : world(scheduled_world),
      settings(std::move(drawn_settings)),
      random(world.scheduler.get_random()),
      counter(world.scheduler),
      deployment(world, settings),
      checker(deployment, settings, random, counter),
      is_synchronous(settings.is_synchronous),
      may_requests_stall(settings.is_synchronous) {
  initialize_model();
}

Simulation::Simulation(Simulation& first, Settings drawn_settings)
    : world(first.world),
      settings(std::move(drawn_settings)),
      random(first.random),
      counter(world.scheduler),
      deployment(first.deployment, settings),
      checker(deployment, settings, random, counter),
      other_group_(&first),
      is_synchronous(settings.is_synchronous),
      may_requests_stall(settings.is_synchronous) {
  first.other_group_ = this;
  initialize_model();
}

std::vector<Simulation*> Simulation::list_groups() {
  return other_group_ == nullptr ? std::vector{this} : std::vector{this, other_group_};
}

void Simulation::initialize_model() {
  checker.set_history(0, &add_history({}));
  create_production_workload();
  if (settings.has_initial_data) write_initial_data();
  for (Node* host : deployment.list_hosts()) {
    host->add_crash_callback([this, host](CrashKind kind) { record_host_crash(host->get_name(), kind); });
    // The volume loses unflushed writes as in a power loss, which the splitter reports as acknowledged_writes_lost.
    host->get_disk().add_eviction_callback([this, host](const std::string& path) {
      NameSet skipped_volumes = overwritten_volumes;
      for (const VolumeLayout& layout : settings.volumes) {
        if (Deployment::get_volume_path(layout) != path) skipped_volumes.insert(layout.name);
      }
      deployment.record_host_crash(*production_history_, host->get_name(), CrashKind::kPowerLoss, skipped_volumes);
    });
  }
}

Task<> Simulation::start() {
  for (Node* node : deployment.list_nodes()) {
    if (settings.faults.contains("upgrade") && random.draw_boolean()) node->install_release(get_release());
    node->start();
  }
  copy_set_check_.spawn(check_copy_sets_continuously(deployment));
  if (random.draw_boolean()) workload->resume();
  NameSet volumes;
  Json arguments = {{"group", settings.group_name},
                    {"mode", settings.is_synchronous ? "sync" : "async"},
                    {"journal_size", std::to_string(settings.journal_size_bytes)},
                    {"retention", fmt::format("{}s", settings.retention / 1s)},
                    {"journal_copies", std::to_string(settings.journal_copies)},
                    {"lag_limit", fmt::format("{}s", settings.lag_limit / 1s)},
                    {"compression", settings.uses_zstd ? "zstd" : "lz4"}};
  for (const VolumeLayout& layout : settings.volumes) {
    if (!layout.is_initially_protected) continue;
    volumes.insert(layout.name);
    arguments["volumes"].push_back(layout.host + ":" + layout.name);
  }
  co_await sleep(500ms);
  std::ignore = co_await deployment.execute_with_retries("group.create", arguments, ErrorCode::kAlreadyExists);
  add_protected_volumes({}, volumes);
  workload->resume();
}

Task<> Simulation::check_convergence() {
  co_await wait_until_healthy();
  co_await wait_for_common_version(*this);
  co_await workload->disconnect();
  co_await workload->write_every_volume();
  co_await workload->pause();
  const Gsn point = co_await create_bookmark({{"hold", "1h"}});
  const std::optional<OpenImage> image = co_await checker.check_point(format_gsn(point));
  TIDEMARK_CHECK(image.has_value(), "the held bookmark at point={} is not offered", point);
  const Image production = co_await workload->read_volumes();
  for (const std::string& volume : protected_volumes) {
    TIDEMARK_CHECK(image->content.at(volume) == production.at(volume),
                   "volume={} differs from the image at point={} although the group is idle and healthy", volume,
                   point);
  }
  const bool is_equal = co_await run_verify();
  TIDEMARK_CHECK(is_equal, "verify reports a mismatch in a healthy group");
  co_await checker.check_offers_retained();
  for (int count = 0; count < 3; ++count) co_await checker.run_random_check();
  co_await checker.check_range_ends();
}

Task<> Simulation::declare_copies_lost(std::vector<Node*> appliances) {
  co_await deployment.wait_for_status(
      Site::kRecovery, [](const Json& status) { return status.at("reasons").dump().contains("are empty"); });
  for (const Node* node : appliances) {
    // It is refused for an appliance that holds no copy.
    std::ignore = co_await deployment.execute_with_retries("copy.declare_lost", {{"appliance", node->get_name()}},
                                                           ErrorCode::kFailedPrecondition);
  }
}

Task<> Simulation::wait_until_healthy() {
  co_await deployment.wait_for_status(Site::kRecovery, is_healthy);
  co_await deployment.wait_for_status(Site::kSource, is_healthy);
}

Task<Gsn> Simulation::create_bookmark(Json arguments) {
  arguments["timeout"] = "10s";
  while (true) {
    arguments["name"] = fmt::format("bookmark{}", bookmark_count_++);
    const Tick request_tick = counter.take_tick();
    if (const Result<Json> result = co_await deployment.execute("bookmark.create", arguments)) {
      const Gsn point = get_point(result->at("point"));
      checker.record_offer(point);
      checker.require_tick(point, request_tick);
      co_return point;
    }
    co_await sleep(kRetryInterval);
  }
}

Task<bool> Simulation::run_verify(bool should_repair) {
  const Json arguments = {{"repair", should_repair ? "true" : "false"}};
  co_return (co_await deployment.execute_until_success("verify", arguments)).at("ok") == true;
}

void Simulation::add_protected_volumes(Gsn first_point, const NameSet& volumes) {
  protected_volumes.insert(volumes.begin(), volumes.end());
  checker.require_volumes(first_point, protected_volumes);
  workload->set_protected_volumes(protected_volumes);
}

std::unique_ptr<Workload> Simulation::create_workload(History& history, Workload::Options options) {
  return std::make_unique<Workload>(deployment, settings, random, counter, history, std::move(options));
}

void Simulation::create_production_workload(History& history) {
  Workload::Options options{
      .name = "production",
      .connect =
          [this](const VolumeLayout& layout) {
            return VolumeConnection::open(deployment.get_node(layout.host), layout.name, layout);
          },
      .worker_count = settings.worker_count,
      .may_fail = [this] { return std::ranges::any_of(list_groups(), &Simulation::may_requests_fail); },
      .may_stall = [this] { return std::ranges::any_of(list_groups(), &Simulation::may_requests_stall); }};
  for (const VolumeLayout& layout : settings.volumes) options.volumes.insert(layout.name);
  production_history_ = &history;
  overwritten_volumes.clear();
  workload = create_workload(history, std::move(options));
  workload->set_protected_volumes(protected_volumes);
}

Image Simulation::read_production() {
  Image image;
  for (const VolumeLayout& layout : settings.volumes) image[layout.name] = deployment.read_production(layout);
  return image;
}

void Simulation::write_initial_data() {
  for (const VolumeLayout& layout : settings.volumes) {
    for (size_t index = 0; index < layout.count_regions(layout.initial_size_bytes); ++index) {
      const CellRange region = layout.get_region_cells(index);
      const size_t skipped_count = random.draw_below(region.count);
      deployment.write_production(layout, {region.first + skipped_count, region.count - skipped_count},
                                  counter.take_write_id());
    }
  }
  get_history().record_restore(read_production());
}

void Simulation::record_host_crash(const std::string& host, CrashKind kind) {
  deployment.record_host_crash(*production_history_, host, kind, overwritten_volumes);
}

}  // namespace tidemark::simulation
