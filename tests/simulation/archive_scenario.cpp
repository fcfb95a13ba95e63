#include "simulation/archive_scenario.h"

#include "archive/directories.h"
#include "archive/image_reader.h"
#include "archive/key_file.h"
#include "archive/key_store.h"
#include "coordinator/archiving/archive_forks.h"
#include "coordinator/archiving/archived_points.h"
#include "coordinator/points/image_cut.h"
#include "simulation/fault_choices.h"
#include "simulation/random_schedule.h"
#include "simulation/restore_workflows.h"
#include "support/simulated_object_store.h"

namespace tidemark::simulation {
namespace {

using coordinator::ArchivedPoints;

constexpr archive::Key kKey{1};
constexpr const char* kArchiveUrl = "s3://bucket";
constexpr int kFinalCheckCount = 12;

template <typename T>
T require_value(Result<T> result) {
  TIDEMARK_CHECK(result.has_value(), "reading the archive failed: {}", result.error().message);
  return std::move(*result);
}

// The bucket, and what its operator knows about it.
struct ArchiveModel {
  std::shared_ptr<SimulatedBucket> bucket = std::make_shared<SimulatedBucket>();
  std::vector<archive::Key> keys{kKey};
  std::map<ObjectId, SimulatedBucket::Version> damaged_versions;  // With their original content.
  bool may_damage_objects = true;
};

// The operator copies every new key, and installs the keys again on a replaced or damaged disk.
void synchronize_keys(Simulation& simulation, ArchiveModel& model) {
  for (Node* node : simulation.deployment.list_nodes()) {
    const auto keys = archive::read_key_file(node->get_disk(), Node::kArchiveKeyPath);
    if (has_error_code(keys, ErrorCode::kIoError)) continue;
    for (const archive::Key& key : keys.value_or(std::vector<archive::Key>())) {
      if (std::ranges::count(model.keys, key) == 0) model.keys.push_back(key);
    }
    if (keys && keys->size() >= model.keys.size()) continue;
    std::string text;
    for (const archive::Key& key : model.keys) text += archive::format_key(key);
    std::ignore = replace_file(node->get_disk(), Node::kArchiveKeyPath, std::array{to_bytes(text)});
  }
}

Task<> install_keys(Simulation& simulation, ArchiveModel& model) {
  while (true) {
    synchronize_keys(simulation, model);
    co_await simulation.sleep(500ms);
  }
}

Task<> inject_bucket_faults(Simulation& simulation, SimulatedBucket& bucket) {
  const ScopeExit end_faults([&bucket] { bucket.faults = {}; });
  SeededRandom& random = simulation.random;
  while (true) {
    bucket.faults = {.maximum_latency = random.draw_choice<Duration>({2ms, 60ms, 60ms, 2s}),
                     .request_loss_probability = random.draw_choice({0.0, 0.0, 0.1, 1.0}),
                     .reply_loss_probability = random.draw_choice({0.0, 0.0, 0.1, 0.7})};
    co_await simulation.sleep_up_to(8s);
  }
}

Task<> set_archive_url(Simulation& simulation, std::string url) {
  std::ignore = co_await simulation.deployment.execute_with_retries(
      "group.update", {{"group", simulation.settings.group_name}, {"archive", url}}, std::nullopt);
}

// Detaches the archive or changes its URL, during a fetch if there is one. The journal may trim unarchived batches
// meanwhile, as in an outage that fills the disks.
Task<> detach_archive_briefly(Simulation& simulation) {
  const auto second_bucket = std::make_shared<SimulatedBucket>();
  for (Node* node : simulation.deployment.list_nodes()) node->set_second_bucket(second_bucket);
  const bool changes_url = simulation.random.draw_boolean();
  const auto end_time =
      simulation.world.scheduler.get_time() + simulation.random.draw_duration(0s, simulation.settings.active_duration);
  while (simulation.world.scheduler.get_time() < end_time) {
    const Json status = (co_await simulation.deployment.get_status(Site::kRecovery)).value_or(Json::object());
    if (!status.value("fetching_hosts", Json()).empty()) {
      TIDEMARK_PROBE("simulation_archive_detached_during_fetch");
      break;
    }
    co_await simulation.sleep(100ms);
  }
  co_await set_archive_url(simulation, changes_url ? fmt::format("s3://{}", Node::kSecondBucketName) : "none");
  co_await simulation.sleep_up_to(simulation.settings.active_duration / 3);
  co_await set_archive_url(simulation, kArchiveUrl);
}

// Reads a copy of the bucket, as it would be if both sites were destroyed now.
class ArchiveChecker {
 public:
  ArchiveChecker(Simulation& simulation, const SimulatedBucket& bucket, std::vector<archive::Key> keys)
      : simulation_(simulation), bucket_{.versions = bucket.versions}, keys_(std::move(keys)) {}

