// Fetches, verifies and decodes blocks. Neighbouring blocks of one object share a request.
#pragma once

#include <vector>

#include "archive/archive.h"
#include "archive/archive.pb.h"

namespace tidemark::archive {

// kBypass is for scans, which would evict everything, and for checks of what the store holds.
enum class Caching : uint8_t { kUse, kBypass };

namespace detail {

struct DecodedBlock {
  std::shared_ptr<const void> value;
  uint64_t memory_bytes = 0;
};
using BlockDecoder = Result<DecodedBlock> (*)(const Buffer& content, const pb::BlockReference& reference);

Task<Result<std::vector<DecodedBlock>>> read_blocks(Archive archive, std::vector<pb::BlockReference> references,
                                                    Caching caching, BlockDecoder decode_block);

}  // namespace detail

// Any block whose content is authentic.
struct VerifiedBlock {
  static Result<VerifiedBlock> decode_block(const Buffer& /*content*/, const pb::BlockReference& /*reference*/) {
    return {};
  }
  static uint64_t get_memory_bytes() { return 0; }
};

// `Block` has a static `decode_block(content, reference)`, which runs in a job, and `get_memory_bytes()`.
template <typename Block>
Task<Result<std::vector<std::shared_ptr<const Block>>>> read_blocks(Archive archive,
                                                                    std::vector<pb::BlockReference> references,
                                                                    Caching caching) {
  constexpr detail::BlockDecoder kDecoder = [](const Buffer& content,
                                               const pb::BlockReference& reference) -> Result<detail::DecodedBlock> {
    ASSIGN_OR_RETURN(Block block, Block::decode_block(content, reference));
    const uint64_t memory_bytes = block.get_memory_bytes();
    return detail::DecodedBlock{std::make_shared<Block>(std::move(block)), memory_bytes};
  };
  CO_ASSIGN_OR_RETURN(const auto decoded,
                      co_await detail::read_blocks(archive, std::move(references), caching, kDecoder));
  std::vector<std::shared_ptr<const Block>> blocks;
  blocks.reserve(decoded.size());
  for (const detail::DecodedBlock& block : decoded)
    blocks.push_back(std::static_pointer_cast<const Block>(block.value));
  co_return blocks;
}

}  // namespace tidemark::archive
