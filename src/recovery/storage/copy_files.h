// The open files of one copy.
#pragma once

#include <memory>
#include <string>

#include "journal/stream_journal.h"

namespace tidemark {

// Thread-safe.
class CopyFiles {
 public:
  // Blocks.
  static Result<std::shared_ptr<CopyFiles>> open(FileSystem& file_system, const std::string& copy_directory,
                                                 std::shared_ptr<JournalCache> cache) {
    ASSIGN_OR_RETURN(auto journal,
                     StreamJournal::open(file_system, get_journal_directory(copy_directory), std::move(cache)));
    return std::make_shared<CopyFiles>(std::move(journal));
  }
  static std::string get_journal_directory(const std::string& copy_directory) { return copy_directory + "/journal"; }

  explicit CopyFiles(std::shared_ptr<StreamJournal> journal) : journal_(std::move(journal)) {}

  StreamJournal& get_journal() const { return *journal_; }

 private:
  const std::shared_ptr<StreamJournal> journal_;
};

}  // namespace tidemark