  void undo_damage(const ArchiveModel& model) {
    for (const auto& [id, version] : model.damaged_versions) bucket_.versions[id] = version;
  }

  Task<> delete_unlocked_objects() {
    std::erase_if(bucket_.versions,
                  [&](const auto& entry) { return entry.second.lock_end_time <= runtime_.get_wall_time(); });
    require_value(co_await load_keys(archive_, archive::Access::kRead));
  }

  // Returns nullptr if the archive has no point yet.
  Task<const ArchivedPoints*> load_points() {
    const coordinator::ArchivedGroups groups = require_value(co_await coordinator::list_archived_groups(archive_));
    TIDEMARK_CHECK(groups.warnings.empty(), "{}", groups.warnings.front());
    for (const pb::ArchivedGroup& definition : select_directories(groups, "")) {
      if (definition.id() != simulation_.deployment.get_spec().id()) continue;
      points_.emplace(require_value(co_await ArchivedPoints::load_points(archive_, definition)));
    }
    co_return points_ && !points_->get_ranges().empty() ? &*points_ : nullptr;
  }

  Task<> check_random_point() {
    SeededRandom& random = simulation_.random;
    const coordinator::OfferedRange& range = random.draw_element(points_->get_ranges());
    const Gsn inner{range.first.gsn.term, random.draw_between(range.first.gsn.index, range.last.gsn.index)};
    return check_point(random.draw_choice({range.first.gsn, range.last.gsn, inner, inner}));
  }

  Task<> check_point(Gsn point) {
    Image image;
    for (const pb::ArchivedGroup::Volume& volume : points_->get_layout(point).volumes()) {
      const auto reader =
          require_value(archive::ImageReader::open_image(archive_, points_->get_view(volume.stream_id()), point));
      const VolumeLayout& layout = simulation_.deployment.get_layout(volume.name());
      for (size_t region_index = 0; region_index < layout.count_regions(volume.size_bytes()); ++region_index) {
        const CellRange cells = layout.get_region_cells(region_index);
        const Buffer bytes = require_value(co_await reader.read_extents(volume.id(), {layout.get_extent(cells)}));
        std::ranges::copy(layout.decode_content(cells, bytes.get_span(), "archived point=" + format_gsn(point)),
                          std::back_inserter(image[volume.name()]));
      }
      image[volume.name()].resize(layout.get_cell_count(), kZerosId);
    }
    simulation_.checker.check_image(point, image, "");
    TIDEMARK_PROBE("simulation_archived_image_checked");
  }

