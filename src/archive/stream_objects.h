// The keys of a stream's objects, and which of them are needed.
#pragma once

#include "archive/stream_view.h"

namespace tidemark::archive {

// Appended to the key of a checkpoint, whose loss would make every span of its stream unreadable.
inline constexpr std::string_view kCheckpointCopySuffix = "-copy";

enum class ObjectKind : uint8_t { kLog, kIndex, kSnapshot, kCheckpoint };

// A deposed writer can repeat an identifier, but not with the same `writer_id`.
std::string format_object_key_prefix(const std::string& stream_directory, SpanId id, ObjectKind kind,
                                     uint64_t writer_id);

// Attributes listed objects to the spans of a stream, in memory that does not depend on their number.
class ObjectInventory {
 public:
  explicit ObjectInventory(const pb::ArchivedStream& stream);

  // Returns the span that needs the object.
  std::optional<SpanId> find_span(const std::string& key) const;
  void add_object(const ListedObject& object);
  // Whether the added objects have at least the size of `span`.
  bool is_complete(const Span& span) const;

 private:
  struct LogRange {
    SpanId first_log_id;
    SpanId span_id;
  };

  std::map<SpanId, uint64_t> listed_bytes_;
  std::map<SpanId, LogRange> log_ranges_;  // By the last log of each.
};

// The objects that one manifest, or any later one, can need.
class RequiredObjects {
 public:
  // `other_ids` are those of the unfinished uploads. `next_id` is the lowest that has not been used.
  RequiredObjects(const pb::ArchivedStream& stream, const pb::BlockReference& checkpoint, uint64_t sequence_number,
                  std::set<SpanId> other_ids, SpanId next_id);

  // True for a key that Tidemark does not create.
  bool contains(const std::string& key) const;

 private:
  uint64_t sequence_number_;
  std::set<SpanId> ids_;
  SpanId next_id_;
  ObjectInventory inventory_;
  std::set<std::string> keys_;
};

}  // namespace tidemark::archive
