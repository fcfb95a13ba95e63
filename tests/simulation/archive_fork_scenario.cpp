#include "simulation/archive_fork_scenario.h"

#include "archive/image_reader.h"
#include "archive/key_file.h"
#include "coordinator/archiving/archive_forks.h"
#include "coordinator/archiving/archived_points.h"

namespace tidemark::simulation {
namespace {

constexpr archive::Key kForkScenarioKey{1};

struct DeploymentBackup {
  std::map<std::string, std::map<std::string, MemoryFileSystem::Snapshot>> disks;  // By node and path.
  std::map<Site, StoreSnapshot> etcds;
};

class ForkScenario {
 public:
  explicit ForkScenario(Simulation& simulation) : simulation_(simulation) {}

  Task<> run_scenario() {
    simulation_.may_requests_fail = simulation_.may_requests_stall = true;
    const std::string key_text = archive::format_key(kForkScenarioKey);
    for (Node* node : deployment_.list_nodes()) {
      node->set_bucket(bucket_);
      replace_file(node->get_disk(), Node::kArchiveKeyPath, std::array{to_bytes(key_text)}).value();
    }
    co_await deployment_.execute_until_success("group.update", {{"archive", "s3://bucket"}});
    std::vector<DeploymentBackup> backups;
    for (uint64_t count = random_.draw_between(2, 3); count > 0; --count) {
      outages_.clear();
      co_await run_production();
      co_await stop_deployment();
      backups.push_back(back_up_deployment());
    }
    // The model stays at this backup. No drill runs it, since production would then offer the drill's points.
    const DeploymentBackup production = std::move(backups.back());
    backups.pop_back();
    simulation_.overwritten_volumes = list_keys(simulation_.read_production());
    const uint64_t drill_count = random_.draw_between(1, 4);
    for (uint64_t drill_index = 0; drill_index < drill_count; ++drill_index) {
      co_await run_drill(random_.draw_element(backups));
      co_await stop_deployment();
      // Its first restore continues the drill's fork, and later ones diverge from that.
      if (drill_index == 0) backups.push_back(back_up_deployment());
    }
    restore_deployment(production);
    simulation_.overwritten_volumes.clear();
    co_await run_production();
    TIDEMARK_CHECK(!deployment_.get_spec().has_archive_fork(), "a drill has made production fork its archive");
    co_await check_latest_point();
    simulation_.workload->resume();
  }

 private:
  Task<> stop_deployment() {
    for (Node* node : deployment_.list_nodes()) outages_.push_back(node->crash(CrashKind::kPowerLoss));
    co_await simulation_.sleep(5s);  // The requests in flight end.
  }

  DeploymentBackup back_up_deployment() {
    DeploymentBackup backup;
    for (Node* node : deployment_.list_nodes()) {
      const std::vector<std::string> names = node->get_disk().list_directory("/").value();
      for (const std::string& name : names)
        backup.disks[node->get_name()]["/" + name] = node->get_disk().take_snapshot("/" + name);
    }
    for (const Site site : {Site::kSource, Site::kRecovery})
      backup.etcds[site] = deployment_.get_etcd(site).read_prefix("");
    return backup;
  }

  void restore_deployment(const DeploymentBackup& backup) {
    for (Node* node : deployment_.list_nodes()) {
      for (const auto& [path, snapshot] : backup.disks.at(node->get_name()))
        node->get_disk().restore_snapshot(path, snapshot);
    }
    for (const auto& [site, snapshot] : backup.etcds) deployment_.get_etcd(site).restore_data(snapshot);
    outages_.clear();
  }

  Task<> run_production() {
    co_await simulation_.wait_until_healthy();
    simulation_.workload->resume();
    co_await simulation_.workload->write_every_volume();
    co_await simulation_.workload->pause();
    co_await wait_for_upload(co_await record_bookmark());
    co_await check_bookmarks();
  }

  Task<> run_drill(const DeploymentBackup& backup) {
    if (random_.draw_boolean(0.7)) bucket_->faults = {.request_loss_probability = 1};
    restore_deployment(backup);
    if (random_.draw_boolean()) {
      for (const char* site : {"recovery", "source"}) {
        const Json arguments = {{"site", site}};
        co_await deployment_.execute_until_success(kSiteRecoveryOperation, arguments);
      }
    }
    for (uint64_t count = random_.draw_between(1, 12); count > 0; --count) {
      co_await write_without_history();
      co_await record_bookmark();
      co_await simulation_.sleep_up_to(3s);
    }
    bucket_->faults = {};
    co_await wait_for_upload(co_await record_bookmark());
    co_await write_without_history();
    co_await wait_for_upload(co_await record_bookmark());
    co_await check_bookmarks();
    co_await check_latest_point();
  }

  Task<> write_without_history() {
    const VolumeLayout& layout = deployment_.get_layout(random_.draw_element(simulation_.protected_volumes));
    while (true) {
      if (const auto connection =
              co_await VolumeConnection::open(deployment_.get_node(layout.host), layout.name, layout)) {
        const CellRange cells = layout.get_region_cells(random_.draw_below((*connection)->get_region_count()));
        if (co_await (*connection)->write_cells(cells, simulation_.counter.take_write_id(), true)) co_return;
      }
      co_await simulation_.sleep(kRetryInterval);
    }
  }

