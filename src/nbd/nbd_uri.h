// NBD URIs.
#pragma once

#include <string>
#include <string_view>

namespace tidemark {

// Returns the URI of `export_name` on the NbdServer at `address`: nbd+unix://, nbd:// on loopback, or nbds://.
std::string format_nbd_uri(std::string_view address, std::string_view export_name);

}  // namespace tidemark
