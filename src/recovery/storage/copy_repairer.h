// Repairs a copy's corrupt data from the other copies, or gives it up when every one has answered that it
// lacks that data.
#pragma once

#include <string>

#include "recovery/storage/copy_store.h"

namespace tidemark {

// The caller excludes the journal's other maintenance, and calls the methods that change state only while the store is
// ready. The arguments must outlive it.
class CopyRepairer {
 public:
  CopyRepairer(const LocalCopy& copy, CopyStore& store) : copy_(copy), store_(store) {}

  // Tells the journal whether to mark all corrupt data as lost. Returns whether there may be something to mark.
  bool update_loss_policy();
  // Reports the appearance and the end of lost blocks.
  void update_loss_problem();
  // Returns whether it repaired something or gave it up.
  Task<bool> repair_if_due();

  // Whether there is damage whose repair has not failed yet.
  bool has_new_damage() const { return store_.has_repair_request() && problem_.empty() && !store_.get_damage(); }
  uint64_t get_repair_count() const { return repair_count_; }
  // Empty unless the last repair failed.
  const std::string& get_problem() const { return problem_; }
  // Empty unless some blocks are lost.
  const std::string& get_loss_problem() const { return loss_problem_; }

 private:
  Task<Status> repair_damage(std::string request);
  Task<Status> repair_from_source(std::string source, std::string request);
  Task<bool> repair_from_parity();
  void record_repair(const std::string& source);
  Task<Status> repair_from_archive(std::string request);
  Task<Status> apply_repair(std::string source, std::string request, Buffer data);

  const LocalCopy& copy_;
  CopyStore& store_;
  uint64_t repair_count_ = 0;
  bool is_only_copy_ = false;  // At the last attempt, no other appliance had any data.
  bool has_new_loss_ = false;
  std::string problem_;
  std::string loss_problem_;
  MonotonicTime next_repair_time_;
};

}  // namespace tidemark
