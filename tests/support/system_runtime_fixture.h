// The base of tests that use real threads, files, sockets and certificates.
#pragma once

#include <gtest/gtest.h>
#include <netinet/in.h>

#include "certificates/authority.h"
#include "io/execution/system_runtime.h"
#include "io/files/file_descriptor.h"
#include "io/network/socket.h"
#include "support/temporary_directory.h"

namespace tidemark {

// Aborts on an error.
template <typename T>
T get_value(Result<T> result) {
  TIDEMARK_CHECK(result.has_value(), "{}", result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// Returns a loopback address whose port was free.
inline std::string find_free_address() {
  const FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof(address);
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  TIDEMARK_CHECK(bind(descriptor.get(), generic_address, length) == 0, "errno={}", errno);
  getsockname(descriptor.get(), generic_address, &length);
  return fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
}

// `runtime` has the appliance certificate "node".
class SystemRuntimeFixture : public TemporaryDirectoryTest {
 protected:
  static constexpr Duration kTimeout = 60s;

  void SetUp() override {
    TemporaryDirectoryTest::SetUp();
    runtime = get_value(SystemRuntime::create(issue_certificate("appliance", "node")));
  }

  TlsFiles issue_certificate(const std::string& role, const std::string& name,
                             Duration validity = kDefaultCertificateValidity,
                             const std::string& authority = "authority", const std::string& host = "127.0.0.1") {
    if (!std::filesystem::exists(directory / authority)) get_value(create_authority(directory / authority));
    TlsFiles files = get_value(tidemark::issue_certificate(
        directory / authority, {.role = role, .name = name, .hosts = {host}, .validity = validity}, directory / name));
    files.authority_path = directory / "authority" / "authority.crt";
    return files;
  }

  template <typename T>
  T run_task(Task<T> task) {
    return runtime->run_until_complete(std::move(task));
  }

  // Runs the event loop while `function` blocks on a worker thread.
  void run_on_worker(const std::function<void()>& function) {
    run_task(run_job(*runtime, [&function] { return function(), true; }));
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& predicate) {
    const MonotonicTime deadline = runtime->get_monotonic_time() + kTimeout;
    while (!predicate() && runtime->get_monotonic_time() < deadline) run_task(sleep_for(*runtime, 1ms));
    return predicate();
  }

  std::unique_ptr<Socket> connect_socket(const std::string& address) {
    return get_value(run_task(Socket::connect(runtime->get_event_loop(), address)));
  }

  // Returns everything that the peer sends before it closes the connection.
  std::string read_until_closed(ByteStream& stream) {
    std::string text;
    std::array<uint8_t, 4096> buffer{};
    while (true) {
      const Result<size_t> byte_count = run_task(run_with_timeout(*runtime, kTimeout, stream.read_some(buffer)));
      EXPECT_FALSE(has_error_code(byte_count, ErrorCode::kTimeout));
      if (!byte_count) return text;
      text += to_text(ByteSpan(buffer).first(*byte_count));
    }
  }

  std::unique_ptr<SystemRuntime> runtime;
};

}  // namespace tidemark
