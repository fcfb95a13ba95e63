// NBD servers in memory, and the kernel's side of a connection to them.
#pragma once

#include "attach/nbd_client.h"
#include "base/object_bytes.h"
#include "nbd/nbd_protocol.h"
#include "nbd/nbd_server.h"
#include "support/memory_export_catalog.h"
#include "support/system_runtime_fixture.h"

namespace tidemark::attach {

class AttachFixture : public SystemRuntimeFixture {
 protected:
  std::string get_address(const std::string& name) const { return "unix:" + (directory / name).native(); }

  std::unique_ptr<NbdServer> start_server(const std::string& name, ExportCatalog& exports) {
    return get_value(NbdServer::start(*runtime, get_address(name), exports));
  }

  // The request's cookie is its offset.
  void send_request(ByteStream& stream, nbd::Command command, uint64_t offset, const std::string& data) {
    std::string message;
    nbd::append_fields(message, nbd::Request{nbd::kRequestMagic, 0, command, offset, offset, data.size()});
    if (command == nbd::kCommandWrite) message += data;
    get_value(run_task(write_bytes(stream, to_bytes(message))));
  }

  // Returns the cookie of a successful reply.
  uint64_t receive_reply(ByteStream& stream) {
    nbd::SimpleReply reply{};
    get_value(run_task(run_with_timeout(*runtime, kTimeout, read_exactly(stream, get_mutable_object_bytes(reply)))));
    EXPECT_EQ(reply.error, 0U);
    return reply.cookie;
  }

  void expect_content(ByteStream& stream, uint64_t offset, const std::string& expected_data) {
    send_request(stream, nbd::kCommandRead, offset, expected_data);
    EXPECT_EQ(receive_reply(stream), offset);
    const Buffer data = Buffer::allocate(expected_data.size());
    get_value(run_task(read_exactly(stream, data.get_span())));
    EXPECT_EQ(to_text(data.get_span()), expected_data);
  }

  void expect_working_connection(ByteStream& stream) {
    const std::string data = std::to_string(runtime->generate_random());
    send_request(stream, nbd::kCommandWrite, 512, data);
    EXPECT_EQ(receive_reply(stream), 512U);
    expect_content(stream, 512, data);
  }

  MemoryExportCatalog catalog{kMebibyte};
};

}  // namespace tidemark::attach
