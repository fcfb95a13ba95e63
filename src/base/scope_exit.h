// Runs a function at the end of a scope, which includes the cancellation of a coroutine.
#pragma once

#include <utility>

namespace tidemark {

template <typename Function>
class ScopeExit {
 public:
  explicit ScopeExit(Function function) : function_(std::move(function)) {}
  ScopeExit(const ScopeExit&) = delete;
  ~ScopeExit() { function_(); }  // NOLINT(bugprone-exception-escape): an allocation failure terminates.

 private:
  Function function_;
};

}  // namespace tidemark
