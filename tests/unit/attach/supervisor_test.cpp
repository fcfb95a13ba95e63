#include <gmock/gmock.h>

#include "attach/control_socket.h"
#include "io/files/json_file.h"
#include "unit/attach/attach_fixture.h"

namespace tidemark::attach {
namespace {

class FakeDriver final : public NbdDriver {
 public:
  struct Device {
    DeviceIdentity identity;
    std::unique_ptr<Socket> socket;  // Null once it is disconnected.
    uint64_t size_bytes = 0;
    uint32_t sector_bytes = 0;
    bool is_mounted = false;
  };

  explicit FakeDriver(EventLoop& loop) : loop_(loop) {}

  void report_failed_socket(uint32_t index) {
    failed_indexes_.push_back(index);
    socket_failed_.notify_all();
  }

  std::vector<KernelDevice> list_devices() override {
    std::vector<KernelDevice> result;
    result.reserve(devices.size());
    for (const auto& [index, device] : devices) result.push_back({index, device.identity});
    return result;
  }
  Task<std::vector<uint32_t>> wait_for_failed_sockets() override {
    if (failed_indexes_.empty()) co_await socket_failed_.wait();
    co_return std::exchange(failed_indexes_, {});
  }
  Task<Result<KernelDevice>> create_device(DeviceIdentity identity, FileDescriptor socket, ExportInfo info) override {
    devices[next_index_] = {identity, std::make_unique<Socket>(loop_, std::move(socket), "server"), info.size_bytes,
                            info.sector_bytes};
    co_return KernelDevice{next_index_++, identity};
  }
  Task<Status> replace_failed_socket(KernelDevice device, FileDescriptor socket) override {
    std::unique_ptr<Socket>& current = devices.at(device.index).socket;
    if (current->is_closed()) current = std::make_unique<Socket>(loop_, std::move(socket), "server");
    co_return Status();
  }
  Task<Status> resize_device(KernelDevice device, uint64_t size_bytes) override {
    devices.at(device.index).size_bytes = size_bytes;
    co_return Status();
  }
  Task<Status> flush_device(KernelDevice /*device*/) override {
    if (!on_flush) co_return Status();
    on_flush();
    co_await device_disconnected_.wait();
    co_return make_error(ErrorCode::kIoError, "fsync failed");
  }
  Task<Status> remove_unused_device(KernelDevice device) override {
    if (devices.contains(device.index) && devices.at(device.index).is_mounted)
      co_return make_error(ErrorCode::kFailedPrecondition, "mounted");
    devices.erase(device.index);
    co_return Status();
  }
  Task<Status> disconnect_device(KernelDevice device) override {
    const Semaphore::Reservation lock = co_await send_lock.acquire();
    devices.at(device.index).socket.reset();
    std::ignore = co_await remove_unused_device(device);
    device_disconnected_.notify_all();
    co_return Status();
  }

  std::map<uint32_t, Device> devices;
  Semaphore send_lock;             // A disconnection waits for it.
  std::function<void()> on_flush;  // If set, a flush calls it and fails at the next disconnection.

 private:
  EventLoop& loop_;
  uint32_t next_index_ = 0;
  std::vector<uint32_t> failed_indexes_;
  Signal socket_failed_;
  Signal device_disconnected_;
};

Task<> wait_at_barrier(Signal& barrier, bool is_last_arrival) {
  if (is_last_arrival) {
    barrier.notify_all();
  } else {
    co_await barrier.wait();
  }
}

// The parameter is DeviceSpec::is_proxied.
class SupervisorTest : public AttachFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    AttachFixture::SetUp();
    server = start_server("server", catalog);
    driver = std::make_unique<FakeDriver>(runtime->get_event_loop());
    restart_supervisor();
    get_value(run_task(supervisor->attach_device(create_spec("data"))));
  }

  DeviceSpec create_spec(const std::string& name, const std::string& export_name = "disk") const {
    return {.name = name, .export_name = export_name, .addresses = {get_address("server")}, .is_proxied = GetParam()};
  }

  void restart_supervisor() {
    supervisor.reset();
    supervisor = std::make_unique<Supervisor>(*runtime, *driver, directory / "state");
    get_value(supervisor->resume_devices());
  }

