#include "recovery/copy_context.h"

#include "base/log.h"
#include "control/copy_restarts.h"
#include "control/image_record.h"
#include "control/kept_pin.h"
#include "protocol/group_spec.h"

namespace tidemark {
namespace {

Versioned<pb::Retention> get_retention(const CopyContext& context) {
  static const auto child_retention = [] {
    auto retention = std::make_shared<pb::Retention>();
    *retention->mutable_trim_cut()->mutable_point() = to_proto(kMaximumGsn);
    return retention;
  }();
  if (context.is_child()) return {.value = child_retention};
  return context.appliance.mirror.get_value<pb::Retention>(kRetentionPrefix + context.identity.group);
}

// Returns nullptr unless the primary has sent a later retention than the mirror's.
const pb::StreamRetention* find_forwarded_retention(const CopyContext& context) {
  return context.forwarded_retention.revision() > get_retention(context).revision ? &context.forwarded_retention
                                                                                  : nullptr;
}

// Returns the pins apart from those that precede the stream's addition. Those can be below its trim cut when they are
// set, so its copies would not agree on them.
std::vector<const pb::Retention::Pin*> list_stream_pins(const CopyContext& context, const pb::Retention& retention) {
  const StreamId stream_id = context.identity.stream_id;
  const auto spec = context.get_group_spec();
  const pb::StreamSpec* stream = find_stream(*spec, stream_id);
  const Gsn first_gsn = stream == nullptr ? Gsn() : from_proto(stream->required_after());
  std::vector<const pb::Retention::Pin*> pins;
  for (const pb::Retention::Pin& pin : retention.pins()) {
    if (from_proto(pin.cut().point()) >= first_gsn || pin.cut().overrides().contains(stream_id)) pins.push_back(&pin);
  }
  return pins;
}

}  // namespace

CopyContext::CopyContext(CopyResources& shared_resources, CopyIdentity copy_identity)
    : resources(shared_resources),
      appliance(resources.appliance),
      runtime(appliance.runtime),
      identity(std::move(copy_identity)),
      report_state(resources.reports[identity.group]) {}

Versioned<pb::GroupSpec> CopyContext::get_group_spec() const {
  auto spec = appliance.mirror.get_value<pb::GroupSpec>(kGroupPrefix + identity.group);
  if (spec->id() == identity.group_id) return spec;
  return {spec.key, std::make_shared<const pb::GroupSpec>()};
}

Versioned<pb::CopySet> CopyContext::get_copy_set() const {
  return tidemark::get_copy_set(appliance.mirror, identity.stream_id);
}

Versioned<pb::CopyProgress> CopyContext::get_checkpoint() const {
  return appliance.mirror.get_value<pb::CopyProgress>(kCheckpointPrefix + format_id(identity.stream_id));
}

pb::StreamRetention CopyContext::get_stream_retention() const {
  if (const pb::StreamRetention* forwarded = find_forwarded_retention(*this)) return *forwarded;
  const auto retention = get_retention(*this);
  pb::StreamRetention result;
  result.set_revision(retention.revision);
  *result.mutable_trim_cut() = to_proto(get_trim_cut());
  for (const pb::Retention::Pin* pin : list_stream_pins(*this, *retention)) {
    *(is_kept_pin(*pin) ? result.add_kept_pins() : result.add_other_pins()) =
        to_proto(get_stream_gsn(pin->cut(), identity.stream_id));
  }
  return result;
}

bool CopyContext::has_lost_trim(Gsn floor_gsn) const {
  const auto retention = get_retention(*this);
  return find_forwarded_retention(*this) == nullptr && from_proto(retention->trim_cut().point()) < floor_gsn &&
         get_stream_gsn(retention->trim_cut(), identity.stream_id) < floor_gsn;
}

std::string CopyContext::get_archive_url() const {
  const auto spec = get_group_spec();
  const std::string& url = spec->settings().archive().url();
  return url.empty() || find_stream(*spec, identity.stream_id) == nullptr ? "" : url;
}

Gsn CopyContext::get_trim_cut() const {
  if (const pb::StreamRetention* forwarded = find_forwarded_retention(*this)) return from_proto(forwarded->trim_cut());
  const auto retention = get_retention(*this);
  const Gsn trim_gsn = get_stream_gsn(retention->trim_cut(), identity.stream_id);
  const pb::Retention::Adoption adoption = get_adoption();
  // A log that ends below the trim cut may hold the only consistent image, which the coordinator has yet to pin.
  const bool is_suspended =
      adoption.suspends_trimming() || find_unadopted_gsn(*get_copy_set(), adoption).value_or(kMaximumGsn) < trim_gsn;
  return is_suspended ? Gsn() : trim_gsn;
}

std::set<Gsn> CopyContext::list_pins() const {
  const auto retention = get_retention(*this);
  std::set<Gsn> pins;
  if (const pb::StreamRetention* forwarded = find_forwarded_retention(*this)) {
    pins = list_pins_except_kept_points();
    for (const pb::Gsn& pin : forwarded->kept_pins()) pins.insert(from_proto(pin));
    return pins;
  }
  for (const pb::Retention::Pin* pin : list_stream_pins(*this, *retention))
    pins.insert(get_stream_gsn(pin->cut(), identity.stream_id));
  return pins;
}

std::set<Gsn> CopyContext::list_pins_except_kept_points() const {
  const auto retention = get_retention(*this);
  std::set<Gsn> pins;
  if (const pb::StreamRetention* forwarded = find_forwarded_retention(*this)) {
    for (const pb::Gsn& pin : forwarded->other_pins()) pins.insert(from_proto(pin));
    return pins;
  }
  for (const pb::Retention::Pin* pin : list_stream_pins(*this, *retention)) {
    if (!is_kept_pin(*pin)) pins.insert(get_stream_gsn(pin->cut(), identity.stream_id));
  }
  return pins;
}

pb::Retention::Adoption CopyContext::get_adoption() const {
  if (is_child()) {
    pb::Retention::Adoption adoption;  // It has no points that a restart could withdraw.
    adoption.set_restart_view(get_copy_set()->view());
    return adoption;
  }
  return tidemark::get_adoption(*get_retention(*this), identity.stream_id);
}

uint64_t CopyContext::get_journal_share_bytes() const {
  const auto spec = get_group_spec();
  const uint64_t stream_count =
      std::ranges::count_if(spec->streams(), [](const auto& stream) { return is_active(stream); });
  return spec->settings().journal_size_bytes() / std::max<uint64_t>(stream_count, 1);
}

bool CopyContext::may_have_lost(Gsn gsn) const {
  const auto retention = get_retention(*this);
  const pb::Retention::Adoption& adoption = tidemark::get_adoption(*retention, identity.stream_id);
  if (gsn > find_unadopted_gsn(*get_copy_set(), adoption).value_or(kMaximumGsn)) return true;
  if (std::ranges::none_of(adoption.lost_gsns(), [gsn](const pb::Gsn& lost) { return from_proto(lost) == gsn; })) {
    return false;
  }
  // A writer that had not seen the commit has resent the batches if the point was offered and pinned again.
  return std::ranges::none_of(retention->pins(), [&](const pb::Retention::Pin& pin) {
    return pin.excluded_hosts().empty() && get_stream_gsn(pin.cut(), identity.stream_id) == gsn;
  });
}

std::vector<std::string> CopyContext::list_placement() const {
  const auto spec = get_group_spec();
  const pb::StreamSpec* stream = find_stream(*spec, get_specified_stream_id());
  if (stream == nullptr) return {};
  return {stream->appliances().begin(), stream->appliances().end()};
}

std::string CopyContext::get_specified_standby() const {
  const auto spec = get_group_spec();
  const pb::StreamSpec* stream = find_stream(*spec, get_specified_stream_id());
  return stream == nullptr ? "" : stream->standby();
}

Status CopyContext::check_space_for_batch(bool has_records) const {
  if (resources.has_space_for_batch(has_records)) return {};
  TIDEMARK_PROBE("copy_backup_disk_full");
  return make_error(ErrorCode::kNoSpace, "the disk of appliance={} is full", get_appliance_name());
}

bool CopyContext::is_declared_lost(const std::string& appliance_name) const {
  return tidemark::is_declared_lost(appliance.mirror, identity.stream_id, appliance_name);
}

void CopyContext::add_lost_key_deletions(Transaction& transaction) const {
  for (const std::string& key : appliance.mirror.list_keys(get_lost_copy_key(identity.stream_id, ""))) {
    transaction.writes.push_back(make_delete(key));
    transaction.writes.push_back(make_delete(kHolderPrefix + key.substr(kLostCopyPrefix.size())));
  }
}

Result<Gsn> CopyContext::find_image_gsn(const std::string& image_id) const {
  const auto image = appliance.mirror.get_value<pb::ImageRecord>(kImagePrefix + image_id);
  if (!is_image_open(image)) {
    return make_error(ErrorCode::kUnavailable, "image={} is not open on appliance={}", image_id, get_appliance_name());
  }
  return get_image_gsn(*image, get_specified_stream_id());
}

RpcCaller& CopyContext::get_route(const std::string& appliance_name, ChannelClass channel_class,
                                  uint64_t connection_offset) const {
  if (channel_class != ChannelClass::kBulk)
    return appliance.router.get_appliance_route(Site::kRecovery, appliance_name);
  const auto connection_index = static_cast<uint32_t>((identity.stream_id + connection_offset) % kBulkConnectionCount);
  return appliance.router.get_appliance_route(Site::kRecovery, appliance_name, channel_class, connection_index);
}

RpcCaller& CopyContext::get_transfer_route(const std::string& appliance_name, uint32_t connection_offset) const {
  const uint32_t connection_index = kBulkConnectionCount + connection_offset;
  return appliance.router.get_appliance_route(Site::kRecovery, appliance_name, ChannelClass::kBulk, connection_index);
}

void CopyContext::record_event(std::string kind, const std::string& message) const {
  const std::string image = identity.child ? " image=" + identity.child->image_id : "";
  appliance.events.record_event(identity.group, std::move(kind),
                                fmt::format("stream={}{}: {}", format_id(get_specified_stream_id()), image, message));
}

void CopyContext::set_problem(std::string& problem, const std::string& text) const {
  if (std::exchange(problem, text) == text) return;
  if (!text.empty()) spdlog::warn("copy_problem stream={} problem={}", format_id(identity.stream_id), text);
  report_state.mark_changed();
}

RpcCaller& get_bulk_route(ApplianceContext& context, const std::string& appliance_name, StreamId stream_id) {
  return context.router.get_any_route(Site::kRecovery, appliance_name, ChannelClass::kBulk,
                                      static_cast<uint32_t>(stream_id % kBulkConnectionCount));
}

bool is_served_at_recovery_site(const pb::GroupSpec& spec, StreamId stream_id) {
  if (spec.serving_site() != pb::SERVING_SITE_RECOVERY) return false;
  const pb::StreamSpec* stream = find_stream(spec, stream_id);
  return stream != nullptr && is_active(*stream) && !stream->is_excluded() && !stream->is_joining();
}

pb::StreamSummary copy_summary_suffix(pb::StreamSummary& summary, Gsn first_range_end) {
  google::protobuf::RepeatedPtrField<pb::CoverageRange> ranges;
  ranges.Swap(summary.mutable_ranges());
  pb::StreamSummary suffix = summary;
  int first_index = std::max(ranges.size() - 1, 0);
  while (first_index > 0 && from_proto(ranges[first_index - 1].last().gsn()) >= first_range_end) --first_index;
  suffix.mutable_ranges()->Add(ranges.begin() + first_index, ranges.end());
  ranges.Swap(summary.mutable_ranges());
  return suffix;
}

}  // namespace tidemark