 private:
  Simulation& simulation_;
  Runtime& runtime_ = simulation_.deployment.get_runtime();
  SimulatedBucket bucket_;
  const std::vector<archive::Key> keys_;
  const archive::Archive archive_{runtime_, connect_to_bucket(runtime_, bucket_),
                                  std::make_shared<archive::Keyring>(keys_),
                                  std::make_shared<archive::BlockCache>(16 * kMebibyte)};
  std::optional<ArchivedPoints> points_;
};

Task<> check_archive_repeatedly(Simulation& simulation, const ArchiveModel& model) {
  while (true) {
    co_await simulation.sleep_up_to(3s);
    // The first key opens what preceded its rotation, although its definition still has the points that expire later.
    const bool uses_first_key = simulation.settings.retention >= 1h &&
                                !simulation.settings.workflows.contains("update") &&
                                simulation.random.draw_boolean(0.3);
    ArchiveChecker checker(simulation, *model.bucket, uses_first_key ? std::vector{kKey} : model.keys);
    checker.undo_damage(model);
    if (co_await checker.load_points() != nullptr) co_await checker.check_random_point();
  }
}

Task<Json> wait_until_archived(Simulation& simulation, Gsn point) {
  while (true) {
    const Json status = (co_await simulation.deployment.get_status(Site::kRecovery)).value_or(Json::object());
    if (Json archive = status.value("archive", Json());
        archive["latest_point"].is_string() && parse_gsn(archive.value("latest_point", "")).value() >= point) {
      co_return archive;
    }
    co_await simulation.sleep(500ms);
  }
}

bool is_in_archive_gap(const Json& status, Gsn point) {
  return std::ranges::any_of(status["gaps"], [point](const Json& gap) {
    return parse_gsn(gap.value("after", "")).value() < point && point < parse_gsn(gap.value("before", "")).value();
  });
}

// Returns the offered bookmarks of all hosts whose holds outlast the check.
Task<std::set<Gsn>> list_held_points(Simulation& simulation) {
  const Json listing = co_await simulation.deployment.execute_until_success("bookmark.list");
  std::set<Gsn> points;
  for (const Json& bookmark : listing["bookmarks"]) {
    if (bookmark["offered"] == true && bookmark["hold_remaining_seconds"] > 600 && !bookmark.contains("excluded_hosts"))
      points.insert(get_point(bookmark["point"]));
  }
  co_return points;
}

// Every held bookmark up to `last`, and every offered point from `first` to `last`, must be in the archive, or in a gap
// of its status.
Task<> check_archive_is_complete(Simulation& simulation, ArchiveModel& model, Gsn first, Gsn last, bool is_locked) {
  const std::set<Gsn> held_points = co_await list_held_points(simulation);
  const Json status = co_await wait_until_archived(simulation, last);
  synchronize_keys(simulation, model);
  ArchiveChecker checker(simulation, *model.bucket, model.keys);
  if (is_locked) co_await checker.delete_unlocked_objects();
  const ArchivedPoints* points = co_await checker.load_points();
  for (const Gsn point : held_points) {
    if (point > last || is_in_archive_gap(status, point)) continue;
    TIDEMARK_CHECK(points != nullptr && points->is_offered(point),
                   "the archive lacks the held point={} although its status is {}", point, status.dump());
    if (point < points->get_floor_gsn()) TIDEMARK_PROBE("simulation_archived_hold_below_floor");
    if (!coordinator::is_final_cut_address(point)) co_await checker.check_point(point);
  }
  for (int index = 0; index < kFinalCheckCount; ++index) {
    const Gsn point = index == 0 ? last : (co_await simulation.checker.draw_offered_point()).value_or(last);
    if (point < first || point > last || is_in_archive_gap(status, point)) continue;
    TIDEMARK_CHECK(points != nullptr, "the archive has no point although its status is {}", status.dump());
    if (point < points->get_floor_gsn()) continue;
    TIDEMARK_CHECK(points->is_offered(point), "the archive lacks point={} although its status is {}", point,
                   status.dump());
    co_await checker.check_point(point);
    if (model.damaged_versions.empty()) co_await checker.check_random_point();
  }
}

// Deletes a log or a snapshot, or changes one of its blocks.
void damage_random_object(SeededRandom& random, ArchiveModel& model) {
  auto& [id, version] = random.draw_element(model.bucket->versions);
  if (!id.key.contains("/objects/") || id.key.contains("-checkpoint-") ||
      !model.damaged_versions.emplace(id, version).second)
    return;
  TIDEMARK_PROBE("simulation_archive_damaged");
  version.content = Buffer::copy_from(version.content.get_span());
  version.content.data()[random.draw_between(version.content.size() / 2, version.content.size() - 1)] ^= 1;
  if (random.draw_boolean()) model.bucket->versions.erase(ObjectId(id));
}

void undo_bucket_damage(ArchiveModel& model) {
  model.may_damage_objects = false;
  for (const auto& [id, version] : model.damaged_versions) model.bucket->versions[id] = version;
}

// A run lasts this long only if an image or a restore waits for a damaged object.
Task<> restore_damaged_objects(Simulation& simulation, ArchiveModel& model) {
  co_await simulation.sleep(150s);
  undo_bucket_damage(model);
}

Task<> operate_archive(Simulation& simulation, ArchiveModel& model, bool may_lock) {
  SeededRandom& random = simulation.random;
  const bool damages_objects = random.draw_boolean(0.4);
  const bool rotates_keys = random.draw_boolean();
  while (true) {
    co_await simulation.sleep_up_to(4s);
    if (damages_objects && model.may_damage_objects) damage_random_object(random, model);
    if (may_lock && random.draw_boolean(0.2))
      std::ignore =
          co_await simulation.deployment.execute("group.lock", {{"for", random.draw_choice({"3s", "20s", "1h"})}});
    if (rotates_keys && random.draw_boolean(0.3)) {
      std::ignore = co_await simulation.deployment.execute("archive.rotate_key", {{"url", kArchiveUrl}});
    }
    if (random.draw_boolean(0.1)) std::ignore = co_await simulation.deployment.execute("archive.scrub", Json::object());
  }
}

// The recovery site loses the group, and imports it. No client writes meanwhile, so the history stays valid.
Task<> recover_group_from_archive(Simulation& simulation, ArchiveModel& model) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  co_await simulation.workload->pause();
  const Gsn last_point = co_await simulation.create_bookmark({{"hold", "1h"}});
  const Image expected = (co_await simulation.checker.check_point(format_gsn(last_point))).value().content;
  co_await wait_until_archived(simulation, last_point);
  co_await deployment.execute_until_success("group.delete", {{kForceArgument, "true"}});
  simulation.checker.forget_offers();

