#include "source/group_state.h"

#include "control/admin/command_log.h"
#include "control/catalog/site_epoch.h"
#include "control/peers/version_mismatch.h"
#include "protocol/group_spec.h"
#include "protocol/joining_hosts.h"
#include "protocol/pair_epoch.h"
#include "source/latency_monitor.h"
#include "source/source_keys.h"
#include "source/write_stop.h"

namespace tidemark {
namespace {

// A refused process repeats its request once a second.
constexpr Duration kRefusalLifetime = 5s;

pb::HostReport build_detached_report(const pb::AttachmentRecord& attachment) {
  const std::map<uint64_t, uint64_t> mismatches(attachment.mismatch_bytes().begin(), attachment.mismatch_bytes().end());
  pb::HostReport report;
  for (const auto& [stream_id, mismatch_bytes] : mismatches) {
    pb::HostReport::Stream& stream = *report.add_streams();
    stream.set_id(stream_id);
    stream.set_mismatch_bytes(mismatch_bytes);
    stream.set_problem(fmt::format(
        "a volume differs from the recovery copy in mismatch_bytes={}; start the splitter to resolve the mismatch",
        mismatch_bytes));
  }
  return report;
}

}  // namespace

SourceGroupState::SourceGroupState(ApplianceContext& context, Leadership group_leadership,
                                   const WatermarkBudget& watermark_budget)
    : context(context),
      leadership(std::move(group_leadership)),
      start_time(context.runtime.get_monotonic_time()),
      recovery_report_time(start_time),
      watermark_budget_(watermark_budget),
      spec_key_(kGroupPrefix + leadership.group),
      ordering_key_(kOrderingPrefix + leadership.group) {}

Versioned<pb::GroupSpec> SourceGroupState::get_spec() const {
  return context.mirror.get_value<pb::GroupSpec>(spec_key_);
}

const HostStreams& SourceGroupState::get_host_streams() const {
  auto spec = get_spec();
  if (!host_streams_ || !host_streams_->is_for(*spec)) host_streams_.emplace(std::move(spec.value));
  return *host_streams_;
}

WatermarkPacing SourceGroupState::get_pacing() const {
  return watermark_budget_.compute_pacing(get_host_streams().get_active_stream_count(),
                                          Duration(get_spec()->settings().lag_limit_us()));
}

Versioned<pb::OrderingRecord> SourceGroupState::get_ordering() const {
  return context.mirror.get_value<pb::OrderingRecord>(ordering_key_);
}

Versioned<pb::AttachmentRecord> SourceGroupState::get_attachment(const std::string& host) const {
  return context.mirror.get_value<pb::AttachmentRecord>(get_attachment_prefix(leadership.group) + host);
}

bool is_detachment_valid(const pb::AttachmentRecord& attachment, const pb::OrderingRecord& ordering) {
  return attachment.is_detached() && attachment.detachment_generation() == ordering.detachment_generation();
}

bool SourceGroupState::is_detached(const std::string& host) const {
  return is_detachment_valid(*get_attachment(host), *get_ordering());
}

bool SourceGroupState::is_in_initial_copy(const std::string& host) const {
  const auto session = sessions.find(host);
  return session != sessions.end() && is_joining_host(*get_spec(), host) &&
         std::ranges::all_of(session->second.report.streams(), &pb::HostReport::Stream::has_no_range);
}

HostProcess& SourceGroupState::get_process(const std::string& host) {
  return processes_.try_emplace(host, HostProcess{.contact_time = start_time}).first->second;
}

HostProcess& SourceGroupState::record_contact(const std::shared_ptr<RpcConnection>& connection) {
  HostProcess& process = get_process(connection->get_peer().name);
  process.contact_time = context.runtime.get_monotonic_time();
  process.connection = connection;
  return process;
}

Task<Status> SourceGroupState::commit(Transaction transaction) {
  transaction.conditions.push_back(leadership.guard);
  return context.mirror.commit(std::move(transaction));
}

Task<Status> SourceGroupState::commit_command(const AdminRequest& request, Transaction transaction) {
  CommandLog commands(context.mirror, leadership.group);
  CO_RETURN_IF_ERROR(commands.add_command(request, CommandKind::kBarrier));
  commands.add_to_transaction(transaction, context.runtime.generate_random());
  co_return co_await commit(std::move(transaction));
}

Task<bool> SourceGroupState::wait_until(Duration timeout, std::function<bool()> predicate) {
  return wait_for_first(tidemark::wait_until(context.runtime, reports_changed, timeout, predicate),
                        tidemark::wait_until(context.runtime, get_key_change_signal(), timeout, predicate));
}

Sequencer* SourceGroupState::find_sequencer() const {
  return sequencer && sequencer->get_term() == get_ordering()->term() ? sequencer.get() : nullptr;
}

uint64_t SourceGroupState::get_term_base() const {
  return get_generation_base(get_spec()->generation()) + get_term_offset(get_site_epoch(context.mirror));
}

void SourceGroupState::advance_term(pb::OrderingRecord& ordering, uint64_t minimum_term) const {
  const uint32_t generation = get_spec()->generation();
  uint64_t term = std::max(ordering.term(), get_term_base());
  // Terms of a newer generation belong to the recovery site until the specification says otherwise.
  for (const uint64_t other_term : {minimum_term, recovery_report ? recovery_report->highest_term() : 0}) {
    if (get_generation(other_term) == generation) term = std::max(term, other_term);
  }
  ordering.set_term(term + 1);
  ordering.set_term_id(context.runtime.generate_random());
  ordering.clear_sequencer_host();
}

Duration SourceGroupState::get_silence(const std::string& host) const {
  const MonotonicTime now = context.runtime.get_monotonic_time();
  if (const auto session = sessions.find(host); session != sessions.end()) return now - session->second.report_time;
  const auto detach_time = detach_times.find(host);
  return now - (detach_time == detach_times.end() ? start_time : detach_time->second);
}

pb::SourceReport::Presence SourceGroupState::get_presence(const std::string& host) const {
  if (is_detached(host)) return pb::SourceReport::PRESENCE_DETACHED;
  return sessions.contains(host) && get_silence(host) <= kHostSilenceLimit ? pb::SourceReport::PRESENCE_ATTACHED
                                                                           : pb::SourceReport::PRESENCE_SILENT;
}

// A stopped host's writes are committed, but they lag until an offered point contains them.
std::optional<Duration> SourceGroupState::compute_detached_lag(const std::string& host) const {
  if (recovery_report &&
      from_proto(recovery_report->latest_point().gsn()) >= from_proto(get_attachment(host)->highest_gsn())) {
    return 0us;
  }
  const auto write_time = detached_write_times.find(host);
  if (write_time == detached_write_times.end()) return std::nullopt;
  return context.runtime.get_monotonic_time() - write_time->second;
}

void SourceGroupState::request_exchange() {
  is_exchange_requested = true;
  exchange_requested.notify_all();
}

pb::SourceReport SourceGroupState::build_report() const {
  const auto ordering = get_ordering();
  const Duration lag_limit(get_spec()->settings().lag_limit_us());
  pb::SourceReport report;
  report.set_mode(ordering->mode());
  report.set_mode_revision(ordering->mode_revision());
  report.set_session_revision(ordering->session_revision());
  report.set_idle_watermark_interval_us(get_pacing().idle_interval.count());
  report.set_awaits_sessions(ordering->awaits_sessions());
  if (const Status status = context.heartbeat.check_writable(); !status) report.set_etcd_error(status.error().message);
  for (std::string& warning : list_slow_appliance_warnings(context.membership)) report.add_warnings(std::move(warning));
  report.set_has_aborted_write_stop(is_write_stop_aborted(*ordering, *get_spec()));
  if (get_spec()->pairing().is_standby() && !is_standby(*get_spec(), ordering->activation()))
    *report.mutable_activation() = ordering->activation();
  if (is_takeover_pending(*get_spec(), ordering->takeover_id())) report.set_takeover_id(ordering->takeover_id());
  report.set_sequencer(ordering->sequencer_host().empty() ? context.config.name : ordering->sequencer_host());
  const std::set<std::string> joining_hosts = list_joining_hosts(*get_spec());
  for (const std::string& name : get_host_streams().get_active_hosts()) {
    pb::SourceReport::Host& host = *report.add_hosts();
    host.set_name(name);
    host.set_presence(get_presence(name));
    if (const auto refused = refused_processes.find(name);
        refused != refused_processes.end() &&
        context.runtime.get_monotonic_time() < refused->second.request_time + kRefusalLifetime) {
      host.set_problem(refused->second.problem);
    }
    if (host.presence() != pb::SourceReport::PRESENCE_ATTACHED) {
      if (const auto mismatch = find_version_mismatch(context, name)) host.set_problem(*mismatch);
    }
    const bool is_joining = joining_hosts.contains(name);
    if (host.presence() == pb::SourceReport::PRESENCE_DETACHED) {
      host.set_stopped_us(get_silence(name).count());
      *host.mutable_report() = build_detached_report(*get_attachment(name));
      const std::optional<Duration> lag = is_joining ? 0us : compute_detached_lag(name);
      if (!lag) host.mutable_report()->set_is_lag_unknown(true);
      report.set_lag_us(std::max(report.lag_us(), lag.value_or(0us).count()));
      continue;
    }
    Duration report_age = get_silence(name);
    if (const auto session = sessions.find(name); session != sessions.end()) {
      *host.mutable_report() = session->second.report;
      report_age = context.runtime.get_monotonic_time() - session->second.earliest_build_time;
    } else {
      host.mutable_report()->set_is_lag_unknown(!is_joining);
    }
    host.set_silence_us(report_age.count());
    if (is_joining) continue;
    // A write that was missing at the last report has aged since, and a silent host may have written at any time.
    if (host.report().lag_us() > 0 || report_age > std::min(kHostSilenceLimit, lag_limit)) {
      report.set_lag_us(std::max(report.lag_us(), host.report().lag_us() + report_age.count()));
    }
  }
  return report;
}

Result<std::shared_ptr<RpcConnection>> SourceGroupState::find_connection(const std::string& host) const {
  if (get_presence(host) != pb::SourceReport::PRESENCE_ATTACHED) {
    return make_error(ErrorCode::kUnavailable, "host={} is stopped or unreachable", host);
  }
  return sessions.at(host).connection;
}

}  // namespace tidemark
