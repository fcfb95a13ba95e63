#include "recovery/copy/local_copy.h"

#include "base/log.h"

namespace tidemark {

void LocalCopy::set_problem(std::string& problem, const std::string& text) const {
  if (std::exchange(problem, text) == text) return;
  if (!text.empty()) spdlog::warn("copy_problem stream={} problem={}", format_id(identity.stream_id), text);
  report_state.mark_changed();
}

}  // namespace tidemark