  void stop_server() {
    server.reset();
    if (!GetParam()) driver->report_failed_socket(0);
    wait_for_state("connecting");
  }

  void wait_for_state(const std::string& state) {
    ASSERT_TRUE(run_until([&] { return supervisor->describe_devices().at(0).at("state") == state; }))
        << supervisor->describe_devices();
  }

  bool are_all_devices_connected() const {
    return std::ranges::all_of(supervisor->describe_devices(),
                               [](const nlohmann::json& device) { return device.at("state") == "connected"; });
  }

  FakeDriver::Device& get_device() const { return driver->devices.begin()->second; }

  std::unique_ptr<NbdServer> server;
  std::unique_ptr<FakeDriver> driver;
  std::unique_ptr<Supervisor> supervisor;
};

INSTANTIATE_TEST_SUITE_P(, SupervisorTest, testing::Bool());

TEST_P(SupervisorTest, ReconnectsAfterARestartOfTheServer) {
  const Socket* const first_socket = get_device().socket.get();
  stop_server();
  server = start_server("server", catalog);
  wait_for_state("connected");
  EXPECT_EQ(get_device().socket.get() == first_socket, GetParam());
  expect_working_connection(*get_device().socket);
}

TEST_P(SupervisorTest, ReconnectsAllDevicesConcurrently) {
  constexpr int kDeviceCount = 40;  // More than kConcurrentCommandCount.
  for (int index = 1; index < kDeviceCount; ++index)
    get_value(run_task(supervisor->attach_device(create_spec(fmt::format("data{}", index)))));
  server.reset();
  if (!GetParam()) {
    for (const auto& [index, device] : driver->devices) driver->report_failed_socket(index);
  }
  // No handshake ends before all have begun.
  int handshake_count = 0;
  Signal all_handshakes_started;
  catalog.on_open = [&] { return wait_at_barrier(all_handshakes_started, ++handshake_count >= kDeviceCount); };
  server = start_server("server", catalog);
  EXPECT_TRUE(run_until([&] { return handshake_count >= kDeviceCount && are_all_devices_connected(); }))
      << "handshake_count=" << handshake_count;
  catalog.on_open = nullptr;
  all_handshakes_started.notify_all();
  for (const auto& [index, device] : driver->devices) expect_working_connection(*device.socket);
}

TEST_P(SupervisorTest, AdoptsItsDevicesAfterItsOwnRestart) {
  restart_supervisor();
  wait_for_state("connected");
  EXPECT_THAT(driver->devices, testing::ElementsAre(testing::Key(0)));
  expect_working_connection(*get_device().socket);
}

TEST_P(SupervisorTest, CreatesADeviceWithItsVolumesSectorSizeAlsoAfterAReboot) {
  EXPECT_EQ(get_device().sector_bytes, 512U);
  get_value(run_task(supervisor->detach_device("data", {})));
  DeviceSpec spec = create_spec("data");
  (GetParam() ? spec.sector_bytes : catalog.sector_bytes) = 4096;
  get_value(run_task(supervisor->attach_device(spec)));
  EXPECT_EQ(get_device().sector_bytes, 4096U);
  supervisor.reset();
  driver->devices.clear();
  restart_supervisor();
  wait_for_state("connected");
  EXPECT_EQ(get_device().sector_bytes, 4096U);
}

TEST_P(SupervisorTest, ResumesADeviceFromASpecWithoutGroupAndSectorSize) {
  supervisor.reset();
  driver->devices.clear();
  nlohmann::json spec = create_spec("data");
  ASSERT_EQ(spec.erase("group") + spec.erase("sector_bytes"), 2U);
  get_value(write_json_file(directory / "state/data.json", spec));
  restart_supervisor();
  wait_for_state("connected");
  EXPECT_EQ(get_device().sector_bytes, 512U);
}

