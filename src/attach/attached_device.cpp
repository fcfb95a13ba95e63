#include "attach/attached_device.h"

#include <sys/socket.h>

#include "attach/proxy.h"
#include "attach/sector_size.h"
#include "base/log.h"
#include "base/object_bytes.h"
#include "io/network/address.h"
#include "nbd/nbd_protocol.h"

namespace tidemark::attach {
namespace {

constexpr Duration kMinimumRetryDelay = 20ms;
constexpr Duration kMaximumRetryDelay = 500ms;
constexpr Duration kGreetingTimeout = 2s;
constexpr Duration kHandshakeTimeout = 15s;
constexpr Duration kSizePollInterval = 2s;
constexpr Duration kFlushTimeout = 60s;
constexpr Duration kForcedFlushTimeout = 10s;

Task<Status> connect_and_detach(SystemRuntime& runtime, std::string address, ExportRequest request) {
  CO_ASSIGN_OR_RETURN(const auto socket, co_await connect_to_server(runtime, address));
  CO_RETURN_IF_ERROR(co_await select_export(*socket, request));
  const nbd::Request disconnection{nbd::kRequestMagic, 0, nbd::kCommandDisconnect, 0, 0, 0};
  co_return co_await write_bytes(*socket, get_object_bytes(disconnection));
}

Task<> detach_from_export(SystemRuntime& runtime, std::string address, std::optional<ExportRequest> request) {
  while (request) {
    const Status status =
        co_await run_with_timeout(runtime, kHandshakeTimeout, connect_and_detach(runtime, address, *request));
    // A restore has removed the device from the splitter's clients.
    if (status || has_error_code(status, ErrorCode::kPermissionDenied)) co_return;
    co_await sleep_for(runtime, kMaximumRetryDelay);
  }
}

}  // namespace

AttachedDevice::AttachedDevice(SystemRuntime& runtime, NbdDriver& driver, TlsConnector& tls_connector, DeviceSpec spec,
                               std::optional<KernelDevice> adopted_device)
    : runtime_(runtime),
      driver_(driver),
      tls_connector_(tls_connector),
      spec_(std::move(spec)),
      device_(std::move(adopted_device)),
      attachment_id_(device_ ? device_->identity.attachment_id : runtime.generate_random() | 1),
      disconnection_time_(runtime.get_monotonic_time()) {
  tasks_.spawn(maintain_connection());
}

nlohmann::json AttachedDevice::describe_state() const {
  nlohmann::json description = {{"name", spec_.name}, {"export", spec_.export_name}, {"state", state_}};
  if (device_) description["device"] = device_->get_path();
  if (state_ == DeviceState::kConnected) description["server"] = server_address_;
  if (size_bytes_ != 0) description["size_bytes"] = size_bytes_;
  if (last_error_) description["reason"] = last_error_->message;
  return description;
}

void AttachedDevice::handle_failed_socket(uint32_t device_index) {
  // The event can arrive before the index of a new device does.
  if (device_ && device_->index != device_index) return;
  has_socket_failed_ = true;
  changed_.notify_all();
}

Task<Status> AttachedDevice::wait_until_connected(Duration timeout) {
  co_await wait_until(runtime_, changed_, timeout, [this] {
    return state_ != DeviceState::kConnecting || (last_error_ && !is_retryable(*last_error_));
  });
  if (state_ == DeviceState::kConnected) co_return Status();
  co_return std::unexpected(last_error_.value_or(Error{ErrorCode::kTimeout, "the NBD server has not answered"}));
}

Task<Status> AttachedDevice::remove_device(bool is_forced) {
  const Semaphore::Reservation lock = co_await driver_mutex_.acquire();
  std::optional<KernelDevice> device_in_use;
  if (const std::optional<KernelDevice> device = device_) {
    Status status = co_await flush_device(*device, is_forced ? kForcedFlushTimeout : kFlushTimeout);
    if (status) status = co_await driver_.remove_unused_device(*device);
    if (!is_forced) CO_RETURN_IF_ERROR(status);
    if (!status) device_in_use = device;
  }
  tasks_.cancel_all();
  socket_copy_.shut_down();
  state_ = DeviceState::kInvalidated;
  last_error_ = Error{ErrorCode::kNotFound, "the device was detached"};
  changed_.notify_all();
  if (device_in_use) co_return co_await driver_.disconnect_device(*device_in_use);
  co_return Status();
}

void AttachedDevice::mark_invalidated(std::string reason) {
  has_export_ended_ = true;
  set_state(DeviceState::kInvalidated, Error{ErrorCode::kFailedPrecondition, std::move(reason)});
}

Task<> AttachedDevice::report_removal(bool is_forced) const {
  std::optional<ExportRequest> request;
  if (!spec_.is_proxied && (device_ ? is_forced : probed_generation_.has_value())) {
    request = create_request();
    if (!device_) request->restore_generation = probed_generation_;
  }
  return detach_from_export(runtime_, spec_.addresses.front(), std::move(request));
}

ExportRequest AttachedDevice::create_request() const {
  // The monotonic clock ascends across restarts of this process, and a device does not outlive a boot.
  const auto sequence = static_cast<uint64_t>(runtime_.get_monotonic_time().time_since_epoch().count());
  ExportRequest request{.name = spec_.export_name, .attachment = {attachment_id_, sequence}};
  if (device_) request.restore_generation = device_->identity.restore_generation;
  return request;
}

Task<Status> AttachedDevice::flush_device(KernelDevice device, Duration timeout) {
  // A reconnection gets time to finish. After a longer outage, queued devices must not each wait that long.
  const Duration remaining_time = disconnection_time_ + kHandshakeTimeout - runtime_.get_monotonic_time();
  Status status = co_await wait_until_connected(std::clamp(remaining_time, kGreetingTimeout, timeout));
  if (status) status = co_await run_with_timeout(runtime_, timeout, driver_.flush_device(device));
  if (status) co_return status;
  // An export that has ended accepts no pending write, so there is nothing to flush.
  if (has_export_ended_) {
    co_await wait_until(runtime_, changed_, timeout, [this] { return state_ == DeviceState::kInvalidated; });
    co_return Status();
  }
  co_return make_error(ErrorCode::kUnavailable, "cannot flush device={} ({}); --force discards its pending writes",
                       device.get_path(), status.error().message);
}

Task<> AttachedDevice::maintain_connection() {
  Status status;
  while (status || !is_permanent(status.error())) {
    if (!status) {
      set_state(DeviceState::kConnecting, status.error());
      co_await sleep_for(runtime_, kMaximumRetryDelay);
    }
    if (Result<Connection> connection = co_await connect_to_export(); !connection) {
      status = std::unexpected(connection.error());
    } else if (spec_.is_proxied) {
      status = co_await serve_through_proxy(std::move(*connection));
    } else {
      status = co_await serve_directly(std::move(*connection));
    }
  }
  has_export_ended_ = true;
  socket_copy_.shut_down();
  if (device_) std::ignore = co_await driver_.disconnect_device(*device_);
  set_state(DeviceState::kInvalidated, status.error());
}

Task<Status> AttachedDevice::serve_directly(Connection connection) {
  socket_copy_.offer_socket(connection.socket);
  if (const Status status = co_await install_socket(std::move(connection.socket), connection.info); !status) {
    if (!device_) socket_copy_.shut_down();
    co_return status;
  }
  while (!co_await wait_until(runtime_, changed_, kSizePollInterval, [this] { return has_socket_failed_; })) {
    const Result<ExportInfo> info = co_await run_with_timeout(runtime_, kGreetingTimeout, query_export_info());
    if (info) co_await update_size(info->size_bytes);
    if (!info && is_permanent(info.error())) co_return std::unexpected(info.error());
  }
  co_return Status();
}

Task<Status> AttachedDevice::serve_through_proxy(Connection connection) {
  std::array<int, 2> descriptors{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, descriptors.data()) != 0)
    co_return make_error(ErrorCode::kUnavailable, "cannot create a socket pair: {}",
                         std::system_category().message(errno));
  auto client = std::make_unique<Socket>(runtime_.get_event_loop(), FileDescriptor(descriptors[0]), "kernel");
  CO_RETURN_IF_ERROR(co_await install_socket(FileDescriptor(descriptors[1]), connection.info));
  co_return co_await run_proxy(runtime_, std::move(client), std::move(connection.stream),
                               [this] { return reconnect_proxy(); });
}

