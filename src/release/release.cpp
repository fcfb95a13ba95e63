// A library of its own, so that tests/next_release can wrap every call, and a new version only relinks.
#include "base/release.h"

#include <array>

namespace tidemark {

const Release& get_release() {
  static constexpr std::array kFormatChanges = {
      FormatChange{StoredFormat::kBatch, /*format_version=*/1, /*cluster_version=*/4},
      FormatChange{StoredFormat::kSegment, /*format_version=*/3, /*cluster_version=*/4},
      FormatChange{StoredFormat::kSegment, /*format_version=*/4, /*cluster_version=*/5},
  };
  static constexpr Release kRelease{.name = TIDEMARK_VERSION,
                                    .minimum_cluster_version = 4,
                                    .maximum_cluster_version = 5,
                                    .format_changes = kFormatChanges};
  return kRelease;
}

}  // namespace tidemark
