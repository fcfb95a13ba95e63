// A *suffix* is a journal that begins at some position of its stream, and lacks everything before. It takes appends and
// trims, but has no readable image until its *base*, a journal that ends at that position, is attached to it.
#pragma once

#include "journal/view.h"

namespace tidemark::journal {

// Returns the layout of the whole stream, with the files of `base` at their present paths. Every batch of `base` must
// be indexed. kUnavailable if it may succeed after more appends or maintenance; any other error needs another base.
Result<Layout> combine_layouts(const View& base, const View& suffix);

// Durably adds a hard link in `directory` for each file of `layout` that is elsewhere, and makes `layout` use those.
Status link_layout_files(const Directory& directory, Layout& layout);

}  // namespace tidemark::journal