Task<Result<std::unique_ptr<ByteStream>>> AttachedDevice::reconnect_proxy() {
  CO_ASSIGN_OR_RETURN(Connection connection, co_await connect_to_export());
  set_state(DeviceState::kConnected);
  co_return std::move(connection.stream);
}

Task<Result<AttachedDevice::Connection>> AttachedDevice::connect_to_export() {
  set_state(DeviceState::kConnecting, last_error_);
  for (Duration delay = kMinimumRetryDelay;; delay = std::min(2 * delay, kMaximumRetryDelay)) {
    if (attempt_count_ > 0) co_await sleep_for(runtime_, delay);
    server_address_ = spec_.addresses[attempt_count_++ % spec_.addresses.size()];
    // A new device opens the export twice, and without etcd an appliance delays each for seconds.
    const Duration timeout = device_ ? kHandshakeTimeout : 2 * kHandshakeTimeout;
    auto connection = co_await run_with_timeout(runtime_, timeout, open_connection(server_address_));
    if (connection || is_permanent(connection.error())) co_return connection;
    set_state(DeviceState::kConnecting, connection.error());
  }
}

Task<Result<AttachedDevice::Connection>> AttachedDevice::open_connection(std::string address) {
  CO_ASSIGN_OR_RETURN(auto socket,
                      co_await run_with_timeout(runtime_, kGreetingTimeout, connect_to_server(runtime_, address)));
  const ExportRequest request = create_request();
  Connection connection;
  if (!spec_.is_proxied) {
    CO_ASSIGN_OR_RETURN(connection.info, co_await select_export_generation(*socket, request));
    connection.socket = socket->release_descriptor();
    co_return connection;
  }
  if (is_local_address(address)) {
    connection.stream = std::move(socket);
  } else {
    CO_ASSIGN_OR_RETURN(connection.stream,
                        co_await tls_connector_.start_session(std::move(socket), address, spec_.tls));
  }
  CO_ASSIGN_OR_RETURN(connection.info, co_await select_export_generation(*connection.stream, request));
  co_return connection;
}

