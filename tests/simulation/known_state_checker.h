// Checks that a production volume is served and replicated only with content that the model can account for.
#pragma once

#include "simulation/simulation.h"

namespace tidemark::simulation {

// It uses only the exports, the admin interface and the volumes' files. Every check aborts on a violation.
class KnownStateChecker {
 public:
  // An asynchronous volume's old file. If the host has lost its evidence, a client's unreplicated writes of the same
  // content would have left the same files; see journal/bugs/old_disk_replicated_async.md.
  struct OldFile {
    // Whether `content` differs from `newer_content` only in marked cells.
    bool is_hidden_by_marks(const VolumeImage& newer_content) const;

    VolumeImage content;
    VolumeImage replaced_content;
    std::vector<bool> is_cell_marked;
    std::function<bool()> has_lost_evidence;
  };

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
    std::optional<OldFile> old_file;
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
    ContentPredicate is_overwritten;  // If set, such content must be preserved.
  };

  Task<bool> have_comparisons_ended();
  Task<> accept_refused_volumes(Json status);
  Task<> accept_resynced_old_file(std::string volume);
  std::optional<std::string> find_unknown_volume();

  Simulation& simulation_;
  std::map<std::string, Suspect> suspects_;
  std::map<std::string, Choice> choices_;  // For each refused volume.
};

}  // namespace tidemark::simulation
