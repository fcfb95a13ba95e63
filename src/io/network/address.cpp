#include "io/network/address.h"

#include <boost/asio/ip/address.hpp>
#include <charconv>

namespace tidemark {

Result<HostAndPort> parse_host_and_port(std::string_view address) {
  const size_t separator = address.rfind(':');
  std::string_view host = address.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (separator != std::string_view::npos && !host.empty()) {
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(address.begin() + separator + 1, address.end(), port);
    if (error == std::errc() && end == address.end() && port != 0) return HostAndPort{std::string(host), port};
  }
  return make_error(ErrorCode::kInvalidArgument, "address=\"{}\" is not HOST:PORT with a port from 1 to 65535",
                    address);
}

std::optional<std::string> get_unix_socket_path(std::string_view address) {
  constexpr std::string_view kPrefix = "unix:";
  if (!address.starts_with(kPrefix)) return std::nullopt;
  return std::string(address.substr(kPrefix.size()));
}

bool is_local_address(std::string_view address) {
  if (get_unix_socket_path(address)) return true;
  const Result<HostAndPort> parsed = parse_host_and_port(address);
  if (!parsed) return false;
  boost::system::error_code error;
  const boost::asio::ip::address ip_address = boost::asio::ip::make_address(parsed->host, error);
  return error ? parsed->host == "localhost" : ip_address.is_loopback();
}

bool is_wildcard_address(std::string_view address) {
  return address.starts_with("0.0.0.0:") || address.starts_with("[::]:");
}

std::string get_advertised_address(const std::string& listen_address, const std::string& node_address) {
  if (!is_wildcard_address(listen_address)) return listen_address;
  return node_address.substr(0, node_address.rfind(':')) + listen_address.substr(listen_address.rfind(':'));
}

}  // namespace tidemark
