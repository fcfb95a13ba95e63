#include "nbd/nbd_uri.h"

#include <cctype>

#include "io/network/address.h"

namespace tidemark {
namespace {

constexpr std::string_view kPathCharacters = "-._~/@=";
constexpr std::string_view kQueryCharacters = "-._~/";

std::string percent_encode(std::string_view text, std::string_view literal_characters) {
  std::string result;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    const bool is_unreserved = std::isalnum(byte) != 0 || literal_characters.contains(character);
    result += is_unreserved ? std::string(1, character) : fmt::format("%{:02X}", byte);
  }
  return result;
}

}  // namespace

std::string format_nbd_uri(std::string_view address, std::string_view export_name) {
  if (const std::optional<std::string> path = get_unix_socket_path(address)) {
    return fmt::format("nbd+unix:///{}?socket={}", percent_encode(export_name, kPathCharacters),
                       percent_encode(*path, kQueryCharacters));
  }
  return fmt::format("{}://{}/{}", is_local_address(address) ? "nbd" : "nbds", address,
                     percent_encode(export_name, kPathCharacters));
}

}  // namespace tidemark
