// Checks that content which a workflow overwrites or abandons stays readable in a held bookmark or a salvage image.
#pragma once

#include "simulation/deployment.h"

namespace tidemark::simulation {

// It uses only the admin interface, and reads whole images. Every check aborts on a violation.
class PreservationChecker {
 public:
  // `deployment` must outlive the checker.
  explicit PreservationChecker(Deployment& deployment) : deployment_(deployment) {}

  // Requires the preservation of what `volume` held at some tick of `window`. `cause` names the workflow that
  // destroys it. `history` must live until the next check_requirements. A volume of zeros needs no preservation.
  void add_requirement(const History& history, const std::string& volume, TickRange window, std::string cause) {
    add_requirement(volume, match_history(history, volume, window), std::move(cause));
  }
  void add_requirement(std::string volume, ContentPredicate is_expected, std::string cause);
  // For content that the simulation itself destroys, or that a cancelled workflow has left alone.
  void remove_requirements(const std::string& volume, const std::string& cause);

  // Each requirement must be met by a held image or by one of `unheld_images`, to which normal retention applies.
  Task<> check_requirements(std::vector<Image> unheld_images = {});
  // Whether a held bookmark whose name starts with `prefix` has such content. That then counts as a met requirement.
  Task<bool> find_held_bookmark(std::string prefix, std::string volume, ContentPredicate is_expected);
  // For a site that is replaced by an empty one.
  void forget_held_images() { needed_images_.clear(); }
  // The held images that met a requirement must still be held, and unchanged.
  Task<> check_held_images();

 private:
  struct Requirement {
    std::string volume;
    ContentPredicate is_expected;
    std::string cause;
  };
  // The admin operation that opens a held image, and its arguments.
  using Opener = std::pair<std::string, Json>;

  Task<std::vector<Opener>> list_held_images();
  Task<std::optional<Image>> read_held_image(Opener opener);
  bool remove_met_requirements(const Image& image);

  Deployment& deployment_;
  std::vector<Requirement> requirements_;
  std::map<Opener, Image> needed_images_;
};

}  // namespace tidemark::simulation
