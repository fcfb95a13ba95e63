// Combines generated files with those that a machine has, so that installing again undoes no change that was made
// there.
#pragma once

#include <string>
#include <vector>

#include "io/files/local_files.h"

namespace tidemark::deployment {

// Writes what should be installed for each *.crt, *.key and *.toml of `generated_directory` into `output_directory`:
//  - An authority's file keeps its revocations, and the other authority during a replacement.
//  - A certificate and its key stay if they were issued later than the generated ones, and are trusted.
//  - A configuration takes only the changes since NAME.toml.generated, which is written too. Its resulting
//    data_directory is written to a file of that name, or to data_directory-reverse, for the unit's settings.
// Returns a note for each installed value that stays although the generated one differs, or whose change needs a
// restart.
Result<std::vector<std::string>> merge_installed_files(const Path& generated_directory, const Path& installed_directory,
                                                       const Path& output_directory);

}  // namespace tidemark::deployment
