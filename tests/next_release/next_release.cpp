#include "next_release.h"

#include <string>
#include <vector>

namespace tidemark {

const Release& get_real_release() asm("__real_" RELEASE_SYMBOL);
const Release& get_next_release() asm("__wrap_" RELEASE_SYMBOL);

namespace {

struct NextRelease {
  explicit NextRelease(const Release& shipped)
      : name(std::string(shipped.name) + "+next"),
        format_changes(shipped.format_changes.begin(), shipped.format_changes.end()) {
    const auto next_version = static_cast<uint16_t>(shipped.maximum_cluster_version + 1);
    const auto batch_version = static_cast<uint16_t>(shipped.get_highest_format_version(StoredFormat::kBatch) + 1);
    format_changes.push_back({StoredFormat::kBatch, batch_version, next_version});
    release = {name, shipped.maximum_cluster_version, next_version, format_changes};
  }

  std::string name;
  std::vector<FormatChange> format_changes;
  Release release;
};

}  // namespace

const Release& get_shipped_release() { return get_real_release(); }

const Release& get_next_release() {
  static const NextRelease next(get_shipped_release());
  return next.release;
}

}  // namespace tidemark
