#include <fcntl.h>
#include <linux/nbd-netlink.h>
#include <linux/nbd.h>
#include <netlink/genl/ctrl.h>
#include <netlink/genl/genl.h>
#include <sys/file.h>

#include <atomic>
#include <charconv>
#include <fstream>
#include <sstream>
#include <thread>

#include "attach/nbd_driver.h"
#include "io/execution/worker_pool.h"
#include "io/files/local_files.h"

namespace tidemark::attach {
namespace {

using NetlinkSocket = std::unique_ptr<nl_sock, decltype(&nl_socket_free)>;
using AttributeWriter = std::function<void(nl_msg*)>;

constexpr uint64_t kSysfsSectorBytes = 512;
constexpr std::chrono::seconds kReconnectTimeout = std::chrono::days(3650);
// Without NBD_ATTR_TIMEOUT, a request's timer never fails it or its socket. It only resends a request whose socket has
// been replaced; see journal/kernel-devices.md.
constexpr std::chrono::milliseconds kResendInterval = 2s;
// udev opens a device briefly after each change.
constexpr Duration kCloseTimeout = 5s;
constexpr Duration kClosePollInterval = 10ms;
constexpr Duration kNetlinkDriverProbeTimeout = 20s;
constexpr Duration kProgressTimeout = 200ms;

// The kernel executes one command at a time.
std::atomic<int> pending_command_count = 0;

// packaging/udev creates both words as links in /dev.
std::string format_identity(const DeviceIdentity& identity) {
  return fmt::format("tidemark/{} tidemark-attachments/{}-{}-{}", identity.name,
                     identity.is_test_image ? "image" : "volume", identity.attachment_id, identity.restore_generation);
}

// The kernel reuses indexes.
bool is_present(const KernelDevice& device) {
  const std::optional<DeviceIdentity> identity = read_device_identity(device.index);
  return identity && identity->attachment_id == device.identity.attachment_id;
}

bool wait_until_removed(const KernelDevice& device) {
  for (Duration elapsed{}; elapsed < kCloseTimeout && is_present(device); elapsed += kClosePollInterval)
    std::this_thread::sleep_for(kClosePollInterval);
  return !is_present(device);
}

Result<int> check_netlink_result(int result, std::string_view operation) {
  if (result >= 0) return result;
  return make_error(ErrorCode::kIoError, "cannot {}: {}", operation, nl_geterror(result));
}

int collect_index(nl_msg* message, void* indexes) {
  if (const nlattr* index = nlmsg_find_attr(nlmsg_hdr(message), GENL_HDRLEN, NBD_ATTR_INDEX))
    static_cast<std::vector<uint32_t>*>(indexes)->push_back(nla_get_u32(index));
  return NL_OK;
}

// The socket appends the device index of each message that it receives to `indexes`.
Result<NetlinkSocket> open_netlink_socket(std::vector<uint32_t>& indexes) {
  NetlinkSocket socket(nl_socket_alloc(), nl_socket_free);
  RETURN_IF_ERROR(check_netlink_result(socket ? genl_connect(socket.get()) : -NLE_NOMEM, "open a netlink socket"));
  nl_socket_modify_cb(socket.get(), NL_CB_VALID, NL_CB_CUSTOM, collect_index, &indexes);
  return socket;
}

// Returns the device index of the reply, or 0 for a command without one. It can block until requests complete.
Result<uint32_t> send_command(int family, uint8_t command, std::string_view operation, const AttributeWriter& writer) {
  std::vector<uint32_t> indexes;
  ASSIGN_OR_RETURN(const NetlinkSocket socket, open_netlink_socket(indexes));
  nl_msg* message = nlmsg_alloc();
  TIDEMARK_CHECK(message != nullptr, "cannot allocate a netlink message");
  genlmsg_put(message, NL_AUTO_PORT, NL_AUTO_SEQ, family, 0, 0, command, NBD_GENL_VERSION);
  writer(message);
  ++pending_command_count;
  const int result = nl_send_sync(socket.get(), message);
  --pending_command_count;
  RETURN_IF_ERROR(check_netlink_result(result, operation));
  return indexes.empty() ? 0 : indexes.front();
}

Status reconfigure_device(int family, const KernelDevice& device, const AttributeWriter& writer) {
  RETURN_IF_ERROR(send_command(family, NBD_CMD_RECONFIGURE, "reconfigure " + device.get_path(), [&](nl_msg* message) {
    nla_put_u32(message, NBD_ATTR_INDEX, device.index);
    nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER, format_identity(device.identity).c_str());
    writer(message);
  }));
  return {};
}

Status set_device_attribute(int family, const KernelDevice& device, int attribute, uint64_t value) {
  return reconfigure_device(family, device, [&](nl_msg* message) { nla_put_u64(message, attribute, value); });
}

template <size_t Count>
std::array<uint64_t, Count> read_counters(const KernelDevice& device, std::string_view name) {
  std::ifstream file(fmt::format("/sys/block/nbd{}/{}", device.index, name));
  std::array<uint64_t, Count> counters{};
  for (uint64_t& counter : counters) file >> counter;
  return counters;
}

// Waits briefly until reads and writes each are idle or have completed a request.
bool wait_for_request_progress(const KernelDevice& device) {
  constexpr std::array<size_t, 2> kCompletionFields = {0, 4};  // Of Documentation/block/stat.rst.
  const auto initial_counters = read_counters<5>(device, "stat");
  for (Duration elapsed{}; elapsed < kProgressTimeout; elapsed += kClosePollInterval) {
    // The requests that have waited for a new socket count as pending only once they are being sent.
    std::this_thread::sleep_for(kClosePollInterval);
    const auto counters = read_counters<5>(device, "stat");
    const auto pending_counts = read_counters<2>(device, "inflight");
    const auto has_progress = [&](size_t direction) {
      const size_t field = kCompletionFields.at(direction);
      return pending_counts.at(direction) == 0 || counters.at(field) != initial_counters.at(field);
    };
    if (has_progress(0) && has_progress(1)) return true;
  }
  return false;
}

// Linux 6.12 waits for the pending requests with the netlink lock held, without which no device gets a new socket.
Status resize_unless_stalled(int family, const KernelDevice& device, uint64_t size_bytes) {
  if (read_counters<1>(device, "size").front() >= size_bytes / kSysfsSectorBytes) return {};
  if (!wait_for_request_progress(device))
    return make_error(ErrorCode::kUnavailable, "device={} has a stalled request", device.get_path());
  // A request could stall while the command waits for another one.
  if (pending_command_count > 0) return make_error(ErrorCode::kUnavailable, "the NBD driver is busy");
  return set_device_attribute(family, device, NBD_ATTR_SIZE_BYTES, size_bytes);
}

void put_socket(nl_msg* message, const FileDescriptor& socket) {
  nlattr* list = nla_nest_start(message, NBD_ATTR_SOCKETS);
  nlattr* item = nla_nest_start(message, NBD_SOCK_ITEM);
  nla_put_u32(message, NBD_SOCK_FD, socket.get());
  nla_nest_end(message, item);
  nla_nest_end(message, list);
}

// udev holds a shared lock while it probes a device, and postpones a probe while another process holds an exclusive
// one.
void exclude_udev(const FileDescriptor& descriptor) {
  for (Duration elapsed{}; elapsed < kNetlinkDriverProbeTimeout && flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0;
       elapsed += kClosePollInterval) {
    std::this_thread::sleep_for(kClosePollInterval);
  }
}

// O_EXCL finds only exclusive users. The kernel finds the others, by disconnecting at the last close.
Status remove_at_last_close(int family, const KernelDevice& device) {
  if (is_present(device)) {
    const FileDescriptor descriptor(open(device.get_path().c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
    if (!descriptor.is_valid() && errno != EBUSY) return make_file_error("open", device.get_path());
    if (!descriptor.is_valid()) {
      return make_error(ErrorCode::kFailedPrecondition, "device={} is mounted or held exclusively; unmount it first",
                        device.get_path());
    }
    exclude_udev(descriptor);
    // It fails for a disconnected device, which the last close removes anyway.
    std::ignore = set_device_attribute(family, device, NBD_ATTR_CLIENT_FLAGS, NBD_CFLAG_DISCONNECT_ON_CLOSE);
  }
  if (wait_until_removed(device)) return {};
  if (!set_device_attribute(family, device, NBD_ATTR_CLIENT_FLAGS, 0) && wait_until_removed(device)) return {};
  return make_error(ErrorCode::kFailedPrecondition, "device={0} is open; stop the programs that `fuser {0}` lists",
                    device.get_path());
}

// The kernel can wait for a proxy, whose reconnection needs a worker thread too.
template <typename Function>
auto run_blocking_job(Runtime& runtime, Function function) {
  return run_job(runtime, [function = std::move(function)] {
    const WorkerPool::BlockingRegion region;
    return function();
  });
}

class NetlinkDriver final : public NbdDriver {
 public:
  explicit NetlinkDriver(SystemRuntime& runtime) : runtime_(runtime) {}

  Status subscribe_to_events() {
    ASSIGN_OR_RETURN(events_, open_netlink_socket(failed_indexes_));
    ASSIGN_OR_RETURN(family_, check_netlink_result(genl_ctrl_resolve(events_.get(), NBD_GENL_FAMILY_NAME),
                                                   "find the kernel's NBD driver (run `modprobe nbd`)"));
    const int group = genl_ctrl_resolve_grp(events_.get(), NBD_GENL_FAMILY_NAME, NBD_GENL_MCAST_GROUP_NAME);
    RETURN_IF_ERROR(check_netlink_result(nl_socket_add_membership(events_.get(), group), "subscribe to NBD events"));
    nl_socket_disable_seq_check(events_.get());
    nl_socket_set_nonblocking(events_.get());
    FileDescriptor duplicate(fcntl(nl_socket_get_fd(events_.get()), F_DUPFD_CLOEXEC, 0));
    if (!duplicate.is_valid()) return make_file_error("fcntl", "netlink");
    event_poller_ = std::make_unique<Socket>(runtime_.get_event_loop(), std::move(duplicate), "netlink");
    return {};
  }

  std::vector<KernelDevice> list_devices() override {
    constexpr std::string_view kPrefix = "nbd";
    std::vector<KernelDevice> devices;
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator("/sys/block", error)) {
      const std::string name = entry.path().filename();
      if (!name.starts_with(kPrefix)) continue;
      uint32_t index = 0;
      std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), index);
      if (auto identity = read_device_identity(index)) devices.push_back({index, std::move(*identity)});
    }
    return devices;
  }

