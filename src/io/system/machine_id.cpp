#include "io/system/machine_id.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include "base/checksum.h"
#include "io/files/local_files.h"

namespace tidemark {
namespace {

constexpr std::string_view kUnknownPart = "none";
constexpr size_t kPartBytes = 6;

// machine-id(5) asks programs not to expose the identifier itself.
std::string hash_first_readable_file(std::initializer_list<Path> paths) {
  for (const Path& path : paths) {
    const std::string text = read_text_file(path).value_or("");
    if (text.empty()) continue;
    const ContentHash hash = compute_content_hash(to_bytes("tidemark " + text));
    return fmt::format("{:02x}", fmt::join(std::span(hash).first(kPartBytes), ""));
  }
  return std::string(kUnknownPart);
}

}  // namespace

std::string read_machine_id(const std::string& runtime_directory) {
  // systemd creates that file if it has generated an identifier that lasts only for this boot.
  const bool is_transient = is_existing_path("/run/machine-id");
  return hash_first_readable_file({Path(runtime_directory) / "product_uuid", "/sys/class/dmi/id/product_uuid"}) + ":" +
         (is_transient ? std::string(kUnknownPart) : hash_first_readable_file({"/etc/machine-id"}));
}

bool may_be_same_machine(std::string_view first_id, std::string_view second_id) {
  const size_t first_colon = first_id.find(':');
  const size_t second_colon = second_id.find(':');
  if (first_colon == std::string_view::npos || second_colon == std::string_view::npos) return first_id == second_id;
  for (const auto& [first, second] :
       {std::pair(first_id.substr(0, first_colon), second_id.substr(0, second_colon)),
        std::pair(first_id.substr(first_colon + 1), second_id.substr(second_colon + 1))}) {
    if (first != kUnknownPart && second != kUnknownPart) return first == second;
  }
  return true;
}

uint64_t read_directory_id(const std::string& directory) {
  const Path path = Path(directory) / "birth-marker";
  PosixFileSystem file_system;
  struct statx status{};
  if (!file_system.open_file(path, OpenMode::kCreateIfMissing) || !file_system.sync_directory(directory) ||
      statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0 || (status.stx_mask & STATX_BTIME) == 0)
    return 0;
  return static_cast<uint64_t>(status.stx_btime.tv_sec) * 1'000'000'000 + status.stx_btime.tv_nsec;
}

}  // namespace tidemark
