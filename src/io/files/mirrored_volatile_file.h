// A VolatileFile that shares the fate of a file system which may hang.
#pragma once

#include "io/execution/runtime.h"

namespace tidemark {

// A store to a mapping on hung storage blocks in a page fault. So calls use `primary`, which is in memory, and a job
// copies it to `mirror` on that storage shortly afterwards. Use it on the runtime's thread. The initial content is:
// - that of `primary`, if `mirror` has the last copy;
// - zeros, if `primary` is new, because `mirror` may lack the last calls;
// - that of `displaced`, if `mirror` has its last copy;
// - otherwise that of `mirror`, which has lost its page cache or was replaced.
// `displaced`, which may be null, has kPrimaryBytes. It keeps the last calls of the previous mirror, which can return.
class MirroredVolatileFile final : public VolatileFile {
 public:
  static constexpr uint64_t kPrimaryBytes = kSizeBytes + 2 * sizeof(uint64_t);

  MirroredVolatileFile(Runtime& runtime, std::unique_ptr<VolatileFile> primary, std::unique_ptr<VolatileFile> mirror,
                       VolatileFile* displaced = nullptr);

  void read(uint64_t offset, MutableByteSpan destination) override { primary_->read(offset, destination); }
  void write(uint64_t offset, ByteSpan source) override;

 private:
  Task<> update_mirror();

  Runtime& runtime_;
  std::unique_ptr<VolatileFile> primary_;
  std::shared_ptr<VolatileFile> mirror_;
  bool is_mirror_outdated_ = false;
  TaskScope tasks_;
};

}  // namespace tidemark