  Task<std::vector<uint32_t>> wait_for_failed_sockets() override {
    co_await event_poller_->wait_until_readable();
    // After an overflow, the kernel drops events without a further error until the receive queue is empty.
    bool has_overflowed = false;
    while (event_poller_->is_readable()) has_overflowed |= nl_recvmsgs_default(events_.get()) < 0;
    if (has_overflowed) {
      for (const KernelDevice& device : list_devices()) failed_indexes_.push_back(device.index);
    }
    co_return std::exchange(failed_indexes_, {});
  }

  Task<Result<KernelDevice>> create_device(DeviceIdentity identity, FileDescriptor socket, ExportInfo info) override {
    return run_blocking_job(
        runtime_, [family = family_, identity, socket = std::move(socket), info]() -> Result<KernelDevice> {
          const auto write_attributes = [&](nl_msg* message) {
            nla_put_u64(message, NBD_ATTR_SIZE_BYTES, info.size_bytes);
            nla_put_u64(message, NBD_ATTR_BLOCK_SIZE_BYTES, info.sector_bytes);
            nla_put_u64(message, NBD_ATTR_SERVER_FLAGS, info.transmission_flags);
            nla_put_u64(message, NBD_ATTR_DEAD_CONN_TIMEOUT, kReconnectTimeout.count());
            nla_put_string(message, NBD_ATTR_BACKEND_IDENTIFIER, format_identity(identity).c_str());
            put_socket(message, socket);
          };
          ASSIGN_OR_RETURN(const uint32_t index,
                           send_command(family, NBD_CMD_CONNECT, "create an NBD device", write_attributes));
          std::ofstream(fmt::format("/sys/block/nbd{}/queue/io_timeout", index)) << kResendInterval.count();
          return KernelDevice{index, identity};
        });
  }

