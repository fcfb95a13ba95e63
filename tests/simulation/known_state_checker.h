// Checks that a production volume is served and replicated only with content that the model can account for.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// It uses only the exports, the admin interface and the volumes' files. Every check aborts on a violation.
class KnownStateChecker {
 public:
  // A volume whose files were replaced, or whose restore was interrupted.
  struct Suspect {
    // Whether the group may replicate this content without `volume accept`.
    ContentPredicate is_current;
    // Whether `volume accept --keep recovery` may produce this content.
    ContentPredicate is_recoverable;
    // If set, `volume accept --keep production` must hold such content.
    ContentPredicate is_offered;
    // A replaced disk may count as current until it is compared. The host knows of an interrupted restore.
    bool may_be_served = false;
  };

  // `simulation` must outlive the checker.
  explicit KnownStateChecker(Simulation& simulation) : simulation_(simulation) {}

  void add_suspect(const std::string& volume, Suspect suspect) { suspects_[volume] = std::move(suspect); }
  void remove_suspect(const std::string& volume) { suspects_.erase(volume); }
  // Returns nullptr if the volume is not suspect.
  const Suspect* find_suspect(const std::string& volume) const;

  // Reads each suspect volume that its host serves.
  Task<> check_served_volumes();
  // Runs `volume accept` for each suspect volume that status names as refused, until the group replicates every volume
  // with known content. Returns that content for the volumes that were suspect. No client may write meanwhile.
  Task<Image> resolve_suspects();

 private:
  struct Choice {
    std::string keep;  // The argument of `volume accept`.
    ContentPredicate is_chosen;
  };

  Task<bool> have_comparisons_ended();
  Task<> accept_refused_volumes(Json status);
  std::optional<std::string> find_unknown_volume();

  Simulation& simulation_;
  std::map<std::string, Suspect> suspects_;
  std::map<std::string, Choice> choices_;  // For each refused volume.
};

}  // namespace tidemark::simulation
