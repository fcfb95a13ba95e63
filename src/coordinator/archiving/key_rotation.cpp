#include "coordinator/archiving/key_rotation.h"

#include "archive/archive_pool.h"
#include "archive/key_store.h"
#include "control/archive_state.pb.h"
#include "control/pairing/paired_request.h"
#include "io/network/cluster_version.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kKeyCallTimeout = 10s;
// An earlier release ignores the request that makes a distributed key the key of new archives.
constexpr uint16_t kKeyActivationClusterVersion = 5;

pb::AddArchiveKey make_key_request(const archive::Key& key, bool is_imported) {
  pb::AddArchiveKey request;
  request.set_is_imported(is_imported);
  request.set_key(archive::format_key(key));
  return request;
}

// Calls one at a time, because the appliances on one machine may share a key file. Returns the first failure.
template <typename Request>
Task<Status> call_every_appliance(ApplianceContext& appliance, Request request) {
  // An empty etcd lists no appliance, so a rotation would switch to a key that no key file has.
  if (appliance.mirror.get_key_revision(kAppliancePrefix + appliance.config.name) == 0)
    co_return make_error(ErrorCode::kUnavailable, "appliance={} is not registered in etcd", appliance.config.name);
  Status status;
  for (const pb::ApplianceRecord& record : appliance.membership.list_appliances()) {
    const auto reply =
        co_await appliance.router.get_any_route(Site::kRecovery, record.name()).call(request, kKeyCallTimeout);
    if (!reply && status)
      status = make_error(reply.error().code, "appliance={}: {}", record.name(), reply.error().message);
  }
  co_return status;
}

template <typename Request>
Task<Status> call_other_direction(ApplianceContext& appliance, Request request) {
  if (appliance.config.paired_appliances.empty()) co_return Status();
  request.set_is_for_site(true);
  const auto reply = co_await appliance.paired.call(request, kPairCommandTimeout);
  if (reply) co_return Status();
  co_return make_error(reply.error().code, "the other direction: {}", reply.error().message);
}

// Calls the other direction even if this one fails.
template <typename Request>
Task<Status> call_both_directions(ApplianceContext& appliance, Request request) {
  const Status own_status = co_await call_every_appliance(appliance, request);
  const Status other_status = co_await call_other_direction(appliance, std::move(request));
  co_return own_status ? other_status : own_status;
}

Task<Status> check_appliances_are_running(ApplianceContext& appliance) {
  CO_RETURN_IF_ERROR(co_await appliance.mirror.synchronize());
  co_return co_await call_every_appliance(appliance, pb::Ping());
}

Task<ReplyResult<pb::AddArchiveKey>> add_key(ApplianceContext& appliance, pb::AddArchiveKey request,
                                             CallContext& call) {
  // With one direction, the source site has no key, and must not choose one.
  if (appliance.config.paired_appliances.empty() &&
      appliance.mirror.get_key_revision(kAppliancePrefix + call.peer.name) == 0)
    co_return make_error(ErrorCode::kPermissionDenied, "appliance={} is not in this site", call.peer.name);
  CO_ASSIGN_OR_RETURN(const archive::Key key, archive::parse_key(request.key()));
  if (request.is_for_site()) {
    request.clear_is_for_site();
    CO_RETURN_IF_ERROR(co_await call_every_appliance(appliance, std::move(request)));
  } else {
    CO_RETURN_IF_ERROR(co_await appliance.archives->add_key(key, request.is_imported()));
  }
  co_return pb::AddArchiveKey::Reply();
}

Task<ReplyResult<pb::ReloadArchiveKeys>> reload_keys(ApplianceContext& appliance, pb::ReloadArchiveKeys request,
                                                     CallContext& /*call*/) {
  if (request.is_for_site()) {
    request.clear_is_for_site();
    CO_RETURN_IF_ERROR(co_await call_every_appliance(appliance, std::move(request)));
  } else {
    appliance.archives->announce_rotation(request.url());
  }
  co_return pb::ReloadArchiveKeys::Reply();
}

Task<Result<archive::Archive>> distribute_key(ApplianceContext& appliance, std::string url, archive::Key key) {
  if (appliance.runtime.get_cluster_version().get_message_version() < kKeyActivationClusterVersion) {
    co_return make_error(ErrorCode::kFailedPrecondition, "that needs cluster_version={}; run `upgrade finalize` first",
                         kKeyActivationClusterVersion);
  }
  CO_ASSIGN_OR_RETURN(const archive::Archive located, co_await appliance.archives->locate_archive(std::move(url)));
  CO_ASSIGN_OR_RETURN(archive::Archive opened, co_await load_keys(located, archive::Access::kWrite));
  CO_RETURN_IF_ERROR(co_await check_appliances_are_running(appliance));
  CO_RETURN_IF_ERROR(co_await call_both_directions(appliance, make_key_request(key, /*is_imported=*/true)));
  co_return opened;
}

