#include "source/sequencer_transfers.h"

#include "base/log.h"
#include "control/peers/router.h"
#include "source/source.pb.h"
#include "source/source_keys.h"

namespace tidemark {
namespace {

// Delays the new term if the previous coordinator has stalled.
constexpr Duration kSequencerReleaseTimeout = 300ms;
// A successor of version 0.6.0 never asks for the sequencer.
constexpr Duration kSequencerOfferLifetime = 2s;
// Exceeds the time in which the hosts' directories name the successor.
constexpr Duration kGrantForwardingLifetime = 5s;
constexpr Duration kForwardedGrantTimeout = 1s;

}  // namespace

void SequencerTransfers::set_expiry(const std::string& group, Duration lifetime) {
  transfers_.at(group).expiry_timer =
      context_.runtime.start_timer(lifetime, [this, group] { transfers_.erase(std::string(group)); });
}

void SequencerTransfers::offer_sequencer(const std::string& group, std::unique_ptr<Sequencer> sequencer) {
  if (sequencer == nullptr) return;
  transfers_[group].sequencer = std::move(sequencer);
  set_expiry(group, kSequencerOfferLifetime);
}

ReplyResult<pb::ReleaseSequencer> SequencerTransfers::release_sequencer(const std::string& group,
                                                                        const std::string& successor) {
  const auto transfer = transfers_.find(group);
  if (transfer == transfers_.end() || transfer->second.sequencer == nullptr)
    return make_error(ErrorCode::kNotFound, "appliance={} has no sequencer of group={}", context_.config.name, group);
  const std::unique_ptr<Sequencer> sequencer = std::move(transfer->second.sequencer);
  transfer->second.successor = successor;
  set_expiry(group, kGrantForwardingLifetime);
  pb::ReleaseSequencer::Reply reply;
  reply.set_term(sequencer->get_term());
  reply.set_term_id(sequencer->get_term_id());
  reply.set_last_index(sequencer->get_last_index());
  return reply;
}

Task<std::unique_ptr<Sequencer>> SequencerTransfers::acquire_sequencer(Leadership leadership) {
  const std::string& predecessor = leadership.previous_appliance;
  if (predecessor == context_.config.name || !context_.membership.is_alive(predecessor)) co_return nullptr;
  pb::ReleaseSequencer request;
  request.set_group(leadership.group);
  request.set_leader_revision(leadership.guard.revision);
  // An expiry of the call's own timeout would close the connection, which the pings and other groups share.
  const auto reply = co_await run_with_timeout(
      context_.runtime, kSequencerReleaseTimeout,
      context_.router.get_appliance_route(Site::kSource, predecessor).call(request, kGrantForwardingLifetime));
  if (!reply) {
    spdlog::info("sequencer_not_transferred group={} error={:?}", leadership.group, reply.error().message);
    co_return nullptr;
  }
  co_return std::make_unique<Sequencer>(context_.runtime, reply->term(), reply->term_id(), reply->last_index());
}

Task<ReplyResult<pb::RequestGrant>> SequencerTransfers::serve_grant(pb::RequestGrant request, std::string host) {
  if (!context_.mirror.get_value<pb::AttachmentRecord>(get_attachment_prefix(request.group()) + host).exists())
    co_return make_error(ErrorCode::kPermissionDenied, "host={} is not attached to group={}", host, request.group());
  const Transfer& transfer = transfers_.at(request.group());
  if (transfer.sequencer != nullptr) co_return transfer.sequencer->grant(request.count(), request.is_activity());
  TIDEMARK_PROBE("source_grant_forwarded");
  co_return co_await context_.router.get_appliance_route(Site::kSource, transfer.successor)
      .call(request, kForwardedGrantTimeout);
}

}  // namespace tidemark