  TaskScope bucket_faults;
  bucket_faults.spawn(inject_bucket_faults(simulation, *model.bucket));
  Json arguments{{"url", kArchiveUrl}};
  for (const archive::Key& key : model.keys) arguments[kArchiveKeysArgument].push_back(archive::format_key(key));
  co_await deployment.execute_until_success("archive.import", arguments);
  if (const std::optional<Gsn> point = co_await simulation.checker.draw_offered_point())
    co_await simulation.checker.check_point(format_gsn(*point));
  bucket_faults.cancel_all();

  TaskScope faults;
  faults.spawn(inject_faults(simulation, simulation.world.scheduler.get_time() + 5s,
                             {"kill", "link_down", "partition", "suspend"}));
  simulation.overwritten_volumes = list_keys(expected);
  co_await deployment.execute_until_success("failover");
  const Image served = co_await deployment.read_served_volumes();
  TIDEMARK_CHECK(served == expected, "the failover of the imported group differs from point={}", last_point);
  co_await request_failback(simulation);
  for (const auto& [volume, content] : expected) {
    TIDEMARK_CHECK(deployment.read_production(deployment.get_layout(volume)) == content,
                   "after the failback of the imported group, volume={} differs from point={}", volume, last_point);
  }
  simulation.overwritten_volumes.clear();
  TIDEMARK_PROBE("simulation_archive_imported");
  co_await faults.wait_until_empty();
  simulation.checker.forget_offers();  // The imported points expire without a trim point of the new journal.
  simulation.workload->resume();

