#include "protocol/gsn.h"

#include <charconv>

namespace tidemark {
namespace {

bool parse_decimal(std::string_view text, uint64_t& value) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end();
}

}  // namespace

std::string format_gsn(Gsn gsn) { return fmt::format("{}.{}", gsn.term, gsn.index); }

Result<Gsn> parse_gsn(std::string_view text) {
  Gsn gsn;
  const size_t separator = text.find('.');
  if (separator == std::string_view::npos || !parse_decimal(text.substr(0, separator), gsn.term) ||
      !parse_decimal(text.substr(separator + 1), gsn.index)) {
    return make_error(ErrorCode::kInvalidArgument, "point={:?} is not TERM.INDEX, such as 3.1042", text);
  }
  return gsn;
}

pb::Gsn to_proto(Gsn gsn) {
  pb::Gsn message;
  message.set_term(gsn.term);
  message.set_index(gsn.index);
  return message;
}

pb::Point to_proto(Point point) {
  pb::Point message;
  *message.mutable_gsn() = to_proto(point.gsn);
  message.set_time_us(to_microseconds(point.time));
  return message;
}

pb::StreamPosition to_proto(StreamPosition position) {
  pb::StreamPosition message;
  message.set_epoch(position.epoch);
  message.set_sequence(position.sequence);
  return message;
}

pb::Extent to_proto(Extent extent) {
  pb::Extent message;
  message.set_offset(extent.offset);
  message.set_length(extent.length);
  return message;
}

Gsn get_stream_gsn(const pb::Cut& cut, StreamId stream_id) {
  const auto entry = cut.overrides().find(stream_id);
  return from_proto(entry == cut.overrides().end() ? cut.point() : entry->second);
}

}  // namespace tidemark
