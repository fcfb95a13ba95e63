// What an unfinished `plan run` has done, in a file beside the plan.
#pragma once

#include "cli/plans/plan_file.h"
#include "control/admin/admin_request.h"
#include "io/files/local_files.h"

namespace tidemark::cli {

// Adapts the steps of `report` to an edited `plan`, so that none runs twice: a group's step follows the group to its
// present tier, and the hooks of a renamed tier follow its groups.
void update_tier_names(const RecoveryPlan& plan, Json& report);

class PlanProgress {
 public:
  // An instance without a path stores nothing.
  explicit PlanProgress(Json report, Path path = {}) : report_(std::move(report)), path_(std::move(path)) {}

  Json& get_report() { return report_; }
  // Returns the record of a step, which has only its identity if it has not begun.
  Json get_step(const std::string& tier, const std::string& step, const std::string& group = "") const;
  // Durable on return. A failed record is kept beside its successor.
  Status save_step(const Json& record);
  Status save_report() const { return path_.empty() ? Status() : write_text_file(path_, serialize_json(report_)); }

 private:
  Json report_;
  Path path_;
};

}  // namespace tidemark::cli
