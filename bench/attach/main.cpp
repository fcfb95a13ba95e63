// Runs the supervisor and its proxies without the kernel's driver, so that they can be timed without emulation.
#include "attach/supervisor.h"
#include "base/log.h"
#include "base/object_bytes.h"
#include "base/run_all.h"
#include "io/files/json_file.h"
#include "nbd/nbd_protocol.h"

namespace tidemark::attach {
namespace {

constexpr Duration kWriteDuration = 8s;
constexpr Duration kWriteInterval = 200ms;
constexpr uint32_t kWriteBytes = 4096;

// Keeps the kernel's end of each device's socket.
class SocketCollector final : public NbdDriver {
 public:
  std::vector<KernelDevice> list_devices() override { return {}; }
  Task<std::vector<uint32_t>> wait_for_failed_sockets() override {
    co_return co_await Promise<std::vector<uint32_t>>().wait_for_value();
  }
  Task<Result<KernelDevice>> create_device(DeviceIdentity identity, FileDescriptor socket,
                                           ExportInfo /*info*/) override {
    sockets.push_back(std::move(socket));
    co_return KernelDevice{static_cast<uint32_t>(sockets.size()), std::move(identity)};
  }
  Task<Status> replace_failed_socket(KernelDevice device, FileDescriptor /*socket*/) override {
    return refuse_change(device);
  }
  Task<Status> resize_device(KernelDevice device, uint64_t /*size_bytes*/) override { return refuse_change(device); }
  Task<Status> flush_device(KernelDevice device) override { return refuse_change(device); }
  Task<Status> remove_unused_device(KernelDevice device) override { return refuse_change(device); }
  Task<Status> disconnect_device(KernelDevice device) override { return refuse_change(device); }

  std::vector<FileDescriptor> sockets;

 private:
  static Task<Status> refuse_change(KernelDevice device) {
    co_return make_error(ErrorCode::kFailedPrecondition, "device={} has no kernel driver", device.identity.name);
  }
};

Task<Status> write_periodically(SystemRuntime& runtime, FileDescriptor descriptor, Duration& maximum_latency) {
  Socket socket(runtime.get_event_loop(), std::move(descriptor), "proxy");
  const nbd::Request request{nbd::kRequestMagic, 0, nbd::kCommandWrite, 1, 0, kWriteBytes};
  const std::vector<uint8_t> data(kWriteBytes, 1);
  const std::vector<ByteSpan> parts{get_object_bytes(request), data};
  const MonotonicTime end_time = runtime.get_monotonic_time() + kWriteDuration;
  while (runtime.get_monotonic_time() < end_time) {
    co_await sleep_for(runtime, Duration(runtime.generate_random() % (2 * kWriteInterval.count())));
    const MonotonicTime start_time = runtime.get_monotonic_time();
    CO_RETURN_IF_ERROR(co_await socket.write_all(parts));
    nbd::SimpleReply reply{};
    CO_RETURN_IF_ERROR(co_await read_exactly(socket, get_mutable_object_bytes(reply)));
    if (reply.error != 0)
      co_return make_error(ErrorCode::kIoError, "a write failed with error={}", reply.error.value());
    maximum_latency = std::max(maximum_latency, runtime.get_monotonic_time() - start_time);
  }
  co_return Status();
}

// Prints a line with the seconds that attaching took, and later one with those of the slowest write.
Task<Status> attach_and_write(SystemRuntime& runtime, std::vector<DeviceSpec> specs, Path state_directory) {
  SocketCollector driver;
  Supervisor supervisor(runtime, driver, std::move(state_directory));
  CO_RETURN_IF_ERROR(supervisor.resume_devices());
  const MonotonicTime start_time = runtime.get_monotonic_time();
  std::vector<Task<Result<nlohmann::json>>> attachments;
  attachments.reserve(specs.size());
  for (DeviceSpec& spec : specs) attachments.push_back(supervisor.attach_device(std::move(spec)));
  for (const auto& attachment : co_await wait_for_all(std::move(attachments))) CO_RETURN_IF_ERROR(attachment);
  fmt::print("{:.3f}\n", to_seconds(runtime.get_monotonic_time() - start_time));
  std::ignore = std::fflush(stdout);

  Duration maximum_latency{};
  std::vector<Task<Status>> writers;
  writers.reserve(driver.sockets.size());
  for (FileDescriptor& socket : driver.sockets)
    writers.push_back(write_periodically(runtime, std::move(socket), maximum_latency));
  CO_RETURN_IF_ERROR(co_await run_all(std::move(writers)));
  fmt::print("{:.3f}\n", to_seconds(maximum_latency));
  co_return Status();
}

Status run_benchmark(const Path& specs_path, const Path& state_directory) {
  ASSIGN_OR_RETURN(auto specs, read_json_file<std::vector<DeviceSpec>>(specs_path));
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(std::nullopt));
  return runtime->run_until_complete(attach_and_write(*runtime, std::move(specs), state_directory));
}

}  // namespace
}  // namespace tidemark::attach

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape): termination is the report.
  if (argument_count != 3) {
    fmt::print(stderr, "Usage: tidemark-attach-bench DEVICE_SPECS_FILE STATE_DIRECTORY\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::off);
  const tidemark::Status status = tidemark::attach::run_benchmark(arguments[1], arguments[2]);
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status ? 0 : 1;
}
