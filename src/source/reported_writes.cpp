#include "source/reported_writes.h"

#include <algorithm>

#include "protocol/group_spec.h"

namespace tidemark {

WriteGsns merge_write_gsns(const pb::GroupSpec& spec, const WriteGsns& previous_gsns, WriteGsns& reported_gsns) {
  WriteGsns lost_gsns;
  for (const pb::StreamSpec& stream : spec.streams()) {
    const auto previous = previous_gsns.find(stream.id());
    if (previous == previous_gsns.end()) continue;
    pb::Gsn& gsn = reported_gsns[stream.id()];
    if (from_proto(gsn) < from_proto(previous->second)) lost_gsns[stream.id()] = gsn = previous->second;
  }
  return lost_gsns;
}

bool has_newer_write(const WriteGsns& gsns, const WriteGsns& stored_gsns) {
  return std::ranges::any_of(gsns, [&](const auto& entry) {
    const auto stored = stored_gsns.find(entry.first);
    return stored == stored_gsns.end() || from_proto(stored->second) < from_proto(entry.second);
  });
}

}  // namespace tidemark
