// The key and the S3 settings that a deployment's recovery appliances share.
#pragma once

#include <map>

#include "io/files/local_files.h"

namespace tidemark::deployment {

inline constexpr const char* kArchiveKeyName = "archive.key";
inline constexpr const char* kS3SettingsName = "s3.toml";

// The part of install.sh for the machine's subdirectory "archive". It removes no key, because the machine's file may
// have those of later rotations. It keeps settings that were renewed on the machine, until the generated ones change.
inline constexpr std::string_view kInstallArchive =
    R"sh([ -e /etc/tidemark/archive.key ] || install -o tidemark -g tidemark -m 600 archive/archive.key /etc/tidemark
if keys=$(grep -vxFf /etc/tidemark/archive.key archive/archive.key); then
  printf '\n%s\n' "$keys" >>/etc/tidemark/archive.key
fi
if [ ! -e /etc/tidemark/s3.toml ] || ! cmp -s archive/s3.toml /etc/tidemark/s3.toml.generated; then
  install --backup -o tidemark -g tidemark -m 600 archive/s3.toml /etc/tidemark
  install -m 600 archive/s3.toml /etc/tidemark/s3.toml.generated
fi
)sh";

// Creates the missing files in the subdirectory "archive" of `root`, and adds what the operator must do with them to
// `manual_steps`. Returns each file's text by name.
Result<std::map<std::string, std::string>> ensure_archive_files(const Path& root,
                                                                std::vector<std::string>& manual_steps);

}  // namespace tidemark::deployment
