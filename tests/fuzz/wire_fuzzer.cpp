// Parses arbitrary bytes as a channel: the preamble, the message framing and the RPC frames.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/input_stream.h"
#include "io/network/channel_framing.h"
#include "rpc/frame.h"
#include "support/scheduler.h"

namespace tidemark {
namespace {

// A frame that is accepted must encode to the same bytes.
void check_frame(const Buffer& message) {
  const Result<Frame> frame = parse_frame(message);
  if (!frame) return;
  const Buffer encoded =
      concatenate_buffers(encode_frame(frame->header, {frame->message.body, {frame->message.payload}}));
  TIDEMARK_CHECK(std::ranges::equal(encoded.get_span(), message.get_span()), "call_id={}", frame->header.call_id);
}

Task<Status> read_channel(ByteStream& stream, bool has_preamble) {
  if (has_preamble) CO_RETURN_IF_ERROR(co_await read_preamble(stream));
  while (true) {
    CO_ASSIGN_OR_RETURN(const Buffer message, co_await read_message(stream));
    check_frame(message);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  check_frame(Buffer::copy_from({data, size}));
  FuzzedDataProvider provider(data, size);
  const bool has_preamble = provider.ConsumeBool();
  const size_t maximum_read_bytes = provider.PickValueInArray<size_t>({SIZE_MAX, 3});
  InputStream stream(provider.ConsumeRemainingBytesAsString(), maximum_read_bytes);
  std::ignore = Scheduler(0).run_until_complete(read_channel(stream, has_preamble));
  return 0;
}

}  // namespace tidemark
