// Opens images at offered points and checks them against the histories.
#pragma once

#include "simulation/deployment.h"

namespace tidemark::simulation {

struct OpenImage {
  std::string id;
  Gsn point;
  Json time;
  Image content;
};

// Every check aborts on a violation. Operations are repeated while faults make them fail.
class PointChecker {
 public:
  // The references must outlive the checker.
  PointChecker(Deployment& deployment, const Settings& settings, SeededRandom& random, EventCounter& counter)
      : deployment_(deployment), settings_(settings), random_(random), counter_(counter) {}

  // Points of `generation` and later ones belong to `history`. With nullptr, their content is not yet known.
  void set_history(uint32_t generation, const History* history) { histories_[generation] = history; }
  // The images at `point` and later ones must include `volumes`.
  void require_volumes(Gsn point, NameSet volumes) { required_volumes_[point] = std::move(volumes); }
  // The image at `point` must hold every write that was acknowledged before `tick`.
  void require_tick(Gsn point, Tick tick);
  // A restore takes effect at an unknown time between these two calls, so no point is required to hold it earlier.
  void begin_restore() { restores_.push_back({counter_.take_tick(), kNever}); }
  void end_restore();
  // Returns a tick before which every acknowledged write is in the image at `point`, which has been checked.
  Tick get_earliest_tick(Gsn point) const { return points_.at(point).earliest_tick; }
  // Returns the ticks at which the volumes can have had the content of `image`, or nullopt if its history is unknown.
  std::optional<TickRange> find_cut_ticks(const OpenImage& image) const;
  void forget_offers() { offered_ranges_.clear(); }

  // Records that an admin result has named `point` as offered.
  void record_offer(Gsn point) { record_range(point, point); }

  // Opens, reads and checks an image. Returns nullopt if the point was trimmed or, unless it is known to have been
  // offered, if it is not offered.
  Task<std::optional<OpenImage>> open_image(std::string when, std::string excluded_host = "");
  Task<> close_image(std::string image_id);
  // Like open_image, and closes it.
  Task<std::optional<OpenImage>> check_point(std::string when, std::string excluded_host = "");
  // For an image that was read in another way.
  void check_image(Gsn point, const Image& content, const std::string& excluded_host);
  // Connects to a volume of an open image at its current URI.
  Task<Result<std::shared_ptr<VolumeConnection>>> connect_to_image(std::string image_id, std::string volume);

  // Returns a point that `point list` has offered, or nullopt if there is none yet.
  Task<std::optional<Gsn>> draw_offered_point();
  // Runs one of the checks below, or checks one offered point.
  Task<> run_random_check();
  // P1 in asynchronous mode: without the flag, the latest point holds every write that is older than the limit.
  Task<> check_lag_flag();
  // Checks the first and the last point of a sample of the ranges.
  Task<> check_range_ends();
  // Checks that every point that was ever offered is still offered or is below the trim point.
  Task<> check_offers_retained();

 private:
  struct CheckedPoint {
    std::optional<Image> content;
    Tick earliest_tick = 0;     // It holds every write that was acknowledged before this.
    Tick latest_tick = kNever;  // It holds no write that was issued after this.
  };
  using RangeMap = std::map<Gsn, Gsn>;  // From the first point of a range to the last.

  Task<> check_neighboring_points();
  Task<> check_listed_write();
  Task<> check_time_resolution(Json write);
  Task<RangeMap> list_ranges();
  Task<Result<Image>> read_image(Json volumes);
  Task<Result<Json>> find_image_volumes(std::string image_id);
  void record_range(Gsn first, Gsn last);
  bool was_offered(Gsn point) const;

  Deployment& deployment_;
  const Settings& settings_;
  SeededRandom& random_;
  EventCounter& counter_;
  std::map<uint32_t, const History*> histories_;
  std::map<Gsn, NameSet> required_volumes_;
  std::map<Gsn, CheckedPoint> points_;
  RangeMap offered_ranges_;
  std::vector<TickRange> restores_;
};

}  // namespace tidemark::simulation
