#include "source/stream_admission.h"

#include "io/network/cluster_version.h"
#include "protocol/joining_hosts.h"

namespace tidemark {
namespace {

// A coordinator of an earlier version forwards reports without consent.
constexpr uint16_t kAdmissionConsentClusterVersion = 5;
// Well below the time after which a host counts as silent.
constexpr Duration kAdmissionConsentTimeout = 200ms;

// A restored etcd may have lost a consent; see revoke_detachments.
bool has_complete_consent(const pb::AttachmentRecord& attachment, const pb::OrderingRecord& ordering) {
  return attachment.has_admission_consent() &&
         attachment.admission_consent().detachment_generation() == ordering.detachment_generation();
}

bool has_consent(const pb::AttachmentRecord& attachment, StreamId stream_id) {
  return std::ranges::count(attachment.admission_consent().stream_ids(), stream_id) != 0;
}

std::vector<pb::HostReport::Stream*> list_streams_without_consent(const SourceGroupState& state,
                                                                  const std::string& host, pb::HostReport& report) {
  std::vector<pb::HostReport::Stream*> streams;
  const auto attachment = state.get_attachment(host);
  if (!attachment->has_admission_consent()) return streams;
  for (const StreamId stream_id : state.get_host_streams().list_joining_stream_ids(host)) {
    const auto stream = std::ranges::find(*report.mutable_streams(), stream_id, &pb::HostReport::Stream::id);
    if (stream != report.mutable_streams()->end() && stream->state() == pb::STREAM_STATE_REPLICATING &&
        !has_consent(*attachment, stream_id)) {
      streams.push_back(&*stream);
    }
  }
  return streams;
}

}  // namespace

void transfer_admission_consent(const SourceGroupState& state, const std::string& host,
                                const pb::OrderingRecord& ordering, pb::AttachmentRecord& attachment) {
  if (state.context.runtime.get_cluster_version().get_storage_version() < kAdmissionConsentClusterVersion) return;
  const auto previous = state.get_attachment(host);
  const bool may_lack_consent = previous.exists() && !has_complete_consent(*previous, ordering);
  pb::AttachmentRecord::AdmissionConsent& consent = *attachment.mutable_admission_consent();
  consent.set_detachment_generation(ordering.detachment_generation());
  for (const StreamId stream_id : state.get_host_streams().list_joining_stream_ids(host)) {
    if (may_lack_consent || has_consent(*previous, stream_id)) consent.add_stream_ids(stream_id);
  }
}

Task<> consent_to_admissions(SourceGroupState& state, std::string host, pb::HostReport& report) {
  const std::vector<pb::HostReport::Stream*> streams = list_streams_without_consent(state, host, report);
  if (streams.empty()) co_return;
  // The change to asynchronous mode may have left the host out already.
  if (const auto ordering = state.get_ordering(); ordering->mode() != pb::MODE_LEAVING_SYNC) {
    const auto stored = state.get_attachment(host);
    pb::AttachmentRecord attachment = *stored;
    for (const pb::HostReport::Stream* stream : streams)
      attachment.mutable_admission_consent()->add_stream_ids(stream->id());
    std::ignore = co_await run_with_timeout(
        state.context.runtime, kAdmissionConsentTimeout,
        state.commit({{stored.get_condition(), ordering.get_condition()}, {make_put(stored.key, attachment)}}));
  }
  for (pb::HostReport::Stream* stream : list_streams_without_consent(state, host, report))
    stream->set_state(pb::STREAM_STATE_INITIALIZING);
}

bool lacks_admission_consent(const SourceGroupState& state, const std::string& host) {
  const auto attachment = state.get_attachment(host);
  return is_joining_host(*state.get_spec(), host) && has_complete_consent(*attachment, *state.get_ordering()) &&
         std::ranges::none_of(state.get_host_streams().list_joining_stream_ids(host),
                              [&attachment](StreamId stream_id) { return has_consent(*attachment, stream_id); });
}

}  // namespace tidemark