  // No write may be in progress. Returns the bookmark's name, which no other history has.
  Task<std::string> record_bookmark() {
    while (true) {
      const std::string name = fmt::format("history-bookmark{}", expected_images_.size());
      expected_images_[name] = simulation_.read_production();
      const Json arguments = {{"name", name}, {"timeout", "10s"}};
      if (co_await deployment_.execute("bookmark.create", arguments)) co_return name;
      co_await simulation_.sleep(kRetryInterval);
    }
  }

  // Reads the bucket as it is now.
  archive::Archive open_bucket_copy() {
    bucket_copy_.versions = bucket_->versions;
    Runtime& runtime = deployment_.get_runtime();
    return {runtime, connect_to_bucket(runtime, bucket_copy_),
            std::make_shared<archive::Keyring>(std::vector{kForkScenarioKey}),
            std::make_shared<archive::BlockCache>(16 * kMebibyte)};
  }

  Task<> check_image(const coordinator::ArchivedPoints& points, Gsn gsn, Image expected, std::string subject) {
    for (const pb::ArchivedGroup::Volume& volume : points.list_volumes(gsn)) {
      const auto reader =
          archive::ImageReader::open_image(points.get_archive(), points.get_view(volume.stream_id()), gsn).value();
      const VolumeLayout& layout = deployment_.get_layout(volume.name());
      VolumeImage content;
      for (size_t region_index = 0; region_index < layout.count_regions(volume.size_bytes()); ++region_index) {
        const CellRange cells = layout.get_region_cells(region_index);
        const Buffer bytes = (co_await reader.read_extents(volume.id(), {layout.get_extent(cells)})).value();
        std::ranges::copy(layout.decode_content(cells, bytes.get_span(), subject), std::back_inserter(content));
      }
      content.resize(layout.get_cell_count(), kZerosId);
      TIDEMARK_CHECK(content == expected.at(volume.name()),
                     "the archive has wrong data of volume={} for {} at point={}", volume.name(), subject, gsn);
    }
  }

  // Checks every bookmark that a directory resolves, and returns their names.
  Task<NameSet> read_bookmarks(std::optional<std::string> only_name = std::nullopt) {
    const archive::Archive opened = open_bucket_copy();
    const coordinator::ArchivedGroups groups = (co_await coordinator::list_archived_groups(opened)).value();
    NameSet names;
    for (const pb::ArchivedGroup& definition : groups.definitions) {
      const auto points = (co_await coordinator::ArchivedPoints::load_points(opened, definition)).value();
      for (const auto& [name, expected] : expected_images_) {
        if (only_name && name != *only_name) continue;
        const Result<coordinator::ResolvedPoint> resolved = co_await points.resolve_point(name);
        if (!resolved) continue;
        co_await check_image(points, resolved->point.gsn, expected, "bookmark=" + name);
        names.insert(name);
      }
    }
    co_return names;
  }

  Task<> wait_for_upload(std::string name) {
    while ((co_await read_bookmarks(name)).empty()) co_await simulation_.sleep(1s);
    archived_names_.insert(std::move(name));
  }

  Task<> check_bookmarks() {
    const NameSet names = co_await read_bookmarks();
    for (const std::string& name : archived_names_)
      TIDEMARK_CHECK(names.contains(name), "the archive has lost bookmark={}", name);
  }

  Task<> check_latest_point() {
    co_await simulation_.sleep(10s);  // A directory that was idle becomes current with its second new definition.
    const archive::Archive opened = open_bucket_copy();
    const coordinator::ArchivedGroups groups = (co_await coordinator::list_archived_groups(opened)).value();
    const Status selection = check_selection_is_unambiguous(groups, "");
    TIDEMARK_CHECK(selection.has_value(), "{}", selection.error().message);
    const pb::ArchivedGroup& current = *find_current_definition(groups, deployment_.get_spec().id());
    const auto points = (co_await coordinator::ArchivedPoints::load_points(opened, current)).value();
    const Gsn gsn = (co_await points.resolve_point("latest")).value().point.gsn;
    co_await check_image(points, gsn, simulation_.read_production(), "latest");
  }

  Simulation& simulation_;
  Deployment& deployment_ = simulation_.deployment;
  SeededRandom& random_ = simulation_.random;
  const std::shared_ptr<SimulatedBucket> bucket_ = std::make_shared<SimulatedBucket>();
  SimulatedBucket bucket_copy_;
  std::vector<UndoGuard> outages_;
  std::map<std::string, Image> expected_images_;  // By bookmark.
  NameSet archived_names_;
};

}  // namespace

void configure_archiving_deployment(Settings& settings, SeededRandom& /*random*/) {
  settings.retention = 24h;
  settings.active_duration = 10min;
}

Task<> restore_archiving_deployment(Simulation& simulation) {
  ForkScenario scenario(simulation);
  co_await scenario.run_scenario();
}

}  // namespace tidemark::simulation
