#include "shipping.h"

#include <sys/socket.h>
#include <sys/stat.h>

#include "base/checksum.h"
#include "journal/index/index_run.h"
#include "journal/log/segment.h"
#include "support.h"

namespace tidemark::bench {
namespace {

constexpr size_t kRecordBytes = 16 * kKibibyte;
constexpr std::array<uint8_t, 16> kKey{};
constexpr std::array<uint8_t, 12> kNonce{};

void apply_cipher(EVP_CIPHER_CTX* cipher, bool encrypts, ByteSpan source, uint8_t* destination) {
  int length = 0;
  TIDEMARK_CHECK(
      EVP_CipherInit_ex(cipher, nullptr, nullptr, nullptr, kNonce.data(), encrypts ? 1 : 0) == 1 &&
          EVP_CipherUpdate(cipher, destination, &length, source.data(), static_cast<int>(source.size())) == 1,
      "AES-GCM failed for size_bytes={}", source.size());
}

}  // namespace

ShippingChannel::ShippingChannel() : cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  std::array<int, 2> descriptors{};
  TIDEMARK_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()) == 0, "socketpair failed with errno={}",
                 errno);
  sockets_ = {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
  EVP_EncryptInit_ex(cipher_.get(), EVP_aes_128_gcm(), nullptr, kKey.data(), nullptr);
}

Buffer ShippingChannel::transfer(ByteSpan bytes) {
  Buffer received = Buffer::allocate(bytes.size());
  std::array<uint8_t, kRecordBytes> record;
  for (const Extent part : journal::split_extent({0, bytes.size()}, kRecordBytes)) {
    const ByteSpan plaintext = bytes.subspan(part.offset, part.length);
    const uint32_t checksum = compute_crc32c(plaintext);
    apply_cipher(cipher_.get(), true, plaintext, record.data());
    const auto length = static_cast<ssize_t>(part.length);
    TIDEMARK_CHECK(send(sockets_[0].get(), record.data(), part.length, 0) == length &&
                       recv(sockets_[1].get(), record.data(), part.length, MSG_WAITALL) == length,
                   "the transfer failed with errno={}", errno);
    apply_cipher(cipher_.get(), false, {record.data(), part.length}, received.data() + part.offset);
    TIDEMARK_CHECK(compute_crc32c(received.get_span().subspan(part.offset, part.length)) == checksum, "offset={}",
                   part.offset);
  }
  transferred_bytes_ += bytes.size();
  return received;
}

FileShipper::FileShipper(FileSystem& file_system, std::string journal_directory)
    : file_system_(file_system), journal_directory_(std::move(journal_directory)) {}

std::vector<std::filesystem::path> FileShipper::list_new_files() {
  std::vector<std::filesystem::path> paths;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(journal_directory_)) {
    const std::string name = path.filename();
    struct stat status{};
    if (!name.starts_with(journal::kRunPrefix) && !name.starts_with(journal::kSegmentPrefix)) continue;
    TIDEMARK_CHECK(stat(path.c_str(), &status) == 0, "stat failed for name={}", name);
    if (std::exchange(known_inodes_[path], status.st_ino) != status.st_ino) paths.push_back(path);
  }
  return paths;
}

void FileShipper::skip_appended_segments() { list_new_files(); }

void FileShipper::ship_new_files() {
  for (const std::filesystem::path& path : list_new_files()) {
    const Stopwatch stopwatch;
    const auto source = unwrap_result(file_system_.open_file(path, OpenMode::kExisting));
    const auto target = unwrap_result(file_system_.open_file(journal_directory_ + "/shipped", OpenMode::kTruncate));
    for (const Extent part : journal::split_extent({0, std::filesystem::file_size(path)}, kMebibyte)) {
      const Buffer bytes = Buffer::allocate(part.length);
      unwrap_result(source->read(part.offset, bytes.get_span()));
      unwrap_result(target->write(part.offset, channel_.transfer(bytes.get_span()).get_span()));
    }
    unwrap_result(target->sync());
    cpu_seconds_ += stopwatch.get_cpu_seconds();
  }
}

void FileShipper::print_costs(double computing_cpu_seconds) const {
  fmt::print("a backup's index and encoding: computed in {:.2f} CPU s, or shipped in {:.2f} CPU s and {:.0f} MB\n",
             computing_cpu_seconds, cpu_seconds_, static_cast<double>(channel_.get_transferred_bytes()) * 1e-6);
}

}  // namespace tidemark::bench
