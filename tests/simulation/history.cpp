#include "simulation/history.h"

#include <set>

namespace tidemark::simulation {
namespace {

std::string format_tick(Tick tick) {
  return tick == kNever ? "never" : fmt::format("{}.{:09}", tick / 1'000'000'000, tick % 1'000'000'000);
}

std::string format_range(TickRange range) { return format_tick(range.first) + ".." + format_tick(range.last); }

// The inputs are ascending and disjoint, and so is `result`.
void intersect_ranges(const std::vector<TickRange>& left, const std::vector<TickRange>& right,
                      std::vector<TickRange>& result) {
  result.clear();
  for (const TickRange& first : left) {
    for (const TickRange& second : right) {
      const TickRange common{std::max(first.first, second.first), std::min(first.last, second.last)};
      if (common.first <= common.last) result.push_back(common);
    }
  }
}

}  // namespace

History::History(EventCounter& counter, const std::vector<VolumeLayout>& layouts, const Image& base)
    : counter_(counter) {
  for (const VolumeLayout& layout : layouts) {
    volumes_[layout.name] = {.layout = &layout, .cells = std::vector<std::vector<Version>>(layout.get_cell_count())};
    const auto content = base.find(layout.name);
    add_state(layout.name, content == base.end() ? VolumeImage(layout.get_cell_count()) : content->second,
              {0, 0, 0, 0});
  }
}

History::OperationIndex History::begin_write(const std::string& volume, CellRange cells, WriteId id) {
  const OperationIndex index = operations_.size();
  operations_.push_back({.issue_tick = counter_.take_tick(), .volume = volume, .cells = cells});
  auto& versions = volumes_.at(volume).cells;
  for (size_t cell = cells.first; cell < cells.get_end(); ++cell) versions[cell].push_back({index, id});
  if (id != kZerosId) operations_by_id_[id] = index;
  return index;
}

void History::fail_write(OperationIndex index) {
  Operation& operation = operations_[index];
  operation.end_tick = counter_.take_tick();
  Volume& volume = volumes_.at(operation.volume);
  // As on any disk, a crash may undo an unacknowledged write that a read has returned.
  for (size_t cell = operation.cells.first; cell < operation.cells.get_end(); ++cell) {
    const WriteId id = std::ranges::find(volume.cells[cell], index, &Version::operation_index)->id;
    std::erase_if(volume.observations[cell], [id](const Observation& observation) { return observation.id == id; });
  }
}

void History::fail_pending_writes() {
  const Tick now = counter_.take_tick();
  for (Operation& operation : operations_) operation.end_tick = std::min(operation.end_tick, now);
}

void History::acknowledge_write(OperationIndex index, bool is_durable) {
  Operation& operation = operations_[index];
  Volume& volume = volumes_.at(operation.volume);
  operation.end_tick = operation.acknowledgement_tick = counter_.take_tick();
  volume.first_acknowledgement_tick = std::min(volume.first_acknowledgement_tick, operation.end_tick);
  if (is_durable) {
    operation.durability_tick = operation.end_tick;
  } else {
    volume.unflushed_operations.push_back(index);
  }
  for (const OperationIndex crash : std::exchange(volume.unconfirmed_crashes, {})) {
    operations_[crash].acknowledgement_tick = operation.end_tick;
  }
}

void History::record_flush(const std::string& volume, Tick issue_tick) {
  const Tick now = counter_.take_tick();
  std::erase_if(volumes_.at(volume).unflushed_operations, [&](OperationIndex index) {
    if (operations_[index].end_tick > issue_tick) return false;
    operations_[index].durability_tick = now;
    return true;
  });
}

// A write that was in flight may be in the journal and not in the volume, or the reverse. So the surviving content
// hides older versions only once the volume has acknowledged another write.
void History::check_acknowledged_writes(const std::string& volume, const VolumeImage& content,
                                        const std::string& source) {
  const Tick now = counter_.take_tick();
  check_read(volume, 0, content, {now, now}, source);
}

void History::record_crash(const std::string& volume, const VolumeImage& content, bool is_power_loss,
                           bool may_be_repaired) {
  const Tick now = counter_.take_tick();
  check_cells(volume, 0, content, {now, now},
              is_power_loss ? &Operation::durability_tick : &Operation::acknowledgement_tick,
              is_power_loss ? "production after a power loss" : "production after a crash");
  const bool is_durable = is_power_loss && !may_be_repaired;
  const OperationIndex index = add_state(volume, content, {now, now, kNever, is_durable ? now : kNever});
  Volume& state = volumes_.at(volume);
  if (is_power_loss) state.unflushed_operations.clear();
  if (may_be_repaired) return;
  state.unconfirmed_crashes.push_back(index);
  if (!is_power_loss) state.unflushed_operations.push_back(index);
}

void History::record_restore(const Image& image) {
  const Tick now = counter_.take_tick();
  for (const auto& [volume, content] : image) add_state(volume, content, {now, now, now, now});
}

void History::inherit_possible_values(const History& previous, const std::string& volume) {
  auto& cells = volumes_.at(volume).cells;
  const Tick now = counter_.take_tick();
  const OperationIndex current_state = operations_.size();
  operations_.push_back({now, now, now, now});
  std::vector<TickRange> valid;
  for (size_t cell = 0; cell < cells.size(); ++cell) {
    const std::vector<Version>& previous_versions = previous.volumes_.at(volume).cells[cell];
    const Version base = cells[cell].front();
    std::vector<Version> current_versions = {{current_state, base.id}};
    for (const Version& version : previous_versions) {
      previous.list_valid_ranges(previous_versions, version.id, &Operation::acknowledgement_tick, valid);
      if (valid.back().last < now) continue;
      cells[cell].push_back({base.operation_index, version.id});
      const Operation& operation = previous.operations_[version.operation_index];
      if (operation.cells.count == 0 || operation.acknowledgement_tick != kNever) continue;
      current_versions.push_back({current_state, version.id});
      if (version.id != kZerosId) volumes_.at(volume).inherited_write_ids.push_back(version.id);
    }
    std::ranges::copy(current_versions, std::back_inserter(cells[cell]));
  }
}

void History::check_read(const std::string& volume, size_t first_cell, const VolumeImage& content, TickRange window,
                         const std::string& source) const {
  check_cells(volume, first_cell, content, window, &Operation::acknowledgement_tick, source);
}

void History::record_read(const std::string& volume, size_t first_cell, const VolumeImage& content, TickRange window,
                          const std::string& source) {
  check_read(volume, first_cell, content, window, source);
  for (size_t index = 0; index < content.size(); ++index) {
    const WriteId id = content[index];
    std::vector<Observation>& observations = volumes_.at(volume).observations[first_cell + index];
    if (!observations.empty() && observations.back().id == id) continue;
    // Many writes store zeros, so zeros may return.
    const auto first = id == kZerosId ? observations.end() : std::ranges::find(observations, id, &Observation::id);
    const auto replacement = std::find_if(first, observations.end(), [&](const Observation& other) {
      return other.id != id && other.window.first > first->window.last && other.window.last < window.first;
    });
    TIDEMARK_CHECK(
        replacement == observations.end(),
        "{} has applied a write twice: reads returned write={} within {}, write={} within {}, and within {}: {}",
        source, id, format_range(first->window), replacement->id, format_range(replacement->window),
        format_range(window), describe_cell(volume, first_cell + index, id));
    const Volume& state = volumes_.at(volume);
    const auto follows_fence = [&](const Observation& other) {
      return other.id != id && other.window.first > state.first_acknowledgement_tick &&
             other.window.last < window.first;
    };
    TIDEMARK_CHECK(
        std::ranges::count(state.inherited_write_ids, id) == 0 || std::ranges::none_of(observations, follows_fence),
        "{} has applied a closed connection's write after a later connection's, within {}: {}", source,
        format_range(window), describe_cell(volume, first_cell + index, id));
    observations.push_back({id, window});
  }
}

TickRange History::check_image(const Image& image, TickRange window, const std::string& source) const {
  const std::expected<TickRange, std::string> ticks = find_cut_ticks(image, window);
  TIDEMARK_CHECK(ticks.has_value(), "{} is not a consistent cut within window={}\n{}", source, format_range(window),
                 ticks.error());
  for (const auto& [volume, content] : image) check_atomicity(volume, content, source);
  return *ticks;
}

std::expected<TickRange, std::string> History::find_cut_ticks(const Image& image, TickRange window) const {
  struct CellReference {
    const Image::value_type* volume = nullptr;
    size_t cell = 0;
  };
  const auto describe_reference = [this](CellReference reference) {
    if (reference.volume == nullptr) return std::string("the window");
    return describe_cell(reference.volume->first, reference.cell, reference.volume->second[reference.cell]);
  };
  std::vector<TickRange> candidates = {window};
  std::vector<TickRange> valid;
  std::vector<TickRange> remaining;
  CellReference lower_bound;
  CellReference upper_bound;
  for (const auto& volume : image) {
    const auto& versions = volumes_.at(volume.first).cells;
    for (size_t cell = 0; cell < versions.size(); ++cell) {
      list_valid_ranges(versions[cell], volume.second[cell], &Operation::acknowledgement_tick, valid);
      intersect_ranges(candidates, valid, remaining);
      if (remaining.empty()) {
        return std::unexpected(fmt::format("conflict: {}\nlower bound {}: {}\nupper bound {}: {}",
                                           describe_reference({&volume, cell}), format_tick(candidates.front().first),
                                           describe_reference(lower_bound), format_tick(candidates.back().last),
                                           describe_reference(upper_bound)));
      }
      if (remaining.front().first != candidates.front().first) lower_bound = {&volume, cell};
      if (remaining.back().last != candidates.back().last) upper_bound = {&volume, cell};
      candidates.swap(remaining);
    }
  }
  return TickRange{candidates.front().first, candidates.back().last};
}

History::OperationIndex History::add_state(const std::string& volume, const VolumeImage& content,
                                           const Operation& operation) {
  const OperationIndex index = operations_.size();
  operations_.push_back(operation);
  auto& versions = volumes_.at(volume).cells;
  for (size_t cell = 0; cell < versions.size(); ++cell) versions[cell].push_back({index, content[cell]});
  volumes_.at(volume).observations.assign(versions.size(), {});
  return index;
}

void History::list_valid_ranges(const std::vector<Version>& versions, WriteId id, HidingEvent event,
                                std::vector<TickRange>& ranges) const {
  ranges.clear();
  for (auto version = versions.begin(); version != versions.end(); ++version) {
    if (version->id != id) continue;
    const Operation& operation = operations_[version->operation_index];
    TickRange range{operation.issue_tick, kNever};
    for (auto later = std::next(version); later != versions.end(); ++later) {
      const Operation& successor = operations_[later->operation_index];
      if (successor.issue_tick > range.last) break;
      if (successor.issue_tick > operation.end_tick) range.last = std::min(range.last, successor.*event - 1);
    }
    if (ranges.empty() || ranges.back().last < range.first) {
      ranges.push_back(range);
    } else {
      ranges.back().last = std::max(ranges.back().last, range.last);
    }
  }
}

void History::check_cells(const std::string& volume, size_t first_cell, const VolumeImage& content, TickRange window,
                          HidingEvent event, const std::string& source) const {
  const auto& versions = volumes_.at(volume).cells;
  const auto overlaps_window = [window](TickRange range) {
    return range.first <= window.last && window.first <= range.last;
  };
  std::vector<TickRange> valid;
  for (size_t index = 0; index < content.size(); ++index) {
    list_valid_ranges(versions[first_cell + index], content[index], event, valid);
    TIDEMARK_CHECK(std::ranges::any_of(valid, overlaps_window), "{} has impossible data within window={}: {}", source,
                   format_range(window), describe_cell(volume, first_cell + index, content[index]));
  }
}

// If one cell holds an acknowledged write, no other cell of that write may hold something that preceded it.
void History::check_atomicity(const std::string& volume, const VolumeImage& content, const std::string& source) const {
  const auto& versions = volumes_.at(volume).cells;
  for (const WriteId id : std::set<WriteId>(content.begin(), content.end())) {
    const auto entry = operations_by_id_.find(id);
    if (entry == operations_by_id_.end()) continue;
    const Operation& write = operations_[entry->second];
    if (write.acknowledgement_tick == kNever) continue;
    for (size_t cell = write.cells.first; cell < write.cells.get_end(); ++cell) {
      const auto may_follow_write = [&](const Version& version) {
        return version.id == content[cell] && operations_[version.operation_index].end_tick > write.issue_tick;
      };
      TIDEMARK_CHECK(content[cell] == id || std::ranges::any_of(versions[cell], may_follow_write),
                     "{} has only a part of write={}: {}", source, id, describe_cell(volume, cell, content[cell]));
    }
  }
}

std::string History::describe_cell(const std::string& volume, size_t cell, WriteId id) const {
  constexpr size_t kMaximumVersionCount = 40;
  const Volume& state = volumes_.at(volume);
  const std::vector<Version>& versions = state.cells[cell];
  std::string text =
      fmt::format("volume={} offset={} holds write={}", volume, state.layout->get_extent({cell, 1}).offset, id);
  for (const Version& version : std::span(versions).last(std::min(versions.size(), kMaximumVersionCount))) {
    const Operation& operation = operations_[version.operation_index];
    text += fmt::format("\n  {}={} issued={} ended={} acknowledged={} durable={}",
                        operation.cells.count > 0 ? "write" : "state", version.id, format_tick(operation.issue_tick),
                        format_tick(operation.end_tick), format_tick(operation.acknowledgement_tick),
                        format_tick(operation.durability_tick));
  }
  return text;
}

}  // namespace tidemark::simulation
