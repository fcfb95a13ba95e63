// What a device is attached to. The supervisor stores one JSON file per device.
#pragma once

#include <nlohmann/json.hpp>

#include "io/tls/tls_files.h"
#include "nbd/block_device.h"

namespace tidemark {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TlsFiles, authority_path, certificate_path, key_path)

namespace attach {

struct DeviceSpec {
  std::string name;  // Of the link in /dev/tidemark.
  std::string export_name;
  // The NBD addresses that serve the export, the preferred one first.
  std::vector<std::string> addresses;
  // True for the recovery site. Otherwise the kernel gets a socket to the local splitter.
  bool is_proxied = false;
  bool is_test_image = false;
  TlsFiles tls;  // For addresses that are not local.
  // The remaining fields apply with is_proxied. Files from before 0.6.0 lack them.
  std::string group;
  uint32_t sector_bytes = kDefaultSectorBytes;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DeviceSpec, name, export_name, addresses, is_proxied, is_test_image,
                                                tls, group, sector_bytes)

}  // namespace attach
}  // namespace tidemark
