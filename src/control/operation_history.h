// The ids of the newest admin operations that have taken effect. Stored in the same etcd value as their effect, they
// let a coordinator recognize an operation that is repeated after a lost reply.
#pragma once

#include <google/protobuf/repeated_field.h>

#include <algorithm>
#include <cstdint>

namespace tidemark {

using OperationHistory = google::protobuf::RepeatedField<uint64_t>;  // Oldest first.

inline bool contains_operation(const OperationHistory& history, uint64_t operation_id) {
  return std::ranges::find(history, operation_id) != history.end();
}

inline bool is_newest_operation(const OperationHistory& history, uint64_t operation_id) {
  return !history.empty() && *history.rbegin() == operation_id;
}

inline void add_operation(OperationHistory& history, uint64_t operation_id, int maximum_count = 16) {
  if (history.size() >= maximum_count) history.erase(history.begin());
  history.Add(operation_id);
}

}  // namespace tidemark