  co_await simulation.wait_until_healthy();
  const Gsn first = co_await simulation.create_bookmark();
  co_await simulation.workload->write_every_volume();
  co_await check_archive_is_complete(simulation, model, first, co_await simulation.create_bookmark(), false);
}

// Returns the reasons of the gaps from `after` on, up to their colons.
Task<NameSet> list_gap_kinds(Simulation& simulation, Gsn after) {
  const Json listing = co_await simulation.deployment.execute_until_success("point.list");
  NameSet kinds;
  for (const Json& gap : listing["gaps"]) {
    const std::string reason = gap["reason"];
    if (get_point(gap["after"]) >= after) kinds.insert(reason.substr(0, reason.find(':')));
  }
  co_return kinds;
}

Task<> wait_until_trimmed(Simulation& simulation, Gsn point) {
  while (simulation.deployment.get_trim_point() <= point) co_await simulation.sleep(100ms);
}

// Makes the key file of a random appliance too large for another key.
UndoGuard fill_key_file(Simulation& simulation) {
  MemoryFileSystem& disk = draw_recovery_appliance(simulation).get_disk();
  const auto file = require_value(disk.open_file(Node::kArchiveKeyPath, OpenMode::kReadOnly));
  const Buffer content = Buffer::allocate(require_value(file->get_attributes()).size_bytes);
  TIDEMARK_CHECK(file->read(0, content.get_span()).has_value(), "path={} is unreadable", Node::kArchiveKeyPath);
  const std::string padding(kMebibyte - content.size(), ' ');
  std::ignore =
      replace_file(disk, Node::kArchiveKeyPath, std::array<ByteSpan, 2>{content.get_span(), to_bytes(padding)});
  return make_undo_guard([&disk, content] {
    std::ignore = replace_file(disk, Node::kArchiveKeyPath, std::array<ByteSpan, 1>{content.get_span()});
  });
}

Task<> crash_recovery_appliance(Simulation& simulation) {
  Node& node = draw_recovery_appliance(simulation);
  co_await simulation.sleep_up_to(simulation.random.draw_choice<Duration>({20ms, 500ms, 20s}));
  const UndoGuard outage = node.crash(CrashKind::kKill);
  co_await simulation.sleep_up_to(1s);
}

Task<> attempt_key_rotation(Simulation& simulation, ArchiveModel& model) {
  UndoGuard full_key_file;
  TaskScope faults;
  if (simulation.random.draw_boolean(0.4)) {
    full_key_file = fill_key_file(simulation);
  } else {
    faults.spawn(inject_bucket_faults(simulation, *model.bucket));
    faults.spawn(crash_recovery_appliance(simulation));
  }
  const auto result = co_await simulation.deployment.execute("archive.rotate_key", {{"url", kArchiveUrl}});
  faults.cancel_all();
  co_await simulation.wait_until_healthy();
  if (!result && result.error().message.contains("was not rotated")) co_return;
  for (Node* node : simulation.deployment.list_appliances(Site::kRecovery)) {
    for (const archive::Key& key : require_value(archive::read_key_file(node->get_disk(), Node::kArchiveKeyPath))) {
      if (std::ranges::count(model.keys, key) == 0) model.keys.push_back(key);
    }
  }
}

Task<> check_keys_open_points(Simulation& simulation, const SimulatedBucket& bucket, std::vector<archive::Key> keys,
                              std::vector<Gsn> points) {
  co_await wait_until_archived(simulation, points.back());
  ArchiveChecker checker(simulation, bucket, keys);
  TIDEMARK_CHECK(co_await checker.load_points() != nullptr, "key_count={} keys open no point", keys.size());
  for (const Gsn point : points) co_await checker.check_point(point);
}

}  // namespace