TEST_P(SupervisorTest, RefusesASecondImageOfAVolumeUnlessForced) {
  const auto attach_image = [this](const std::string& name, const std::string& group, bool is_forced = false) {
    DeviceSpec spec = create_spec(name);
    spec.is_test_image = true;
    spec.group = group;
    return run_task(supervisor->attach_device(spec, is_forced));
  };
  get_value(attach_image("first", "db"));
  get_value(attach_image("unrelated", "mail"));
  EXPECT_TRUE(has_error_code(attach_image("second", "db"), ErrorCode::kFailedPrecondition));
  EXPECT_EQ(driver->devices.size(), 3U);
  get_value(attach_image("second", "db", /*is_forced=*/true));
  get_value(attach_image("first", "db"));
}

TEST_P(SupervisorTest, AttachesAfterARebootOnceTheServerAppears) {
  supervisor.reset();
  server.reset();
  driver->devices.clear();
  ++catalog.restore_generation;
  restart_supervisor();
  ASSERT_TRUE(run_until([&] { return supervisor->describe_devices().at(0).contains("reason"); }));
  EXPECT_TRUE(driver->devices.empty());
  server = start_server("server", catalog);
  wait_for_state("connected");
  expect_working_connection(*get_device().socket);
}

TEST_P(SupervisorTest, CreatesADeviceOnlyOnceItsExportAnswersReads) {
  supervisor.reset();
  driver->devices.clear();
  ASSERT_TRUE(run_until([&] { return catalog.open_count == 0; }));
  auto read_lock = catalog.read_lock.try_acquire();
  restart_supervisor();
  ASSERT_TRUE(run_until([&] { return !catalog.read_lock.try_acquire(0); }));
  EXPECT_TRUE(driver->devices.empty());
  read_lock.reset();
  wait_for_state("connected");
  expect_working_connection(*get_device().socket);
}

TEST_P(SupervisorTest, CreatesADeviceWhoseTwoOptionsTogetherExceedTheHandshakeTimeout) {
  if (!GetParam()) GTEST_SKIP() << "only an appliance without etcd delays the options";
  supervisor.reset();
  driver->devices.clear();
  catalog.on_open = [this]() -> Task<> { return sleep_for(*runtime, 8s); };
  restart_supervisor();
  wait_for_state("connected");
}

TEST_P(SupervisorTest, ReportsTheRemovalOfADeviceWhoseFirstReadIsWaiting) {
  if (GetParam()) GTEST_SKIP() << "only a splitter records attachments";
  supervisor.reset();
  driver->devices.clear();
  auto read_lock = catalog.read_lock.try_acquire();
  restart_supervisor();
  ASSERT_TRUE(run_until([&] { return !catalog.read_lock.try_acquire(0); }));
  get_value(run_task(supervisor->detach_device("data", {})));
  EXPECT_TRUE(run_until([&] { return catalog.detach_count == 1; }));
}

TEST_P(SupervisorTest, DetachWithAReasonKeepsTheDeviceListedUntilTheNextDetach) {
  get_device().is_mounted = true;
  get_value(run_task(supervisor->detach_device("data", {.is_forced = true, .invalidation_reason = "conflict"})));
  EXPECT_EQ(get_device().socket, nullptr);
  EXPECT_EQ(supervisor->describe_devices().at(0).at("state"), "invalidated");
  EXPECT_EQ(supervisor->describe_devices().at(0).at("reason"), "conflict");
  get_device().is_mounted = false;
  get_value(run_task(supervisor->detach_device("data", {})));
  EXPECT_TRUE(supervisor->describe_devices().empty());
}

TEST_P(SupervisorTest, RestoreInvalidatesAMountedDeviceAcrossRestarts) {
  get_device().is_mounted = true;
  stop_server();
  ++catalog.restore_generation;
  server = start_server("server", catalog);
  wait_for_state("invalidated");
  EXPECT_EQ(get_device().socket, nullptr);
  restart_supervisor();
  wait_for_state("invalidated");
  EXPECT_THAT(run_task(supervisor->attach_device(create_spec("data"))).error().message, testing::HasSubstr("restored"));
  get_device().is_mounted = false;
  get_value(run_task(supervisor->detach_device("data", {})));
  get_value(run_task(supervisor->attach_device(create_spec("data"))));
  expect_working_connection(*get_device().socket);
}

TEST_P(SupervisorTest, DetachSucceedsIfAReconnectionFindsTheExportEnded) {
  ++catalog.restore_generation;
  restart_supervisor();
  ASSERT_EQ(supervisor->describe_devices().at(0).at("state"), "connecting");
  get_value(run_task(supervisor->detach_device("data", {})));
  EXPECT_TRUE(driver->devices.empty());
}

