#include <gmock/gmock.h>

#include "appliance/appliance.h"
#include "support/simulated_etcd.h"

namespace tidemark {
namespace {

class VersionRefusalTest : public testing::Test {
 protected:
  static constexpr Release kFirstRelease{"first", 4, 4};
  static constexpr Release kSecondRelease{"second", 4, 5};
  static constexpr Release kThirdRelease{"third", 5, 6};

  // Runs an appliance for a few seconds. Returns the version that it has stored, or the error with which it exits.
  std::string run_appliance(const Release& release, MemoryFileSystem& data_disk, SimulatedEtcd& site_etcd,
                            uint16_t announced_version = 0) {
    SimulatedRuntime runtime(world, data_disk, {.name = "source0", .release = &release});
    const auto store = site_etcd.create_client(runtime);
    const ApplianceConfig config{
        .name = "source0", .data_directory = "/data", .listen_address = "source0:1", .address = "source0:1"};
    const auto appliance = Appliance::start(runtime, config, *store);
    if (!appliance) return appliance.error().message;
    runtime.get_cluster_version().raise_message_version(announced_version);
    const Status status =
        world.scheduler.run_until_complete(run_with_timeout(runtime, 3s, (*appliance)->wait_for_fatal_error()));
    if (!has_error_code(status, ErrorCode::kTimeout)) return status.error().message;
    return std::to_string(runtime.get_cluster_version().get_storage_version());
  }

  SimulatedWorld world;
  MemoryFileSystem disk;
  MemoryFileSystem other_disk;
  SimulatedEtcd etcd{world, "source"};
};

TEST_F(VersionRefusalTest, DataDirectoryAndEtcdEachRefuseADowngradeAfterFinalization) {
  EXPECT_EQ(run_appliance(kSecondRelease, disk, etcd), "4");
  EXPECT_EQ(run_appliance(kFirstRelease, disk, etcd), "4");
  EXPECT_EQ(run_appliance(kSecondRelease, disk, etcd, 5), "5");
  EXPECT_THAT(run_appliance(kFirstRelease, disk, etcd), testing::HasSubstr("/data has cluster_version=5"));
  EXPECT_THAT(run_appliance(kFirstRelease, other_disk, etcd), testing::HasSubstr("etcd has cluster_version=5"));
  EXPECT_EQ(run_appliance(kSecondRelease, other_disk, etcd), "5");
}

TEST_F(VersionRefusalTest, SkippedReleaseIsRefusedWithoutAnyChange) {
  EXPECT_EQ(run_appliance(kFirstRelease, disk, etcd), "4");
  for (MemoryFileSystem* data_disk : {&disk, &other_disk}) {
    EXPECT_THAT(run_appliance(kThirdRelease, *data_disk, etcd), testing::HasSubstr("needs at least 5"));
    EXPECT_EQ(run_appliance(kFirstRelease, *data_disk, etcd), "4");
  }
}

TEST_F(VersionRefusalTest, OlderEtcdGetsTheVersionOfTheDataDirectory) {
  SimulatedEtcd older_etcd(world, "source");
  EXPECT_EQ(run_appliance(kFirstRelease, other_disk, older_etcd), "4");
  EXPECT_EQ(run_appliance(kSecondRelease, disk, etcd, 5), "5");
  EXPECT_EQ(run_appliance(kThirdRelease, disk, older_etcd), "5");
  EXPECT_THAT(run_appliance(kFirstRelease, other_disk, older_etcd), testing::HasSubstr("etcd has cluster_version=5"));
}

}  // namespace
}  // namespace tidemark
