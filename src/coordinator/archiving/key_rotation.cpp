#include "coordinator/archiving/key_rotation.h"

#include "archive/archive_pool.h"
#include "archive/key_store.h"
#include "control/archive_state.pb.h"
#include "control/pairing/paired_request.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kKeyCallTimeout = 10s;

pb::AddArchiveKey make_key_request(const archive::Key& key) {
  pb::AddArchiveKey request;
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
  CO_ASSIGN_OR_RETURN(const archive::Archive located, co_await appliance.archives->locate_archive(std::move(url)));
  CO_ASSIGN_OR_RETURN(archive::Archive opened, co_await load_keys(located, archive::Access::kWrite));
  CO_RETURN_IF_ERROR(co_await share_archive_key(appliance, key));
  CO_RETURN_IF_ERROR(co_await call_other_direction(appliance, make_key_request(key)));
  co_return opened;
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
  const Result<archive::Archive> rotated = co_await rotate_key(*opened, key);
  // A failed request may have stored the key too.
  pb::ReloadArchiveKeys reload;
  reload.set_url(url);
  Status reloaded = co_await call_every_appliance(appliance, reload);
  if (const Status status = co_await call_other_direction(appliance, reload); !status) reloaded = status;
  if (!rotated || !reloaded) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "new objects of archive={} may still use the old key; repeat the command: {}", url,
                         (rotated ? reloaded.error() : rotated.error()).message);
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

Task<Status> share_archive_key(ApplianceContext& appliance, archive::Key key, bool is_imported) {
  CO_RETURN_IF_ERROR(co_await appliance.mirror.synchronize());
  CO_RETURN_IF_ERROR(co_await call_every_appliance(appliance, pb::Ping()));
  pb::AddArchiveKey request = make_key_request(key);
  request.set_is_imported(is_imported);
  co_return co_await call_every_appliance(appliance, std::move(request));
}

void add_key_rotation_handlers(ApplianceContext& appliance) {
  appliance.admin.add_handler("archive.rotate_key", std::bind_front(rotate_archive_key, std::ref(appliance)));
  appliance.dispatcher.add_handler<pb::AddArchiveKey>(Access::kAppliances,
                                                      std::bind_front(add_key, std::ref(appliance)));
  appliance.dispatcher.add_handler<pb::ReloadArchiveKeys>(Access::kAppliances,
                                                          std::bind_front(reload_keys, std::ref(appliance)));
}

}  // namespace tidemark::coordinator
