// Keeps one kernel device connected to its export.
#pragma once

#include "attach/device_spec.h"
#include "attach/nbd_driver.h"
#include "attach/socket_copy.h"
#include "attach/tls_connector.h"

namespace tidemark::attach {

enum class DeviceState : uint8_t {
  kConnecting,  // I/O waits. Before the first connection there is no kernel device.
  kConnected,
  kInvalidated,  // Final: the export was restored or has ended, and I/O fails.
};

NLOHMANN_JSON_SERIALIZE_ENUM(DeviceState, {{DeviceState::kConnecting, "connecting"},
                                           {DeviceState::kConnected, "connected"},
                                           {DeviceState::kInvalidated, "invalidated"}})

// Runtime thread only. Destruction leaves the kernel device for a later instance to adopt.
class AttachedDevice {
 public:
  AttachedDevice(SystemRuntime& runtime, NbdDriver& driver, TlsConnector& tls_connector, DeviceSpec spec,
                 std::optional<KernelDevice> adopted_device);

  const DeviceSpec& get_spec() const { return spec_; }
  DeviceState get_state() const { return state_; }
  // The addresses and TLS files of `spec` apply from the next connection on.
  void update_spec(DeviceSpec spec) { spec_ = std::move(spec); }
  nlohmann::json describe_state() const;
  void handle_failed_socket(uint32_t device_index);

  // Fails at the first refusal that is not retryable.
  Task<Status> wait_until_connected(Duration timeout);
  // Flushes and removes the kernel device. After a failure it stays attached. With `is_forced`, a device that is in use
  // or cannot be flushed is disconnected.
  Task<Status> remove_device(bool is_forced);
  // Unless the kernel has done so, tells the splitter that the device will not reconnect, as soon as it answers. The
  // task does not refer to this object.
  Task<> report_removal(bool is_forced) const;
  // After remove_device, for a device that stays listed. The next remove_device needs no flush.
  void mark_invalidated(std::string reason);

 private:
  struct Connection {
    std::unique_ptr<ByteStream> stream;  // For the proxy.
    FileDescriptor socket;               // For the kernel.
    ExportInfo info;
  };

  Task<> maintain_connection();
  // These succeed when the kernel needs another socket.
  Task<Status> serve_directly(Connection connection);
  Task<Status> serve_through_proxy(Connection connection);
  Task<Result<std::unique_ptr<ByteStream>>> reconnect_proxy();
  // Tries the addresses in turn, until one accepts or the error is permanent.
  Task<Result<Connection>> connect_to_export();
  Task<Result<Connection>> open_connection(std::string address);
  ExportRequest create_request() const;
  Task<Result<ExportInfo>> select_export_generation(ByteStream& stream, ExportRequest request);
  Task<Result<ExportInfo>> query_export_info();
  Task<Status> install_socket(FileDescriptor socket, ExportInfo info);
  Task<> update_size(uint64_t size_bytes);
  Task<Status> flush_device(KernelDevice device, Duration timeout);
  bool is_permanent(const Error& error) const;
  void set_state(DeviceState state, std::optional<Error> error = std::nullopt);

  SystemRuntime& runtime_;
  NbdDriver& driver_;
  TlsConnector& tls_connector_;
  DeviceSpec spec_;
  std::optional<KernelDevice> device_;
  const uint64_t attachment_id_;
  SocketCopy socket_copy_{attachment_id_};  // Only without the proxy, which has the other end.
  DeviceState state_ = DeviceState::kConnecting;
  MonotonicTime disconnection_time_;  // When `state_` was last kConnected, or of the construction.
  std::optional<Error> last_error_;
  std::optional<uint64_t> probed_generation_;  // Of the latest connection before the kernel device existed.
  size_t attempt_count_ = 0;
  std::string server_address_;  // Of the latest attempt.
  uint64_t size_bytes_ = 0;     // As last given to the kernel.
  bool has_socket_failed_ = false;
  bool has_export_ended_ = false;  // Set before the kernel device is disconnected, and so before kInvalidated.
  Signal changed_;
  Semaphore driver_mutex_;  // Orders the creation and the removal of the kernel device.
  TaskScope tasks_;
};

}  // namespace tidemark::attach
