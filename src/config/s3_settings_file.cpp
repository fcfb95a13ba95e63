#include "config/s3_settings_file.h"

#include "config/table_reader.h"

namespace tidemark {
namespace {

// The error omits the value, which may be a secret.
Result<std::string> convert_header_value(const std::string& text) {
  if (std::ranges::all_of(text, [](unsigned char character) { return std::isgraph(character) != 0; })) return text;
  return make_error(ErrorCode::kInvalidArgument, "expected ASCII text without spaces");
}

}  // namespace

Result<S3Settings> load_s3_settings(const std::string& path) {
  S3Settings settings = read_s3_environment();
  if (path.empty()) return settings;
  RETURN_IF_ERROR(TableReader::read_file(path, [&](TableReader& reader) {
    for (const auto& [key, field] : {std::pair{"endpoint", &S3Settings::endpoint},
                                     {"region", &S3Settings::region},
                                     {"access_key_id", &S3Settings::access_key_id},
                                     {"secret_access_key", &S3Settings::secret_access_key},
                                     {"session_token", &S3Settings::session_token}}) {
      reader.read_text(key, settings.*field, KeyPresence::kOptional, convert_header_value);
    }
    reader.read_path("authority", settings.authority_path, KeyPresence::kOptional);
  }));
  return settings;
}

}  // namespace tidemark
