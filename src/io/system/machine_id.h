// Identifies a machine across its reboots, and distinguishes it from a clone of its disks or a copy of its files.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tidemark {

// Blocks. Returns "HARDWARE:SYSTEM", the hashes of the SMBIOS UUID and of /etc/machine-id. An unknown part is "none".
// Only root can read that UUID, so the file `product_uuid` in `runtime_directory` may have a copy.
std::string read_machine_id(const std::string& runtime_directory);

// Compares the first part that both identifiers have, because a clone keeps /etc/machine-id and a stateless system
// changes it. Returns true if they have none in common. Identifiers of another form must be equal.
bool may_be_same_machine(std::string_view first_id, std::string_view second_id);

// Blocks. Returns the birth time of the file `birth-marker` in `directory`, and creates that if it is missing. No tool
// that copies files can preserve it. Returns 0 after an error, or if the file system has no birth times.
uint64_t read_directory_id(const std::string& directory);

}  // namespace tidemark
