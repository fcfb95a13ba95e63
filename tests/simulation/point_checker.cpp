#include "simulation/point_checker.h"

#include <ranges>

#include "base/log.h"
#include "coordinator/points/image_cut.h"

namespace tidemark::simulation {
namespace {

// Returns the value of the greatest key that is at most `key`, or nullptr.
template <typename Map>
const Map::mapped_type* find_floor(const Map& map, const typename Map::key_type& key) {
  const auto next = map.upper_bound(key);
  return next == map.begin() ? nullptr : &std::prev(next)->second;
}

// The cells in which two images differ must be in one volume and hold one write.
void check_single_write(const OpenImage& before, const OpenImage& after) {
  std::set<std::pair<std::string, WriteId>> writes;
  for (const auto& [volume, content] : after.content) {
    if (!before.content.contains(volume)) continue;
    const VolumeImage& previous = before.content.at(volume);
    for (size_t cell = 0; cell < content.size(); ++cell) {
      if (content[cell] != previous[cell]) writes.emplace(volume, content[cell]);
    }
  }
  TIDEMARK_CHECK(writes.size() <= 1, "point={} and point={} differ by write_count={}", before.point, after.point,
                 writes.size());
}

}  // namespace

void PointChecker::require_tick(Gsn point, Tick tick) {
  for (const TickRange& restore : restores_) {
    if (restore.first <= tick && tick <= restore.last) tick = restore.first;
  }
  points_[point].earliest_tick = std::max(points_[point].earliest_tick, tick);
}

std::optional<TickRange> PointChecker::find_cut_ticks(const OpenImage& image) const {
  const History* history = *find_floor(histories_, get_generation(image.point.term));
  if (history == nullptr) return std::nullopt;
  TickRange ticks = history->check_image(image.content, {}, "the image at point=" + format_gsn(image.point));
  for (const TickRange& restore : restores_) {
    if (restore.first <= ticks.last && ticks.last <= restore.last) ticks.last = restore.last;
  }
  return ticks;
}

void PointChecker::end_restore() {
  if (!restores_.empty()) restores_.back().last = std::min(restores_.back().last, counter_.take_tick());
}

Task<std::optional<OpenImage>> PointChecker::open_image(std::string when, std::string excluded_host) {
  const Result<Gsn> requested = parse_gsn(when);
  const bool is_expected = requested && was_offered(*requested);
  Json arguments = {{"at", when}};
  if (!excluded_host.empty()) arguments["exclude_hosts"] = {excluded_host};
  const Result<Json> result =
      co_await deployment_.execute_with_retries("image.open", arguments, ErrorCode::kPointNotOffered);
  if (!result) {
    TIDEMARK_CHECK(!is_expected || *requested < deployment_.get_trim_point(),
                   "point={} was offered, is not below trim_point={} and is refused: {}", when,
                   deployment_.get_trim_point(), result.error().message);
    co_return std::nullopt;
  }
  OpenImage image{.id = result->at("image"), .point = get_point(result->at("point")), .time = result->at("time")};
  TIDEMARK_CHECK(!requested || *requested == image.point, "at={} opened point={}", when, image.point);
  const Tick open_tick = counter_.take_tick();
  Result<Image> content = co_await read_image(result->at("volumes"));
  while (!content) {
    spdlog::info("simulation_image_unreadable image={} error={}", image.id, content.error().message);
    co_await sleep_for(deployment_.get_runtime(), kRetryInterval);
    const Result<Json> volumes = co_await find_image_volumes(image.id);
    if (has_error_code(volumes, ErrorCode::kNotFound)) co_return co_await open_image(when, excluded_host);
    if (volumes) content = co_await read_image(*volumes);
  }
  image.content = std::move(*content);
  // A final cut is in no range. The scenario operator_sequence also checks its consistency.
  if (coordinator::is_final_cut_address(image.point)) {
    std::optional<Image>& first_content = points_[image.point].content;
    if (!excluded_host.empty()) co_return image;
    if (!first_content) first_content = image.content;
    TIDEMARK_CHECK(*first_content == image.content, "the final cut at point={} has changed", image.point);
    co_return image;
  }
  points_[image.point].latest_tick = std::min(points_[image.point].latest_tick, open_tick);
  check_image(image.point, image.content, excluded_host);
  co_return image;
}

Task<> PointChecker::close_image(std::string image_id) {
  std::ignore = co_await deployment_.execute_with_retries("image.close", {{"image", image_id}}, ErrorCode::kNotFound);
}

Task<std::optional<OpenImage>> PointChecker::check_point(std::string when, std::string excluded_host) {
  std::optional<OpenImage> image = co_await open_image(std::move(when), std::move(excluded_host));
  if (image) co_await close_image(image->id);
  co_return image;
}

Task<Result<std::shared_ptr<VolumeConnection>>> PointChecker::connect_to_image(std::string image_id,
                                                                               std::string volume) {
  CO_ASSIGN_OR_RETURN(const Json volumes, co_await find_image_volumes(image_id));
  const auto entry = std::ranges::find_if(volumes, [&](const Json& item) { return item.at("name") == volume; });
  TIDEMARK_CHECK(entry != volumes.end(), "image={} has lost volume={}", image_id, volume);
  co_return co_await deployment_.open_volume(*entry);
}

Task<std::optional<Gsn>> PointChecker::draw_offered_point() {
  const RangeMap ranges = co_await list_ranges();
  if (ranges.empty()) co_return std::nullopt;
  const auto [first, last] = random_.draw_boolean(0.3) ? *ranges.rbegin() : random_.draw_element(ranges);
  // Errors are most likely at the ends of a range.
  const uint64_t distance = random_.draw_below(std::min<uint64_t>(last.index - first.index, 4) + 1);
  co_return Gsn{first.term, random_.draw_choice({first.index, first.index + distance, last.index, last.index - distance,
                                                 random_.draw_between(first.index, last.index)})};
}

Task<> PointChecker::run_random_check() {
  const uint64_t percentile = random_.draw_below(100);
  if (percentile < 20) {
    co_await check_lag_flag();
  } else if (percentile < 25) {
    co_await check_listed_write();
  } else if (percentile < 30) {
    co_await check_neighboring_points();
  } else if (percentile < 40) {
    // The first volume's host is always in the group, so another one can be excluded.
    const VolumeLayout& layout = random_.draw_element(settings_.volumes);
    const bool may_exclude = layout.host != settings_.volumes.front().host && layout.is_initially_protected &&
                             !settings_.workflows.contains("remove_volume");
    co_await check_point("latest", may_exclude ? layout.host : "");
  } else if (percentile < 50 && !points_.empty()) {
    co_await check_point(format_gsn(random_.draw_element(points_).first));
  } else if (percentile < 55) {
    co_await check_point(fmt::format("{}ms ago", random_.draw_between(1, 5000)));
  } else if (const std::optional<Gsn> point = co_await draw_offered_point()) {
    co_await check_point(format_gsn(*point));
  }
}

Task<> PointChecker::check_range_ends() {
  constexpr double kSampleCount = 8;
  const RangeMap ranges = co_await list_ranges();
  for (const auto& [first, last] : ranges) {
    if (!random_.draw_boolean(kSampleCount / static_cast<double>(ranges.size()))) continue;
    co_await check_point(format_gsn(first));
    co_await check_point(format_gsn(last));
  }
}

Task<> PointChecker::check_offers_retained() {
  const RangeMap expected = offered_ranges_;
  const RangeMap current = co_await list_ranges();
  const Gsn trim_point = deployment_.get_trim_point();
  for (const auto& [first, last] : expected) {
    const Gsn* current_last = find_floor(current, std::max(first, trim_point));
    TIDEMARK_CHECK(last < trim_point || (current_last != nullptr && *current_last >= last),
                   "points {} to {} were offered and no longer are; trim_point={}", first, last, trim_point);
  }
}

Task<> PointChecker::check_neighboring_points() {
  const std::optional<Gsn> point = co_await draw_offered_point();
  if (!point || !was_offered({point->term, point->index - 1})) co_return;
  const std::optional<OpenImage> before = co_await check_point(format_gsn({point->term, point->index - 1}));
  const std::optional<OpenImage> after = co_await check_point(format_gsn(*point));
  if (before && after) check_single_write(*before, *after);
}

// The image at a listed write's point holds one write in exactly the listed extent.
Task<> PointChecker::check_listed_write() {
  const std::optional<Gsn> after = co_await draw_offered_point();
  if (!after) co_return;
  const Result<Json> result =
      co_await deployment_.execute("point.writes", {{"after", format_gsn(*after)}, {"limit", "3"}});
  if (!result || result->at("writes").empty()) co_return;
  const Json& write = result->at("writes").back();
  const Gsn point = get_point(write.at("point"));
  TIDEMARK_CHECK(point > *after, "point.writes after={} lists {}", *after, write.dump());
  co_await check_time_resolution(write);
  const std::optional<OpenImage> image = co_await check_point(format_gsn(point));
  if (!image) co_return;
  const VolumeLayout& layout = deployment_.get_layout(write.at("volume"));
  const Extent extent{write.at("offset"), write.at("length")};
  std::set<WriteId> ids;
  for (size_t cell = 0; cell < layout.get_cell_count(); ++cell) {
    if (layout.get_extent({cell, 1}).overlaps(extent)) ids.insert(image->content.at(layout.name)[cell]);
  }
  TIDEMARK_CHECK(ids.size() == 1, "the extent of {} holds write_count={} at its point", write.dump(), ids.size());
}

// A write's time resolves to a point that has the write, and whose own time is not later.
Task<> PointChecker::check_time_resolution(Json write) {
  const Result<Json> resolved = co_await deployment_.execute("point.resolve", {{"at", write.at("time")}});
  const Gsn point = get_point(write.at("point"));
  if (!resolved || settings_.faults.contains("clock") || point < deployment_.get_trim_point()) co_return;
  // The labels of a deposed sequencer can be later than those of its successor.
  if (resolved->contains("warnings") && !resolved->contains("earlier_by_seconds")) co_return;
  TIDEMARK_PROBE("simulation_time_resolution_checked");
  TIDEMARK_CHECK(get_point(resolved->at("point")) >= point && resolved->at("time") == write.at("time"),
                 "the time of write={} resolves to {}", write.dump(), resolved->dump());
}

Task<> PointChecker::check_lag_flag() {
  const Tick request_tick = counter_.take_tick();
  const Result<Json> status = co_await deployment_.get_status(random_.draw_choice({Site::kSource, Site::kRecovery}));
  if (!status || status->at("lagging") == true) co_return;
  const Gsn point = get_point(status->at("latest_point"));
  record_offer(point);
  // The writes of a fenced site are never replicated.
  if (status->at("state") == "failed_over") co_return;
  TIDEMARK_PROBE("simulation_lag_flag_checked");
  require_tick(point, request_tick - std::min(request_tick, to_ticks(settings_.lag_limit)));
  spdlog::info("simulation_not_lagging site={} point={}", status->at("site").dump(), point);
  co_await check_point(format_gsn(point));
}

Task<PointChecker::RangeMap> PointChecker::list_ranges() {
  const Json result = co_await deployment_.execute_until_success("point.list");
  RangeMap ranges;
  for (const Json& range : result.at("ranges")) {
    const Gsn first = get_point(range.at("first"));
    const Gsn last = get_point(range.at("last"));
    TIDEMARK_CHECK(first.term == last.term && first <= last && (ranges.empty() || ranges.rbegin()->second < first),
                   "point.list returned invalid ranges={}", result.at("ranges").dump());
    ranges[first] = last;
    record_range(first, last);
  }
  co_return ranges;
}

Task<Result<Image>> PointChecker::read_image(Json volumes) {
  Image image;
  for (const Json& volume : volumes) {
    CO_ASSIGN_OR_RETURN(const auto connection, co_await deployment_.open_volume(volume));
    CO_ASSIGN_OR_RETURN(image[volume.at("name")], co_await connection->read_volume());
  }
  co_return image;
}

// Returns kNotFound only for an image that a full disk may have revoked, or a restored etcd may have lost.
Task<Result<Json>> PointChecker::find_image_volumes(std::string image_id) {
  CO_ASSIGN_OR_RETURN(const Json result, co_await deployment_.execute("image.list"));
  for (const Json& image : result.at("images")) {
    if (image.at("image") == image_id && !image.value("revoked", false)) co_return image.at("volumes");
  }
  co_return make_error(deployment_.may_have_lost_images() ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                       "image={} is not listed", image_id);
}

void PointChecker::check_image(Gsn point, const Image& content, const std::string& excluded_host) {
  const std::string source = fmt::format("the image at point={} excluded_host={}", point, excluded_host);
  const NameSet* required_volumes = find_floor(required_volumes_, point);
  for (const std::string& volume : required_volumes != nullptr ? *required_volumes : NameSet()) {
    const bool is_excluded = deployment_.get_layout(volume).host == excluded_host;
    TIDEMARK_CHECK(content.contains(volume) != is_excluded, "{} {} volume={}", source, is_excluded ? "has" : "lacks",
                   volume);
  }
  CheckedPoint& checked = points_[point];
  if (excluded_host.empty()) {
    record_offer(point);
    if (!checked.content) checked.content = content;
    TIDEMARK_CHECK(checked.content->size() == content.size(), "{} has changed its volumes", source);
  }
  for (const auto& [volume, cells] : content) {
    TIDEMARK_CHECK(!checked.content || checked.content->at(volume) == cells, "{} has changed in volume={}", source,
                   volume);
  }
  const History* history = *find_floor(histories_, get_generation(point.term));
  if (history == nullptr) return;
  // A later point holds every write of an earlier one.
  TickRange bounds{checked.earliest_tick, checked.latest_tick};
  for (const auto& [other_point, other] : points_) {
    if (!excluded_host.empty() || !other.content || other.content->size() != content.size()) continue;
    if (*find_floor(histories_, get_generation(other_point.term)) != history) continue;
    if (other_point < point) bounds.first = std::max(bounds.first, other.earliest_tick);
    if (other_point > point) bounds.last = std::min(bounds.last, other.latest_tick);
  }
  // The bounds are separate, because they cross while no client writes. The repeated checks only report a violation.
  const TickRange ticks = history->check_image(content, {}, source);
  if (ticks.last < bounds.first) history->check_image(content, {bounds.first, kNever}, source);
  if (ticks.first > bounds.last) history->check_image(content, {0, bounds.last}, source);
  if (excluded_host.empty()) {
    checked.earliest_tick = std::max(checked.earliest_tick, ticks.first);
    checked.latest_tick = std::min(checked.latest_tick, ticks.last);
  }
  TIDEMARK_PROBE("simulation_image_checked");
}

void PointChecker::record_range(Gsn first, Gsn last) {
  auto range = offered_ranges_.upper_bound(last);
  while (range != offered_ranges_.begin() && std::prev(range)->second >= first) {
    --range;
    first = std::min(first, range->first);
    last = std::max(last, range->second);
    range = offered_ranges_.erase(range);
  }
  offered_ranges_[first] = last;
}

bool PointChecker::was_offered(Gsn point) const {
  const Gsn* last = find_floor(offered_ranges_, point);
  return last != nullptr && point <= *last;
}

}  // namespace tidemark::simulation
