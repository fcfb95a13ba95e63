#include "simulation/preservation_checker.h"

#include "base/log.h"
#include "coordinator/workflows/exclusion_holds.h"

namespace tidemark::simulation {

void PreservationChecker::add_requirement(std::string volume, ContentPredicate is_expected, std::string cause) {
  if (is_expected(VolumeImage(deployment_.get_layout(volume).get_cell_count(), kZerosId))) return;
  spdlog::info("simulation_preservation_required volume={} cause={:?}", volume, cause);
  requirements_.push_back({std::move(volume), std::move(is_expected), std::move(cause)});
}

void PreservationChecker::remove_requirements(const std::string& volume, const std::string& cause) {
  std::erase_if(requirements_,
                [&](const Requirement& entry) { return entry.volume == volume && entry.cause == cause; });
}

Task<> PreservationChecker::check_requirements(std::vector<Image> unheld_images) {
  for (const Image& image : unheld_images) remove_met_requirements(image);
  if (requirements_.empty()) co_return;
  const std::vector<Opener> openers = co_await list_held_images();
  for (auto opener = openers.rbegin(); opener != openers.rend() && !requirements_.empty(); ++opener) {
    const std::optional<Image> image = co_await read_held_image(*opener);
    if (image && remove_met_requirements(*image)) needed_images_.emplace(*opener, *image);
  }
  TIDEMARK_CHECK(requirements_.empty(), "{} has destroyed the content of volume={}; held_images={}",
                 requirements_.front().cause, requirements_.front().volume, Json(openers).dump());
  TIDEMARK_PROBE("simulation_preservation_checked");
}

Task<bool> PreservationChecker::find_held_bookmark(std::string prefix, std::string volume,
                                                   ContentPredicate is_expected) {
  for (const Opener& opener : co_await list_held_images()) {
    if (!opener.second.value("at", "").starts_with(prefix)) continue;
    const std::optional<Image> image = co_await read_held_image(opener);
    if (!image || !image->contains(volume) || !is_expected(image->at(volume))) continue;
    needed_images_.emplace(opener, *image);
    co_return true;
  }
  co_return false;
}

Task<> PreservationChecker::check_held_images() {
  for (const auto& [opener, expected] : needed_images_) {
    const std::optional<Image> image = co_await read_held_image(opener);
    TIDEMARK_CHECK(image == expected, "the held image of operation={} arguments={} {}", opener.first,
                   opener.second.dump(), image ? "has changed" : "is lost");
  }
}

Task<std::vector<PreservationChecker::Opener>> PreservationChecker::list_held_images() {
  // A failover does not wait for the copies of an excluded host. Their holds follow when they return.
  const auto has_deferred_hold = [this] {
    return std::ranges::any_of(deployment_.get_coordinator_state().exclusions(), coordinator::has_deferred_holds);
  };
  while (has_deferred_hold()) co_await sleep_for(deployment_.get_runtime(), kRetryInterval);
  std::vector<Opener> openers;
  const Json bookmarks = co_await deployment_.execute_until_success("bookmark.list");
  for (const Json& bookmark : bookmarks.at("bookmarks")) {
    if (bookmark.at("hold_remaining_seconds") == 0) continue;
    Json arguments = {{"at", bookmark.at("name")}};
    if (bookmark.contains("excluded_hosts")) arguments["exclude_hosts"] = bookmark.at("excluded_hosts");
    openers.emplace_back("image.open", std::move(arguments));
  }
  const Json salvages = co_await deployment_.execute_until_success("salvage.list");
  for (const Json& salvage : salvages.at("salvages")) {
    openers.emplace_back("salvage.open", Json{{"salvage", salvage.at("salvage")}});
  }
  co_return openers;
}

Task<std::optional<Image>> PreservationChecker::read_held_image(Opener opener) {
  while (true) {
    const Result<Json> opened = co_await deployment_.execute(opener.first, opener.second);
    const bool is_missing =
        has_error_code(opened, ErrorCode::kNotFound) && !deployment_.is_group_missing(opened.error());
    if (has_error_code(opened, ErrorCode::kPointNotOffered) || is_missing) {
      co_return std::nullopt;
    }
    if (opened) {
      Result<Image> image = co_await deployment_.read_volumes(opened->at("volumes"));
      const Json arguments = {{"image", opened->at("image")}};
      std::ignore = co_await deployment_.execute_with_retries("image.close", arguments, ErrorCode::kNotFound);
      if (image) co_return std::move(*image);
      spdlog::info("simulation_image_unreadable image={} error={}", opener.second.dump(), image.error().message);
    }
    co_await sleep_for(deployment_.get_runtime(), kRetryInterval);
  }
}

bool PreservationChecker::remove_met_requirements(const Image& image) {
  const auto is_met = [&image](const Requirement& entry) {
    const auto content = image.find(entry.volume);
    return content != image.end() && entry.is_expected(content->second);
  };
  return std::erase_if(requirements_, is_met) > 0;
}

}  // namespace tidemark::simulation
