#include "archive/stream_objects.h"

#include <charconv>

namespace tidemark::archive {
namespace {

constexpr std::array<std::string_view, 4> kKindNames{"log", "index", "snapshot", "checkpoint"};
constexpr size_t kDigitCount = 16;

std::string format_name_prefix(SpanId id, std::string_view kind_name) {
  return fmt::format("{:016x}-{:016x}-{}", id.epoch, id.number, kind_name);
}

std::string_view get_object_name(std::string_view key) { return key.substr(key.rfind('/') + 1); }

std::optional<SpanId> parse_span_id(std::string_view name) {
  SpanId id;
  if (name.size() <= 2 * kDigitCount) return std::nullopt;
  std::from_chars(name.begin(), name.end(), id.epoch, 16);
  std::from_chars(name.begin() + kDigitCount + 1, name.end(), id.number, 16);
  return name.starts_with(format_name_prefix(id, "")) ? std::optional(id) : std::nullopt;
}

}  // namespace

std::string format_object_key_prefix(const std::string& stream_directory, SpanId id, ObjectKind kind,
                                     uint64_t writer_id) {
  return fmt::format("{}/{}-{:016x}", get_object_directory(stream_directory),
                     format_name_prefix(id, kKindNames.at(std::to_underlying(kind))), writer_id);
}

ObjectInventory::ObjectInventory(const pb::ArchivedStream& stream) {
  for (const Span& span : stream.spans()) {
    listed_bytes_[to_span_id(span.id())] = 0;
    if (!span.is_snapshot())
      log_ranges_[to_span_id(span.last_log_id())] = {to_span_id(span.first_log_id()), to_span_id(span.id())};
  }
}

std::optional<SpanId> ObjectInventory::find_span(const std::string& key) const {
  const std::optional<SpanId> id = parse_span_id(get_object_name(key));
  if (!id || listed_bytes_.contains(*id)) return id;
  const auto range = log_ranges_.lower_bound(*id);
  const bool is_merged_log = get_object_name(key).starts_with(format_name_prefix(*id, kKindNames.front())) &&
                             range != log_ranges_.end() && range->second.first_log_id <= *id;
  return is_merged_log ? std::optional(range->second.span_id) : std::nullopt;
}

void ObjectInventory::add_object(const ListedObject& object) {
  if (object.is_offline) return;
  if (const std::optional<SpanId> span_id = find_span(object.id.key)) listed_bytes_[*span_id] += object.size_bytes;
}

bool ObjectInventory::is_complete(const Span& span) const {
  return listed_bytes_.at(to_span_id(span.id())) >= span.stored_bytes() + span.inherited_bytes();
}

RequiredObjects::RequiredObjects(const pb::ArchivedStream& stream, const pb::BlockReference& checkpoint,
                                 uint64_t sequence_number, std::set<SpanId> other_ids, SpanId next_id)
    : sequence_number_(sequence_number),
      ids_(std::move(other_ids)),
      next_id_(next_id),
      inventory_(stream),
      keys_(stream.retained_object_keys().begin(), stream.retained_object_keys().end()) {
  keys_.insert(checkpoint.object_key());
}

bool RequiredObjects::contains(const std::string& key) const {
  if (keys_.contains(key)) return true;
  if (key.ends_with(kCheckpointCopySuffix)) return contains(key.substr(0, key.size() - kCheckpointCopySuffix.size()));
  const std::optional<SpanId> id = parse_span_id(get_object_name(key));
  if (!id) return parse_commit_key(key).value_or(sequence_number_) >= sequence_number_;
  return *id >= next_id_ || ids_.contains(*id) || inventory_.find_span(key).has_value();
}

}  // namespace tidemark::archive
