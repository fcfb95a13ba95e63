// The only entry point to the conversions of what version 0.5.0 and earlier stored on a recovery appliance, apart from
// the journals; those convert themselves, see journal/legacy/migrator.h.
#pragma once

#include <map>

#include "control/child_streams.h"
#include "journal/journal_cache.h"
#include "protocol/catalog.pb.h"
#include "recovery/copy.pb.h"

namespace tidemark {

// Gives each image with overlays in `copy_directory` the directory of a child stream. Blocks briefly.
Status detach_overlays(FileSystem& file_system, const std::string& copy_directory);

// Whether the directory of a child stream still needs convert_child_copy. Blocks briefly.
bool is_child_unconverted(FileSystem& file_system, const std::string& child_directory);

// Turns such a directory into a copy, unless it has no overlays. Its state file commits the conversion. Blocks.
Status convert_child_copy(const journal::Directory& directory, StreamId stream_id);

// Returns the state that every converted copy of `stream_id` begins with.
pb::StoredCopyState make_converted_state(StreamId stream_id);

// Returns the position that a converted copy must have reached, if the parent's checkpoint is of an earlier version and
// records a write to the image.
std::optional<StreamPosition> find_converted_checkpoint(const ControlMirror& mirror, const ChildStream& child);

// These two handle the files `etcd-progress` and `specifications`, and block. The catalogs, by group id, are partial,
// but suffice to refuse an old etcd.
Result<std::map<uint64_t, pb::StoredCatalog>> read_legacy_catalogs(FileSystem& file_system,
                                                                   const std::string& data_directory);
// Replaces both files by an `etcd-progress` with which release 0.5.0 refuses every etcd that has one of `group_names`,
// by id. Release 0.6.0 reads no progress from it. Without any group, it only removes the files.
Status replace_legacy_catalogs(FileSystem& file_system, const std::string& data_directory,
                               const std::map<uint64_t, std::string>& group_names);

}  // namespace tidemark
