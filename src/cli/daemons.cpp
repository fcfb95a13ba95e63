#include "cli/daemons.h"

#include <unistd.h>

#include <csignal>
#include <thread>

#include "api/api_server.h"
#include "appliance/appliance.h"
#include "base/log.h"
#include "base/release.h"
#include "cli/system_service.h"
#include "config/config_file.h"
#include "config/s3_settings_file.h"
#include "control/pairing/paired_operations.h"
#include "control/peers/role_handover.h"
#include "control/store/etcd_store.h"
#include "io/execution/worker_pool.h"
#include "io/http/http_server.h"
#include "io/system/machine_id.h"
#include "io/tls/certificate_trust.h"
#include "nbd/nbd_server.h"
#include "recovery/storage/directory_owner.h"
#include "splitter/splitter.h"

namespace tidemark::cli {
namespace {

constexpr Duration kDrainTimeout = 2s;
constexpr Duration kExitTimeout = 10s;

// A synchronous write waits without limit while the recovery site is unreachable, so draining must be bounded.
Task<> drain_nbd_server(Runtime& runtime, NbdServer& server) {
  const auto drain = [](NbdServer& drained_server) -> Task<Status> {
    co_await drained_server.drain();
    co_return Status();
  };
  if (!co_await run_with_timeout(runtime, kDrainTimeout, drain(server))) spdlog::warn("nbd_drain_timed_out");
  server.close_connections();
}

// A thread that waits for hung storage cannot be joined. The timer can outlive spdlog's registry.
void start_exit_timer() {
  std::thread([logger = spdlog::default_logger()] {
    std::this_thread::sleep_for(kExitTimeout);
    logger->error("splitter_exit_timed_out timeout={}: a volume's storage hangs", format_duration(kExitTimeout));
    _exit(EXIT_FAILURE);
  }).detach();
}

Task<Status> add_configured_volumes(Runtime& runtime, Splitter& splitter, std::string config_path) {
  CO_ASSIGN_OR_RETURN(SplitterConfig config, co_await run_job(runtime, [config_path] {
                        const WorkerPool::BlockingRegion region;
                        return load_splitter_daemon_config(config_path);
                      }));
  co_return co_await splitter.add_volumes(std::move(config.volumes));
}

Task<> reload_volumes(Runtime& runtime, Splitter& splitter, std::string config_path, std::shared_ptr<Semaphore> mutex) {
  const Semaphore::Reservation reservation = co_await mutex->acquire();
  if (const Status status = co_await add_configured_volumes(runtime, splitter, config_path); status) {
    spdlog::info("configuration_reloaded path={:?}", config_path);
  } else {
    spdlog::error("configuration_reload_failed error={:?}", status.error().message);
  }
}

// The kernel wakes one thread for a signal, and may choose one that hung storage blocks. So the calling thread and
// those that it starts later leave these signals to an idle one.
void start_signal_thread() {
  std::thread([] {
    while (true) pause();
  }).detach();
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

ApiBackend create_api_backend(ApplianceContext& context, const TlsCredentials& credentials) {
  ApiBackend backend{
      .execute_operation = [&context](AdminRequest request) { return context.admin.execute(std::move(request)); },
      .check_readiness = [&context] { return context.mirror.synchronize(); },
      .list_appliance_expiry_times = [&context] { return context.membership.list_certificate_expiry_times(); },
      .is_certificate_trusted = std::bind_front(is_encoded_certificate_trusted, std::cref(credentials)),
      .direction = context.config.direction};
  if (!context.config.paired_appliances.empty())
    backend.execute_paired_operation = std::bind_front(execute_in_paired_direction, std::ref(context));
  return backend;
}

Task<Status> wait_for_termination(SystemRuntime& runtime) {
  co_await runtime.wait_for_termination_signal();
  co_return Status();
}

// A second process must fail before it registers in etcd, where it would displace the first one. A directory that is
// unusable for another reason is not fatal: the appliance reports it, retries, and serves its other roles meanwhile.
Result<std::shared_ptr<File>> lock_data_directory(FileSystem& file_system, const std::string& directory,
                                                  std::string_view file_name = "appliance.lock") {
  if (!file_system.create_directories(directory)) return nullptr;
  const auto file = file_system.open_file(fmt::format("{}/{}", directory, file_name), OpenMode::kCreateIfMissing);
  if (!file) return nullptr;
  RETURN_IF_ERROR((*file)->lock_exclusively());
  return *file;
}

}  // namespace

Result<std::unique_ptr<SystemRuntime>> create_daemon_runtime(const TlsFiles& tls, Role role, const std::string& name,
                                                             Direction direction) {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);  // A daemon outlives the reader of its log.
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);  // Exceeding RLIMIT_FSIZE fails with EFBIG instead.
  ASSIGN_OR_RETURN(auto runtime, SystemRuntime::create(tls));
  ASSIGN_OR_RETURN(const PeerIdentity identity, runtime->get_credentials().get_identity());
  if (identity.role != role || identity.name != name) {
    return make_error(
        ErrorCode::kPermissionDenied,
        "{0} is the certificate of {1} {2:?}, but this is {3} {4:?}; run `tidemark certificate issue {3} {4}`",
        tls.certificate_path, get_role_name(identity.role), identity.name, get_role_name(role), name);
  }
  RETURN_IF_ERROR(runtime->get_credentials().check_direction(direction));
  return runtime;
}

