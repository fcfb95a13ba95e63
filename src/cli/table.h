// Text for people: aligned tables, and JSON values in readable units.
#pragma once

#include <string>
#include <vector>

#include "control/admin_service.h"

namespace tidemark::cli {

// Formats `value` according to the unit in `field_name` (_bytes, _bytes_per_second, _seconds). Null is "-", and control
// characters are replaced, so that no value can send escape sequences to the terminal.
std::string format_value(const std::string& field_name, const Json& value);

// Formats an array of objects, with one column for each of `field_names` that any row has. If `field_names` is empty,
// every field is a column.
std::string format_table(const Json& rows, std::vector<std::string> field_names = {});

// Formats an object as "field: value" lines, followed by a table for each array of objects. `leading_fields` come
// first, in their order, in the lines and in the tables.
std::string format_object(const Json& object, const std::vector<std::string>& leading_fields = {});

}  // namespace tidemark::cli
