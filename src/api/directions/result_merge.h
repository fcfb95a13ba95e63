// Combines the two directions' results of one operation.
#pragma once

#include "api/directions/group_directory.h"

namespace tidemark {

// Appends each array of `other`, the result of `other_direction`, to that of `result`. An error becomes a warning.
void append_result(Json& result, Direction other_direction, const Result<Json>& other);

// Runs `request` in both directions concurrently, and returns the results in the order of kDirections.
Task<std::vector<Result<Json>>> execute_in_both_directions(const DirectionExecutor& execute,
                                                           const AdminRequest& request);

// `results` is in the order of kDirections. Fails only if both have failed.
Result<Json> concatenate_results(std::vector<Result<Json>> results);

// True if the array `list_field` of `list` has no entry whose `key_field` is `key`, or if its group does not exist.
// False after any other error.
bool lacks_entry(const Result<Json>& list, const char* list_field, const char* key_field, const std::string& key);

// Leaves one status per group in the concatenated group.list results: that of its active direction.
void select_active_statuses(Json& list, const GroupDirectory& directory);

}  // namespace tidemark
