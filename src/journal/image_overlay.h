// The private copy-on-write storage of one volume of a writable test image.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/file_system.h"

namespace tidemark {

class JournalCache;

// Every method blocks and is thread-safe, except as noted. A write is durable after the next `flush`. After a power
// loss, each 4 KiB block holds its content at the last flush or a later one. No method returns bytes that fail their
// checksum: it returns kCorruption. After a failed write or sync, writes and flushes fail until the overlay is opened
// again.
class ImageOverlay {
 public:
  // Reads the immutable image under the overlay. It is called concurrently, and possibly for bytes past the end of the
  // volume, up to the next multiple of 4 KiB.
  using BaseReader = std::function<Status(uint64_t offset, MutableByteSpan destination)>;

  // The blocks that one unit of metadata describes.
  static constexpr uint64_t kSectorBytes = uint64_t{256} << 10;

  // Consecutive written blocks of one kind. The extent is empty at the end of the overlay.
  struct Run {
    Extent extent;
    Buffer data;  // Empty for zeros and for lost blocks.
    bool is_lost = false;
  };

  // Opens or creates the overlay in `directory`, which holds nothing else. To delete it, remove the directory.
  static Result<std::shared_ptr<ImageOverlay>> open(FileSystem& file_system, const std::string& directory,
                                                    std::shared_ptr<JournalCache> cache, BaseReader read_base);

  virtual ~ImageOverlay() = default;

  virtual Status read(uint64_t offset, MutableByteSpan destination) = 0;
  virtual Status write(uint64_t offset, ByteSpan source) = 0;
  virtual Status write_zeros(Extent extent) = 0;
  virtual Status flush() = 0;
  // Reads of the aligned `extent` fail with kLostData until it is written again.
  virtual Status mark_lost(Extent extent) = 0;
  // Rewrites the block at `offset` if it is corrupt: with `source`, or as lost if that is empty. Returns false if
  // `source` does not have the block's checksum, and kCorruption if the block's metadata is damaged.
  virtual Result<bool> repair_block(uint64_t offset, ByteSpan source) = 0;
  // If the metadata of the kSectorBytes at the aligned `offset` is corrupt, makes `runs` the written blocks there.
  virtual Status replace_sector(uint64_t offset, std::span<const Run> runs) = 0;
  // Returns the extents in which reads have failed a checksum since the last call. Does no I/O.
  virtual std::vector<Extent> take_damaged_extents() = 0;
  // Returns a number that each flush of a change raises, so that files of an earlier state have a lower one. Call
  // load_revision once before it and before any write; that reads all metadata.
  // It returns false if some is corrupt, which leaves the revision unknown. check_files then covers all data.
  virtual Result<bool> load_revision() = 0;
  virtual uint64_t get_revision() = 0;
  // Reads the first run at or after the aligned `offset`, with at most `maximum_bytes` of data.
  virtual Result<Run> read_next_run(uint64_t offset, uint64_t maximum_bytes) = 0;
  // Returns the parts of the aligned `extent` that were never written.
  virtual Result<std::vector<Extent>> list_unwritten_extents(Extent extent) = 0;
  // Returns kCorruption if a file has been deleted or truncated since the overlay was opened.
  virtual Status check_files() = 0;

  // Returns the first `maximum_count` extents at or after `offset` that were written or zeroed, ascending and rounded
  // outwards to 4 KiB. An empty result means that there are no more.
  virtual Result<std::vector<Extent>> list_written_extents(uint64_t offset, size_t maximum_count) = 0;
  // Does no I/O and may be called on the runtime's thread.
  virtual uint64_t get_allocated_bytes() = 0;
};

}  // namespace tidemark