TEST_P(SupervisorTest, DetachSucceedsIfTheExportEndsDuringTheFlush) {
  driver->on_flush = [&] {
    server.reset();
    ++catalog.restore_generation;
    server = start_server("server", catalog);
    driver->report_failed_socket(0);
  };
  get_value(run_task(supervisor->detach_device("data", {})));
  EXPECT_TRUE(driver->devices.empty());
}

TEST_P(SupervisorTest, DetachRefusesAMountedDeviceWhoseExportHasJustEnded) {
  get_device().is_mounted = true;
  ++catalog.restore_generation;
  restart_supervisor();
  EXPECT_TRUE(has_error_code(run_task(supervisor->detach_device("data", {})), ErrorCode::kFailedPrecondition));
}

TEST_P(SupervisorTest, DetachesAMountedDeviceOnlyByForce) {
  get_device().is_mounted = true;
  EXPECT_FALSE(run_task(supervisor->detach_device("data", {})));
  expect_working_connection(*get_device().socket);
  get_value(run_task(supervisor->detach_device("data", {.is_forced = true})));
  EXPECT_EQ(get_device().socket, nullptr);
  EXPECT_TRUE(has_error_code(run_task(supervisor->attach_device(create_spec("data"))), ErrorCode::kFailedPrecondition));
  restart_supervisor();
  EXPECT_TRUE(supervisor->describe_devices().empty());
}

TEST_P(SupervisorTest, ForcedDetachReturnsWhileTheDriverIsBlockedAndCompletesLater) {
  supervisor.reset();
  supervisor = std::make_unique<Supervisor>(*runtime, *driver, directory / "state", /*forced_detach_timeout=*/50ms);
  get_value(supervisor->resume_devices());
  get_device().is_mounted = true;
  auto lock = driver->send_lock.try_acquire();
  for (int attempt = 0; attempt < 2; ++attempt)
    EXPECT_TRUE(has_error_code(run_task(supervisor->detach_device("data", {.is_forced = true})), ErrorCode::kTimeout));
  lock.reset();
  EXPECT_TRUE(run_until([&] { return supervisor->describe_devices().empty(); }));
  EXPECT_EQ(get_device().socket, nullptr);
}

TEST_P(SupervisorTest, RefusedRequestsLeaveNoState) {
  const auto get_error_code = [&](const DeviceSpec& spec) {
    return run_task(supervisor->attach_device(spec)).error().code;
  };
  EXPECT_EQ(get_error_code(create_spec("other", "missing")), ErrorCode::kNotFound);
  EXPECT_EQ(get_error_code(create_spec("data", "other")), ErrorCode::kAlreadyExists);
  EXPECT_EQ(get_error_code(create_spec("../data")), ErrorCode::kInvalidArgument);
  EXPECT_TRUE(has_error_code(run_task(supervisor->detach_device("other", {})), ErrorCode::kNotFound));
  get_value(write_text_file(directory / "state" / "damaged.json", "{"));
  restart_supervisor();
  wait_for_state("connected");
  EXPECT_EQ(supervisor->describe_devices().size(), 1U);
}

TEST_P(SupervisorTest, OneRequestAttachesManyDevicesAndReportsEach) {
  constexpr size_t kDeviceCount = 100;
  const auto control_server = get_value(start_control_server(*runtime, get_address("control"), *supervisor));
  ControlRequest request{.specs_to_attach = {create_spec("bad", "missing"), create_spec("data")}};
  for (size_t index = 1; index < kDeviceCount; ++index)
    request.specs_to_attach.push_back(create_spec(std::to_string(index)));
  const nlohmann::json states = get_value(run_task(send_control_request(*runtime, get_address("control"), request)));
  EXPECT_EQ(states.at(0).at("state"), "failed");
  EXPECT_EQ(std::ranges::count_if(states, [](const auto& entry) { return entry.at("state") == "connected"; }),
            kDeviceCount);
  EXPECT_EQ(driver->devices.size(), kDeviceCount);
}

}  // namespace
}  // namespace tidemark::attach