Task<Status> activate_key(ApplianceContext& appliance, std::string url, archive::Archive opened, archive::Key key) {
  const Result<archive::Archive> rotated = co_await rotate_key(opened, key);
  // A failed request may have stored the key too.
  pb::ReloadArchiveKeys reload;
  reload.set_url(url);
  const Status reloaded = co_await call_both_directions(appliance, reload);
  CO_RETURN_IF_ERROR(rotated);
  CO_RETURN_IF_ERROR(co_await call_both_directions(appliance, make_key_request(key, /*is_imported=*/false)));
  co_return reloaded;
}

Task<Result<Json>> rotate_archive_key(ApplianceContext& appliance, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const StoreUrl store_url, parse_store_url(request.get_argument("url")));
  const std::string url = format_store_url(store_url);
  const archive::Key key = archive::generate_key();
  const Result<archive::Archive> opened = co_await distribute_key(appliance, url, key);
  if (!opened) {
    co_return make_error(ErrorCode::kFailedPrecondition, "the key of archive={} was not rotated: {}", url,
                         opened.error().message);
  }
  if (const Status activated = co_await activate_key(appliance, url, *opened, key); !activated) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "new objects of archive={} may use the old key or the new one; copy {} from appliance={} to "
                         "a place outside both sites now, and repeat the command: {}",
                         url, appliance.config.archive_key_path, appliance.config.name, activated.error().message);
  }
  TIDEMARK_PROBE("archive_key_rotated");
  Json result{{"url", url},
              {"key_id", format_id(archive::compute_key_id(key))},
              {"key_file", appliance.config.archive_key_path}};
  result["warnings"].push_back(
      fmt::format("Copy {} from appliance {} to a place outside both sites now. Earlier copies open only what the "
                  "archive held before the rotation.",
                  appliance.config.archive_key_path, appliance.config.name));
  co_return result;
}

}  // namespace

Task<Status> share_imported_keys(ApplianceContext& appliance, std::string url, archive::Archive opened) {
  CO_RETURN_IF_ERROR(co_await check_appliances_are_running(appliance));
  for (const archive::Key& key : opened.keyring->get_keys())
    CO_RETURN_IF_ERROR(co_await call_every_appliance(appliance, make_key_request(key, /*is_imported=*/true)));
  // A site that is installed again has the key from before the archive's rotations, which may have leaked.
  CO_ASSIGN_OR_RETURN(const archive::Archive located, co_await appliance.archives->locate_archive(std::move(url)));
  opened.as_of_time = WallTime::max();
  const Result<archive::Archive> current = co_await load_keys(opened, archive::Access::kWrite);
  if (!current) co_return is_retryable(current.error()) ? std::unexpected(current.error()) : Status();
  if (current->keyring->find_key(located.keyring->get_newest_key_id()) == nullptr ||
      opened.keyring->find_key(current->keyring->get_newest_key_id()) == nullptr)
    co_return Status();
  co_return co_await call_every_appliance(appliance,
                                          make_key_request(current->keyring->get_newest_key(), /*is_imported=*/false));
}

Task<Status> share_keys_with_other_direction(ApplianceContext& appliance, std::string url) {
  CO_ASSIGN_OR_RETURN(const archive::Archive located, co_await appliance.archives->locate_archive(std::move(url)));
  CO_ASSIGN_OR_RETURN(const archive::Archive opened, co_await load_keys(located, archive::Access::kWrite));
  for (const archive::Key& key : opened.keyring->get_keys()) {
    const bool is_imported = key != located.keyring->get_newest_key();
    CO_RETURN_IF_ERROR(co_await call_other_direction(appliance, make_key_request(key, is_imported)));
  }
  co_return Status();
}

void add_key_rotation_handlers(ApplianceContext& appliance) {
  appliance.admin.add_handler("archive.rotate_key", std::bind_front(rotate_archive_key, std::ref(appliance)));
  appliance.dispatcher.add_handler<pb::AddArchiveKey>(Access::kAppliances,
                                                      std::bind_front(add_key, std::ref(appliance)));
  appliance.dispatcher.add_handler<pb::ReloadArchiveKeys>(Access::kAppliances,
                                                          std::bind_front(reload_keys, std::ref(appliance)));
}

}  // namespace tidemark::coordinator