Task<Status> serve_splitter(SystemRuntime& runtime, SplitterConfig config, std::string config_path) {
  std::function<void()> on_reload = [] {};
  runtime.handle_signals([&on_reload] { on_reload(); });
  start_signal_thread();
  CO_ASSIGN_OR_RETURN(
      const auto lock,
      lock_data_directory(runtime.get_file_system(), config.runtime_directory + "/" + config.name, "splitter.lock"));
  if (config.machine_id.empty()) config.machine_id = read_machine_id(config.runtime_directory);
  CO_ASSIGN_OR_RETURN(const auto splitter, co_await Splitter::start(runtime, config));
  const auto nbd_server = NbdServer::start(runtime, config.nbd_address, *splitter);
  if (nbd_server) {
    TaskScope reloads;
    on_reload = [&, mutex = std::make_shared<Semaphore>()] {
      reloads.spawn(reload_volumes(runtime, *splitter, config_path, mutex));
    };
    notify_readiness();
    spdlog::info("splitter_started name={} nbd_address={:?} version={}", config.name, config.nbd_address,
                 get_release().name);
    co_await runtime.wait_for_termination_signal();
    on_reload = [] {};
    reloads.cancel_all();
    co_await drain_nbd_server(runtime, **nbd_server);
  }
  const Status stopped = co_await splitter->stop();
  start_exit_timer();
  // The exit may never print it.
  if (has_error_code(stopped, ErrorCode::kTimeout)) spdlog::error("splitter_stop_failed {}", stopped.error().message);
  CO_RETURN_IF_ERROR(stopped);
  if (!nbd_server) co_return std::unexpected(nbd_server.error());
  // Lets the writes that stopping has failed finish. Their clients get no reply, and resend them after reconnecting.
  co_await drain_nbd_server(runtime, **nbd_server);
  co_return Status();
}

Task<Status> serve_appliance(SystemRuntime& runtime, ApplianceConfig config) {
  runtime.handle_signals();
  std::shared_ptr<File> lock;
  if (config.site == Site::kRecovery) {
    CO_ASSIGN_OR_RETURN(lock, lock_data_directory(runtime.get_file_system(), config.data_directory));
    // After an I/O error, the copies repeat the check before they open the directory.
    const Status owned = check_directory_owner(runtime.get_file_system(), config);
    if (has_error_code(owned, ErrorCode::kInvalidArgument)) co_return owned;
    config.data_directory_id = read_directory_id(config.data_directory);
  }
  config.machine_id = read_machine_id(config.runtime_directory);
  const std::unique_ptr<ControlStore> store = create_etcd_store(runtime, config.etcd_endpoints);
  auto open_object_store =
      archive::make_store_factory(runtime, std::bind_front(load_s3_settings, config.s3_settings_path));
  CO_ASSIGN_OR_RETURN(const auto appliance, Appliance::start(runtime, config, *store, std::move(open_object_store)));
  std::unique_ptr<NbdServer> nbd_server;
  if (ExportCatalog* catalog = appliance->get_export_catalog()) {
    CO_ASSIGN_OR_RETURN(nbd_server, NbdServer::start(runtime, config.nbd_address, *catalog));
  }
  ApiServer api(runtime, config.name, config.site,
                create_api_backend(appliance->get_context(), runtime.get_credentials()));
  CO_ASSIGN_OR_RETURN(const auto http_server, start_http_server(runtime, config.api_address,
                                                                std::bind_front(&ApiServer::handle_request, &api)));
  notify_readiness();
  spdlog::info("appliance_started name={} site={} api_address={} version={}", config.name, get_site_name(config.site),
               config.api_address, get_release().name);
  CO_RETURN_IF_ERROR(co_await wait_for_first(wait_for_termination(runtime), appliance->wait_for_fatal_error()));
  co_await hand_over_roles(appliance->get_context());
  if (nbd_server) co_await drain_nbd_server(runtime, *nbd_server);
  co_return Status();
}

}  // namespace tidemark::cli
