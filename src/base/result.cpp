#include "base/result.h"

namespace tidemark {

std::string_view get_error_name(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInternal:
      return "internal";
    case ErrorCode::kInvalidArgument:
      return "invalid_argument";
    case ErrorCode::kNotFound:
      return "not_found";
    case ErrorCode::kAlreadyExists:
      return "already_exists";
    case ErrorCode::kPermissionDenied:
      return "permission_denied";
    case ErrorCode::kFailedPrecondition:
      return "failed_precondition";
    case ErrorCode::kUnavailable:
      return "unavailable";
    case ErrorCode::kTimeout:
      return "timeout";
    case ErrorCode::kWrongNode:
      return "wrong_node";
    case ErrorCode::kConflict:
      return "conflict";
    case ErrorCode::kStaleEpoch:
      return "stale_epoch";
    case ErrorCode::kIoError:
      return "io_error";
    case ErrorCode::kNoSpace:
      return "no_space";
    case ErrorCode::kCorruption:
      return "corruption";
    case ErrorCode::kTrimmed:
      return "trimmed";
    case ErrorCode::kPointNotOffered:
      return "point_not_offered";
    case ErrorCode::kIncompatibleVersion:
      return "incompatible_version";
    case ErrorCode::kLimitExceeded:
      return "limit_exceeded";
    case ErrorCode::kLostData:
      return "lost_data";
    case ErrorCode::kUnsavedContent:
      return "unsaved_content";
    case ErrorCode::kUnknownKey:
      return "unknown_key";
  }
  return "unknown";
}

}  // namespace tidemark
