// Typed errors and the macros that propagate them.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <expected>
#include <string>
#include <string_view>
#include <utility>

namespace tidemark {

// The values travel in RPC replies: append only.
enum class ErrorCode : uint8_t {
  kInternal = 1,
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kPermissionDenied,
  kFailedPrecondition,  // Refused in the current state; the message says what to do.
  kUnavailable,         // A retry may succeed. The operation may have taken effect.
  kTimeout,             // A retry may succeed. The operation may have taken effect.
  kWrongNode,           // Another node is responsible; look it up again.
  kConflict,            // A compare-and-swap failed.
  kStaleEpoch,          // A newer writer, view or generation has superseded the caller.
  kIoError,
  kNoSpace,
  kCorruption,
  kTrimmed,
  kPointNotOffered,
  kIncompatibleVersion,
  kLimitExceeded,
  kLostData,        // The data is corrupt on every copy. Neither a repair nor a rebuild brings it back.
  kUnsavedContent,  // A failback would overwrite content that is in no salvage image.
  kUnknownKey,      // An archive object is encrypted with a key that the caller lacks.
};

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;
};

template <typename T>
using Result = std::expected<T, Error>;
using Status = Result<void>;

// Returns the snake_case name that the admin API uses for `code`.
std::string_view get_error_name(ErrorCode code);

inline bool is_retryable(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout ||
         error.code == ErrorCode::kWrongNode || error.code == ErrorCode::kConflict;
}

template <typename... Arguments>
std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

template <typename T>
bool has_error_code(const Result<T>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

}  // namespace tidemark

#define TIDEMARK_CONCATENATE_TOKENS(left, right) left##right
#define TIDEMARK_CONCATENATE(left, right) TIDEMARK_CONCATENATE_TOKENS(left, right)

// NOLINTBEGIN(bugprone-macro-parentheses): the parameters are keywords and declarations.
#define TIDEMARK_PROPAGATE_ERROR(return_keyword, ...)                    \
  do {                                                                   \
    if (auto checked_result = (__VA_ARGS__); !checked_result) {          \
      return_keyword std::unexpected(std::move(checked_result).error()); \
    }                                                                    \
  } while (false)

#define TIDEMARK_ASSIGN_OR_PROPAGATE(return_keyword, temporary, target, ...) \
  auto temporary = (__VA_ARGS__);                                            \
  if (!temporary) {                                                          \
    return_keyword std::unexpected(std::move(temporary).error());            \
  }                                                                          \
  target = std::move(*temporary)
// NOLINTEND(bugprone-macro-parentheses)

#define RETURN_IF_ERROR(...) TIDEMARK_PROPAGATE_ERROR(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) TIDEMARK_PROPAGATE_ERROR(co_return, __VA_ARGS__)
#define ASSIGN_OR_RETURN(target, ...) \
  TIDEMARK_ASSIGN_OR_PROPAGATE(return, TIDEMARK_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  TIDEMARK_ASSIGN_OR_PROPAGATE(co_return, TIDEMARK_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