Task<> rotate_and_lose_keys(Simulation& simulation) {
  ArchiveModel model;
  const auto second_bucket = std::make_shared<SimulatedBucket>();
  for (Node* node : simulation.deployment.list_nodes()) {
    node->set_bucket(model.bucket);
    node->set_second_bucket(second_bucket);
  }
  synchronize_keys(simulation, model);
  co_await set_archive_url(simulation, kArchiveUrl);
  co_await simulation.wait_until_healthy();
  // Without its key objects, an archive that has no other object is an empty URL.
  co_await wait_until_archived(simulation, co_await simulation.create_bookmark());
  std::vector<Gsn> points;
  for (int round_index = 0; round_index < 4; ++round_index) {
    co_await attempt_key_rotation(simulation, model);
    if (simulation.random.draw_boolean(0.4)) {
      std::vector<UndoGuard> outages;
      for (Node* node : simulation.deployment.list_appliances(Site::kRecovery)) {
        if (simulation.random.draw_boolean(0.8)) outages.push_back(node->crash(CrashKind::kKill));
      }
      const bool loses_every_object = simulation.random.draw_boolean();
      std::erase_if(model.bucket->versions, [&](const auto& entry) {
        return entry.first.key.starts_with(archive::kKeyDirectory) &&
               (loses_every_object || simulation.random.draw_boolean());
      });
    }
    co_await simulation.workload->write_every_volume();
    points.push_back(co_await simulation.create_bookmark({{"hold", "1h"}}));
    co_await check_keys_open_points(simulation, *model.bucket, model.keys, points);
  }
  co_await set_archive_url(simulation, fmt::format("s3://{}", Node::kSecondBucketName));
  const std::vector new_points{co_await simulation.create_bookmark()};
  co_await check_keys_open_points(simulation, *second_bucket, model.keys, new_points);
}

Task<> trim_resolved_points(Simulation& simulation) {
  Deployment& deployment = simulation.deployment;
  simulation.may_requests_fail = simulation.may_requests_stall = true;
  co_await enable_archive(simulation);
  co_await simulation.wait_until_healthy();
  co_await simulation.workload->write_every_volume();
  co_await wait_until_archived(simulation, co_await simulation.create_bookmark());
  co_await wait_until_trimmed(simulation, co_await simulation.create_bookmark());
  deployment.get_etcd(Site::kRecovery).set_conditions({.maximum_latency = 200ms});
  for (int index = 0; index < 4; ++index) {
    const Gsn point = deployment.get_trim_point();
    const auto image = co_await simulation.checker.check_point(format_gsn(point));
    TIDEMARK_CHECK(image.has_value(), "image.open refused point={}, which the archive keeps", point);
  }
  // This connection makes its host refuse the rollback, after the point is pinned.
  const VolumeLayout& layout = deployment.get_layout(*simulation.protected_volumes.begin());
  const auto connection =
      (co_await VolumeConnection::open(deployment.get_node(layout.host), layout.name, layout)).value();
  const auto result = co_await deployment.execute("rollback", {{"at", format_gsn(deployment.get_trim_point())}});
  TIDEMARK_CHECK(!has_error_code(result, ErrorCode::kPointNotOffered),
                 "rollback refused a point that the archive keeps: {}", result.error().message);
  deployment.get_etcd(Site::kRecovery).set_conditions({});
}

Task<> list_temporary_gaps(Simulation& simulation) {
  ArchiveModel model;
  for (Node* node : simulation.deployment.list_nodes()) node->set_bucket(model.bucket);
  synchronize_keys(simulation, model);
  co_await simulation.wait_until_healthy();
  co_await set_archive_url(simulation, kArchiveUrl);
  const Gsn held_point = co_await simulation.create_bookmark({{"hold", "1h"}});
  co_await simulation.workload->write_every_volume();
  const Gsn point = co_await simulation.create_bookmark();
  co_await wait_until_trimmed(simulation, point);
  NameSet kinds = co_await list_gap_kinds(simulation, held_point);
  TIDEMARK_CHECK(kinds.size() == kinds.count("archiving"), "before the upload, gap_kinds={}", fmt::join(kinds, ","));
  co_await wait_until_archived(simulation, point);
  model.bucket->faults = {.request_loss_probability = 1};
  co_await simulation.sleep(2s);  // The coordinator caches the archive's history for 1 s.
  kinds = co_await list_gap_kinds(simulation, held_point);
  TIDEMARK_CHECK(kinds == NameSet{"unavailable"}, "with an unreadable archive, gap_kinds={}", fmt::join(kinds, ","));
  model.bucket->faults = {};
  const auto image = co_await simulation.checker.check_point(format_gsn(point));
  TIDEMARK_CHECK(image.has_value(), "image.open refused the archived point={}", point);
}

