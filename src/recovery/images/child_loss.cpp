#include "recovery/images/child_loss.h"

#include "control/image_record.h"

namespace tidemark {
namespace {

constexpr Duration kChildLossPollTimeout = 1s;

Task<Status> commit_revocation(ApplianceContext& appliance, Transaction transaction,
                               std::vector<pb::ImageRecord> images) {
  CO_RETURN_IF_ERROR(co_await appliance.mirror.commit(std::move(transaction)));
  for (const pb::ImageRecord& image : images) {
    const auto [kind, message] = describe_image_loss(image, "no copy has its writes");
    appliance.events.record_event(image.group(), kind, message);
  }
  co_return Status();
}

}  // namespace

bool is_child_irreplaceable(const RecordedStream& stream) {
  const std::optional<ChildStream>& child = stream.identity.child;
  return child &&
         stream.appliance.mirror.get_value<pb::ImageRecord>(kImagePrefix + child->image_id)->salvage().is_complete();
}

Task<bool> is_parent_served(const RecordedStream& stream) {
  pb::GetCopyProgress request;
  request.set_stream_id(stream.get_specified_stream_id());
  const auto answer =
      co_await stream.appliance.router.get_primary_route(request.stream_id()).call(request, kChildLossPollTimeout);
  co_return answer && answer->is_reconciled();
}

Task<bool> may_give_up_child(const RecordedStream& stream) {
  if (!stream.is_child() || is_child_irreplaceable(stream)) co_return false;
  co_return co_await is_parent_served(stream) && !is_child_irreplaceable(stream);
}

Task<Status> revoke_images_of_child(const HostedCopy& copy, ChildStream child,
                                    std::vector<Transaction::Condition> conditions) {
  ControlMirror& mirror = copy.appliance.mirror;
  Transaction transaction{std::move(conditions)};
  std::vector<pb::ImageRecord> records;
  for (const auto& image : mirror.list_values<pb::ImageRecord>(kImagePrefix + child.image_id)) {
    const bool reads_child = image->id() == child.image_id || get_underlying_salvage_id(image->id()) == child.image_id;
    if (!reads_child || !is_child_needed(mirror, {child.parent_id, image->id()})) continue;
    pb::ImageRecord& record = records.emplace_back(*image);
    record.set_is_revoked(
        !try_remove_lost_streams(record, [&](StreamId stream_id) { return stream_id == child.parent_id; }));
    transaction.conditions.push_back(image.get_condition());
    transaction.writes.push_back(make_put(image.key, record));
  }
  if (records.empty()) co_return Status();
  co_return co_await run_in_scope(copy.resources.revocations,
                                  commit_revocation(copy.appliance, std::move(transaction), std::move(records)));
}

}  // namespace tidemark
