// Prototypes of a primary that ships what it has computed to its backup; see journal/shipping.md.
#pragma once

#include <openssl/evp.h>

#include <filesystem>
#include <map>
#include <memory>

#include "base/buffer.h"
#include "io/files/file_descriptor.h"
#include "io/files/file_system.h"

namespace tidemark::bench {

// The work of both ends of a connection, on one thread: AES-GCM in 16 KiB records, a local socket, and a checksum at
// each end. It has none of the framing and thread switches of a real connection.
class ShippingChannel {
 public:
  ShippingChannel();

  // Returns the bytes as received.
  Buffer transfer(ByteSpan bytes);
  uint64_t get_transferred_bytes() const { return transferred_bytes_; }

 private:
  std::array<FileDescriptor, 2> sockets_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher_;
  uint64_t transferred_bytes_ = 0;
};

// Gives a backup the index runs and re-encoded segments of a journal.
class FileShipper {
 public:
  FileShipper(FileSystem& file_system, std::string journal_directory);

  // Call this before maintenance. The backup has appended the same segments.
  void skip_appended_segments();
  // Call this after maintenance.
  void ship_new_files();
  // Compares shipping with `computing_cpu_seconds`, which a backup would spend to compute the files itself.
  void print_costs(double computing_cpu_seconds) const;

 private:
  // Returns the index runs and segments that are new or were replaced since the last call.
  std::vector<std::filesystem::path> list_new_files();

  FileSystem& file_system_;
  const std::string journal_directory_;
  ShippingChannel channel_;
  std::map<std::filesystem::path, uint64_t> known_inodes_;
  double cpu_seconds_ = 0;
};

}  // namespace tidemark::bench
