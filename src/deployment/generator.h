// Writes the files of every machine and person of an inventory.
#pragma once

#include "deployment/inventory.h"
#include "io/files/local_files.h"

namespace tidemark::deployment {

struct GenerationReport {
  std::vector<std::string> new_names;
  std::vector<std::string> changed_names;
  std::vector<std::string> manual_steps;  // To be done before the new machines are installed.
  std::vector<std::string> warnings;
};

// Writes authority/, machines/NAME/ and people/NAME/ below `output_directory`. A later call keeps the authority, and
// every certificate that is revoked, or that has the same role and addresses and does not expire soon.
// The members of `new_etcd_site` get the settings of an empty cluster, which no earlier member can join.
Result<GenerationReport> generate_deployment(const Inventory& inventory, const Path& output_directory,
                                             std::optional<Site> new_etcd_site = std::nullopt);

}  // namespace tidemark::deployment