Task<> enable_archive(Simulation& simulation) {
  ArchiveModel model;
  for (Node* node : simulation.deployment.list_nodes()) node->set_bucket(model.bucket);
  synchronize_keys(simulation, model);
  co_await set_archive_url(simulation, kArchiveUrl);
}

Task<> rotate_key_during_empty_etcd(Simulation& simulation) {
  ArchiveModel model;
  for (Node* node : simulation.deployment.list_nodes()) node->set_bucket(model.bucket);
  TaskScope operator_tasks;
  operator_tasks.spawn(install_keys(simulation, model));
  co_await set_archive_url(simulation, kArchiveUrl);
  co_await simulation.wait_until_healthy();
  {
    const UndoGuard outage = simulation.deployment.unmount_recovery_etcd();
    std::ignore = co_await simulation.deployment.execute("archive.rotate_key", {{"url", kArchiveUrl}});
  }
  co_await wait_until_archived(simulation, co_await simulation.create_bookmark());
}

Task<> run_archive(Simulation& simulation) {
  if (!simulation.settings.injects_faults) co_return co_await run_random_schedule(simulation);
  ArchiveModel model;
  for (Node* node : simulation.deployment.list_nodes()) node->set_bucket(model.bucket);
  TaskScope operator_tasks;
  operator_tasks.spawn(install_keys(simulation, model));
  operator_tasks.spawn(restore_damaged_objects(simulation, model));
  if (simulation.random.draw_boolean()) co_await simulation.sleep_up_to(5s);
  co_await set_archive_url(simulation, kArchiveUrl);
  Gsn first = co_await simulation.create_bookmark();
  const bool detaches_archive = simulation.random.draw_boolean(0.4);
  {
    TaskScope scope;
    scope.spawn(inject_bucket_faults(simulation, *model.bucket));
    scope.spawn(check_archive_repeatedly(simulation, model));
    // A lock would refuse these workflows, and one from a clock that is ahead could not be extended.
    const Settings& settings = simulation.settings;
    const bool may_lock = !detaches_archive && !settings.workflows.contains("update") &&
                          !settings.workflows.contains("remove_volume") && !settings.faults.contains("clock");
    scope.spawn(operate_archive(simulation, model, may_lock));
    TaskScope detachment;
    if (detaches_archive) detachment.spawn(detach_archive_briefly(simulation));
    co_await run_random_schedule(simulation);
    co_await detachment.wait_until_empty();
  }
  co_await simulation.wait_until_healthy();
  if (detaches_archive) first = co_await simulation.create_bookmark();
  if (!model.damaged_versions.empty())
    co_await simulation.deployment.execute_until_success("archive.scrub", Json::object());
  const bool is_locked = !simulation.settings.faults.contains("clock") && simulation.random.draw_boolean();
  if (is_locked) {
    const Json result = co_await simulation.deployment.execute_until_success("group.lock", {{"for", "1d"}});
    TIDEMARK_CHECK(result["objects_locked"] == true, "the lock of a healthy group returned {}", result.dump());
  }
  co_await check_archive_is_complete(simulation, model, first, co_await simulation.create_bookmark(), is_locked);
  undo_bucket_damage(model);  // The final checks open archived points.
  // A lock would refuse the deletion.
  if (!simulation.deployment.get_spec().settings().has_lock() && model.damaged_versions.empty() &&
      simulation.list_groups().size() == 1)
    co_await recover_group_from_archive(simulation, model);
}

}  // namespace tidemark::simulation