// A new device has no cache, so it presents the current generation. The splitter would otherwise take this process for
// the client of an earlier device.
Task<Result<ExportInfo>> AttachedDevice::select_export_generation(ByteStream& stream, ExportRequest request) {
  if (request.restore_generation) co_return co_await select_export(stream, request);
  CO_ASSIGN_OR_RETURN(const ExportInfo current,
                      co_await run_with_timeout(runtime_, kHandshakeTimeout, query_export(stream, request)));
  request.restore_generation = probed_generation_ = current.restore_generation;
  CO_ASSIGN_OR_RETURN(ExportInfo info, co_await select_export(stream, request));
  // This also waits until the export answers reads. udev creates no links if its own take longer than 3 minutes.
  CO_ASSIGN_OR_RETURN(const std::optional<uint32_t> gpt_sector_bytes, co_await read_gpt_sector_size(stream));
  info.sector_bytes = gpt_sector_bytes.value_or(spec_.is_proxied ? spec_.sector_bytes : info.sector_bytes);
  co_return info;
}

Task<Result<ExportInfo>> AttachedDevice::query_export_info() {
  CO_ASSIGN_OR_RETURN(const auto socket, co_await connect_to_server(runtime_, server_address_));
  ExportRequest request{.name = spec_.export_name};
  if (device_) request.restore_generation = device_->identity.restore_generation;
  co_return co_await query_export(*socket, request);
}

Task<Status> AttachedDevice::install_socket(FileDescriptor socket, ExportInfo info) {
  has_socket_failed_ = false;
  if (device_) {
    CO_RETURN_IF_ERROR(co_await driver_.replace_failed_socket(*device_, std::move(socket)));
    // A resize needs the pending requests to complete, so it must follow the socket.
    co_await update_size(info.size_bytes);
  } else {
    const Semaphore::Reservation lock = co_await driver_mutex_.acquire();
    CO_ASSIGN_OR_RETURN(device_, co_await driver_.create_device(
                                     {spec_.name, attachment_id_, info.restore_generation, spec_.is_test_image},
                                     std::move(socket), info));
    size_bytes_ = info.size_bytes;
  }
  set_state(DeviceState::kConnected);
  co_return Status();
}

Task<> AttachedDevice::update_size(uint64_t size_bytes) {
  if (device_ && size_bytes > size_bytes_ && co_await driver_.resize_device(*device_, size_bytes))
    size_bytes_ = size_bytes;
}

// A splitter's volume can return, but a closed image or a finished failover cannot.
bool AttachedDevice::is_permanent(const Error& error) const {
  return device_ && (error.code == ErrorCode::kPermissionDenied || error.code == ErrorCode::kStaleEpoch ||
                     (error.code == ErrorCode::kNotFound && spec_.is_proxied));
}

void AttachedDevice::set_state(DeviceState state, std::optional<Error> error) {
  const bool is_changed = state != state_ || error.value_or(Error()).code != last_error_.value_or(Error()).code;
  if (state_ == DeviceState::kConnected) disconnection_time_ = runtime_.get_monotonic_time();
  state_ = state;
  last_error_ = std::move(error);
  changed_.notify_all();
  if (!is_changed) return;
  spdlog::log(last_error_ ? spdlog::level::warn : spdlog::level::info, "device_{} name={} server={:?} error={:?}",
              nlohmann::json(state_).get<std::string>(), spec_.name, server_address_,
              last_error_.value_or(Error()).message);
}

}  // namespace tidemark::attach
