// The location of a node's or administrator's credentials.
#pragma once

#include <string>

namespace tidemark {

// Paths of PEM files.
struct TlsFiles {
  std::string authority_path;
  std::string certificate_path;
  std::string key_path;
};

}  // namespace tidemark
