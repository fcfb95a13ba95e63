#include "archive/block_reader.h"

#include <bit>
#include <ranges>

#include "archive/object_format.h"
#include "base/checksum.h"
#include "base/run_all.h"
#include "base/units.h"

namespace tidemark::archive::detail {
namespace {

constexpr uint64_t kMaximumRequestBytes = 4 * kMebibyte;
// Transferring this much takes less time than another request's latency.
constexpr uint64_t kMaximumSkippedBytes = 256 * kKibibyte;

// It includes the decoder, so that a forged reference cannot return a block of another type.
std::array<uint64_t, 2> compute_cache_key(const pb::BlockReference& reference, BlockDecoder decode_block) {
  auto key = std::bit_cast<std::array<uint64_t, 2>>(compute_content_hash(to_bytes(reference.SerializeAsString())));
  key[1] ^= std::bit_cast<uintptr_t>(decode_block);
  return key;
}

uint64_t get_end_offset(const pb::BlockReference& reference) { return reference.offset() + reference.length(); }

// The blocks of one request, in ascending order.
struct BlockRequest {
  bool can_include(const pb::BlockReference& next) const {
    const pb::BlockReference& last = references.back();
    return next.object_key() == last.object_key() && next.object_version() == last.object_version() &&
           next.offset() >= get_end_offset(last) && next.offset() - get_end_offset(last) <= kMaximumSkippedBytes &&
           get_end_offset(next) - references.front().offset() <= kMaximumRequestBytes;
  }

  std::vector<pb::BlockReference> references;
  std::vector<DecodedBlock*> destinations;
};

Result<std::vector<DecodedBlock>> decode_blocks(const std::shared_ptr<const Keyring>& keyring,
                                                const std::vector<pb::BlockReference>& references, const Buffer& bytes,
                                                BlockDecoder decode_block) {
  std::vector<DecodedBlock> blocks;
  for (const pb::BlockReference& reference : references) {
    const ByteSpan suffix =
        bytes.get_span().subspan(std::min(bytes.size(), reference.offset() - references.front().offset()));
    ASSIGN_OR_RETURN(
        const Buffer content,
        open_block(*keyring, reference, suffix.first(std::min<size_t>(suffix.size(), reference.length()))));
    ASSIGN_OR_RETURN(blocks.emplace_back(), decode_block(content, reference));
  }
  return blocks;
}

Task<Result<std::vector<DecodedBlock>>> read_version(Archive archive, const BlockRequest& request, ObjectId id,
                                                     BlockDecoder decode_block) {
  const uint64_t offset = request.references.front().offset();
  const Extent range{offset, std::max<uint64_t>(1, get_end_offset(request.references.back()) - offset)};
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await archive.store->read_object(std::move(id), range));
  co_return co_await run_job(archive.runtime,
                             std::bind_front(decode_blocks, archive.keyring, request.references, bytes, decode_block));
}

// A copy of an object has another version. As for a commit, the oldest authentic one counts.
Task<Result<std::vector<DecodedBlock>>> read_named_version_or_copy(Archive archive, const BlockRequest& request,
                                                                   BlockDecoder decode_block) {
  const ObjectId id{request.references.front().object_key(), request.references.front().object_version()};
  Result<std::vector<DecodedBlock>> blocks = co_await read_version(archive, request, id, decode_block);
  if (!has_error_code(blocks, ErrorCode::kNotFound)) co_return blocks;
  CO_ASSIGN_OR_RETURN(const std::vector<ListedObject> versions, co_await archive.store->list_versions(id.key));
  for (const ListedObject& version : std::views::reverse(versions)) {
    if (version.creation_time > archive.as_of_time) continue;
    blocks = co_await read_version(archive, request, version.id, decode_block);
    if (blocks || !is_damage(blocks.error())) break;
  }
  co_return blocks;
}

Task<Status> run_request(Archive archive, BlockRequest request, Caching caching, BlockDecoder decode_block) {
  CO_ASSIGN_OR_RETURN(const std::vector<DecodedBlock> blocks,
                      co_await read_named_version_or_copy(archive, request, decode_block));
  for (size_t index = 0; index < blocks.size(); ++index) {
    *request.destinations[index] = blocks[index];
    if (caching == Caching::kBypass) continue;
    const auto key = compute_cache_key(request.references[index], decode_block);
    archive.cache->insert(key[0], key[1], blocks[index].value, blocks[index].memory_bytes);
  }
  co_return Status();
}

}  // namespace

Task<Result<std::vector<DecodedBlock>>> read_blocks(Archive archive, std::vector<pb::BlockReference> references,
                                                    Caching caching, BlockDecoder decode_block) {
  std::vector<DecodedBlock> blocks(references.size());
  std::vector<BlockRequest> requests;
  for (size_t index = 0; index < references.size(); ++index) {
    if (caching == Caching::kUse) {
      const auto key = compute_cache_key(references[index], decode_block);
      blocks[index].value = archive.cache->find(key[0], key[1]).value_or(nullptr);
      if (blocks[index].value) continue;
    }
    if (requests.empty() || !requests.back().can_include(references[index])) requests.emplace_back();
    requests.back().references.push_back(std::move(references[index]));
    requests.back().destinations.push_back(&blocks[index]);
  }
  std::vector<Task<Status>> tasks;
  tasks.reserve(requests.size());
  for (BlockRequest& request : requests)
    tasks.push_back(run_request(archive, std::move(request), caching, decode_block));
  CO_RETURN_IF_ERROR(co_await run_all(std::move(tasks)));
  co_return blocks;
}

}  // namespace tidemark::archive::detail
