// Clocks, errors and resource handles shared by the tools. The tools report errors with exceptions.
#pragma once

#include <fmt/core.h>
#include <libnbd.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <ctime>
#include <memory>
#include <stdexcept>
#include <string>
#include <system_error>
#include <utility>

namespace tools {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

inline int64_t read_clock_ns(clockid_t clock = CLOCK_MONOTONIC) {
  timespec now{};
  clock_gettime(clock, &now);
  return now.tv_sec * kNanosecondsPerSecond + now.tv_nsec;
}

inline int64_t convert_to_nanoseconds(double seconds) { return static_cast<int64_t>(seconds * kNanosecondsPerSecond); }
inline double convert_to_seconds(int64_t nanoseconds) {
  return static_cast<double>(nanoseconds) / kNanosecondsPerSecond;
}

template <typename... Arguments>
[[noreturn]] void throw_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Returns `result`, or throws errno with `operation` as its context when `result` is negative.
template <typename Integer>
Integer check_system_call(Integer result, const std::string& operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(const FileDescriptor&) = delete;
  FileDescriptor& operator=(const FileDescriptor&) = delete;
  ~FileDescriptor() { close(descriptor_); }

  int get() const { return descriptor_; }

 private:
  int descriptor_;
};

struct NbdCloser {
  void operator()(nbd_handle* handle) const { nbd_close(handle); }
};
using NbdHandle = std::unique_ptr<nbd_handle, NbdCloser>;

inline NbdHandle create_nbd_handle() {
  NbdHandle handle(nbd_create());
  if (!handle) throw_error("nbd_create failed: {}", nbd_get_error());
  return handle;
}

}  // namespace tools
