// Text for people: aligned tables, and JSON values in readable units.
#pragma once

#include <string>
#include <vector>

#include "control/admin/admin_request.h"

namespace tidemark::cli {

// Keeps line feeds. Text from other nodes passes through this, so that it cannot send escape sequences to a terminal.
std::string replace_control_characters(std::string text);

// Formats `value` on one line, according to the unit in `field_name` (bytes, bytes_per_second, seconds). Null is "-".
std::string format_value(const std::string& field_name, const Json& value);

// Formats an array of objects, with one column for each of `field_names` that any row has. If `field_names` is empty,
// every field is a column.
std::string format_table(const Json& rows, std::vector<std::string> field_names = {});

// Formats an object as "field: value" lines, followed by a table for each array of objects. `leading_fields` come
// first, in their order, in the lines and in the tables.
std::string format_object(const Json& object, const std::vector<std::string>& leading_fields = {});

}  // namespace tidemark::cli