  Task<Status> replace_failed_socket(KernelDevice device, FileDescriptor socket) override {
    return run_blocking_job(runtime_, [family = family_, device, socket = std::move(socket)]() -> Status {
      Status status = reconfigure_device(family, device, [&](nl_msg* message) { put_socket(message, socket); });
      if (status || is_present(device)) return status;
      return make_error(ErrorCode::kStaleEpoch, "device={} was disconnected", device.get_path());
    });
  }

  Task<Status> resize_device(KernelDevice device, uint64_t size_bytes) override {
    return run_blocking_job(
        runtime_, [family = family_, device, size_bytes] { return resize_unless_stalled(family, device, size_bytes); });
  }

  Task<Status> flush_device(KernelDevice device) override {
    return run_blocking_job(runtime_, [device]() -> Status {
      if (!is_present(device)) return {};
      const FileDescriptor descriptor(open(device.get_path().c_str(), O_RDONLY | O_CLOEXEC));
      if (descriptor.is_valid() && fsync(descriptor.get()) == 0) return {};
      return make_file_error("fsync", device.get_path());
    });
  }

  Task<Status> remove_unused_device(KernelDevice device) override {
    return run_blocking_job(runtime_, [family = family_, device] { return remove_at_last_close(family, device); });
  }

  Task<Status> disconnect_device(KernelDevice device) override {
    return run_blocking_job(runtime_, [family = family_, device]() -> Status {
      if (!is_present(device)) return {};
      RETURN_IF_ERROR(send_command(family, NBD_CMD_DISCONNECT, "disconnect " + device.get_path(),
                                   [&](nl_msg* message) { nla_put_u32(message, NBD_ATTR_INDEX, device.index); }));
      return {};
    });
  }

 private:
  SystemRuntime& runtime_;
  int family_ = 0;
  std::vector<uint32_t> failed_indexes_;
  NetlinkSocket events_{nullptr, nl_socket_free};
  std::unique_ptr<Socket> event_poller_;
};

}  // namespace

std::optional<DeviceIdentity> read_device_identity(uint32_t index) {
  const std::string text = read_text_file(fmt::format("/sys/block/nbd{}/backend", index)).value_or("");
  std::istringstream fields(text);
  DeviceIdentity identity;
  std::string kind;
  fields.ignore(std::ssize(text), '/') >> identity.name;
  std::getline(fields.ignore(std::ssize(text), '/'), kind, '-') >> identity.attachment_id;
  fields.ignore() >> identity.restore_generation;
  identity.is_test_image = kind == "image";
  return text == format_identity(identity) + '\n' ? std::optional(identity) : std::nullopt;
}

Result<std::unique_ptr<NbdDriver>> open_netlink_driver(SystemRuntime& runtime) {
  auto driver = std::make_unique<NetlinkDriver>(runtime);
  RETURN_IF_ERROR(driver->subscribe_to_events());
  return driver;
}

}  // namespace tidemark::attach
