#include "simulation/workload.h"

#include "base/log.h"

namespace tidemark::simulation {
namespace {

constexpr size_t kMaximumRequestsPerVolume = 8;
// A worker continues without the acknowledgement after this time, so that one stalled host does not stop the others.
constexpr Duration kDependencyTimeout = 250ms;
constexpr Duration kLightBurstInterval = 1s;
constexpr Duration kMaximumRequestDuration = 5s;

}  // namespace

Workload::Workload(Deployment& deployment, const Settings& settings, SeededRandom& random, EventCounter& counter,
                   History& history, Options options)
    : runtime_(deployment.get_runtime()),
      settings_(settings),
      random_(random),
      counter_(counter),
      history_(history),
      options_(std::move(options)) {
  for (const std::string& volume : options_.volumes) clients_.push_back({.layout = &deployment.get_layout(volume)});
  for (size_t index = 0; index < options_.worker_count; ++index) workers_.spawn(run_worker());
}

Task<> Workload::pause() {
  is_paused_ = true;
  co_await requests_.wait_until_empty();
  for (Client& client : clients_) {
    while (!co_await connect_client(client) || !co_await flush_volume(client, client.connection)) {
      client.connection.reset();
      co_await sleep_for(runtime_, kRetryInterval);
    }
  }
  co_await disconnect();
}

Task<> Workload::disconnect() {
  is_paused_ = true;
  co_await requests_.wait_until_empty();
  for (Client& client : clients_) client.connection.reset();
}

void Workload::disconnect_permanently() {
  workers_.cancel_all();
  requests_.cancel_all();
  history_.fail_pending_writes();
  for (Client& client : clients_) client.connection.reset();
}

Task<> Workload::write_every_volume() {
  for (Client& client : clients_) {
    const uint64_t initial_count = client.acknowledged_write_count;
    while (client.acknowledged_write_count == initial_count) co_await run_request(client, {});
  }
}

Task<Image> Workload::read_volumes() {
  Image image;
  for (Client& client : clients_) {
    const Tick issue_tick = counter_.take_tick();
    Result<VolumeImage> content;
    while (!co_await connect_client(client) || !(content = co_await client.connection->read_volume())) {
      client.connection.reset();
      co_await sleep_for(runtime_, kRetryInterval);
    }
    client.connection.reset();
    history_.check_read(client.layout->name, 0, *content, {issue_tick, counter_.take_tick()}, options_.name);
    image[client.layout->name] = std::move(*content);
  }
  co_return image;
}

Task<> Workload::run_worker() {
  while (true) {
    const Duration mean_interval =
        std::max<Duration>(settings_.mean_burst_interval, is_heavy_ ? 0s : kLightBurstInterval);
    co_await sleep_for(runtime_, random_.draw_duration(0us, 2 * mean_interval));
    const bool is_pipelined = random_.draw_boolean(0.3);
    for (size_t count = random_.draw_between(1, settings_.maximum_burst_length); count > 0 && !is_paused_; --count) {
      Client& client = random_.draw_element(clients_);
      if (client.request_count >= (client.connection ? kMaximumRequestsPerVolume : 1)) continue;
      const Promise<bool> finished;
      requests_.spawn(run_request(client, finished));
      const Duration timeout = is_pipelined ? random_.draw_duration(0us, 100us) : kDependencyTimeout;
      const auto timer = runtime_.start_timer(timeout, [finished] { finished.set_value(false); });
      co_await finished.wait_for_value();
    }
  }
}

Task<> Workload::run_request(Client& client, Promise<bool> finished) {
  if (client.connection && client.request_count > 0 && random_.draw_boolean(settings_.reconnect_probability)) {
    TIDEMARK_PROBE("simulation_client_reconnected");
    const bool closes = random_.draw_boolean(0.6);
    spdlog::trace("simulation_reconnect {} volume={} closes={}", options_.name, client.layout->name, closes);
    const ConnectionPointer previous = std::exchange(client.connection, nullptr);
    if (closes) previous->close();
  }
  ++client.request_count;
  Status status = co_await connect_client(client);
  if (status) {
    const ConnectionPointer connection = client.connection;
    const MonotonicTime issue_time = runtime_.get_monotonic_time();
    const uint64_t percentile = random_.draw_below(100);
    const auto request = percentile < 8                               ? &Workload::flush_volume
                         : percentile < 8 + settings_.read_percentage ? &Workload::read_cells
                                                                      : &Workload::write_cells;
    status = co_await (this->*request)(client, connection);
    TIDEMARK_CHECK(status || !connection->is_open() || options_.may_fail(), "a request to volume={} of {} failed: {}",
                   client.layout->name, options_.name, status.error().message);
    const Duration latency = runtime_.get_monotonic_time() - issue_time;
    maximum_latency_ = std::max(maximum_latency_, latency);
    TIDEMARK_CHECK(latency < kMaximumRequestDuration || options_.may_stall(), "a request to volume={} of {} stalled",
                   client.layout->name, options_.name);
    // Reconnecting finds a new size or a new serving appliance.
    if (!status || random_.draw_boolean(0.02)) client.connection.reset();
  }
  finished.set_value(true);
  if (!status) {
    spdlog::debug("simulation_io_failed volume={} error={}", client.layout->name, status.error().message);
    co_await sleep_for(runtime_, 50ms);
  }
  --client.request_count;
}

Task<Status> Workload::connect_client(Client& client) {
  if (client.connection && client.connection->is_open()) co_return Status();
  client.connection.reset();
  CO_ASSIGN_OR_RETURN(client.connection, co_await options_.connect(*client.layout));

  co_return Status();
}

Task<Status> Workload::write_cells(Client& client, ConnectionPointer connection) {
  const VolumeLayout& layout = *client.layout;
  const WriteId id = random_.draw_boolean(settings_.zeros_probability) ? kZerosId : counter_.take_write_id();
  CellRange cells = draw_cells(client, connection->get_region_count());
  if (id == kZerosId && random_.draw_boolean(0.05)) {
    const size_t end =
        random_.draw_between(cells.get_end(), connection->get_region_count() * layout.get_cells_per_region());
    if (layout.get_extent({cells.first, end - cells.first}).length < 4 * kGibibyte) cells.count = end - cells.first;
  }
  const bool force_unit_access = random_.draw_boolean(0.1);
  const bool is_issued_synchronously = is_synchronous_ && protected_volumes_.contains(layout.name);
  const Extent extent = layout.get_extent(cells);
  const History::OperationIndex index = history_.begin_write(layout.name, cells, id);
  spdlog::trace("simulation_write {} write={} volume={} offset={} length={}", options_.name, id, layout.name,
                extent.offset, extent.length);
  const Status status = co_await connection->write_cells(cells, id, force_unit_access);
  spdlog::trace("simulation_write_{} write={} volume={}", status ? "acknowledged" : "failed", id, layout.name);
  if (!status) {
    history_.fail_write(index);
    co_return status;
  }
  // A write that waits for admission while its volume is removed is applied to an unprotected volume, without a sync.
  const bool is_synchronous = is_issued_synchronously && is_synchronous_ && protected_volumes_.contains(layout.name);
  if (is_synchronous) last_synchronous_tick_ = counter_.take_tick() + 1;

  history_.acknowledge_write(index, force_unit_access || layout.is_write_through || is_synchronous);
  ++client.acknowledged_write_count;
  co_return status;
}

Task<Status> Workload::read_cells(Client& client, ConnectionPointer connection) {
  const CellRange cells = draw_cells(client, connection->get_region_count());
  const Tick issue_tick = counter_.take_tick();
  CO_ASSIGN_OR_RETURN(const VolumeImage content, co_await connection->read_cells(cells));
  history_.record_read(client.layout->name, cells.first, content, {issue_tick, counter_.take_tick()}, options_.name);
  co_return Status();
}

Task<Status> Workload::flush_volume(Client& client, ConnectionPointer connection) {
  const Tick issue_tick = counter_.take_tick();
  CO_RETURN_IF_ERROR(co_await connection->flush());
  history_.record_flush(client.layout->name, issue_tick);
  co_return Status();
}

// Most requests are aligned to 4 KiB, some to sectors, some to nothing.
CellRange Workload::draw_cells(Client& client, size_t region_count) {
  const size_t per_region = client.layout->get_cells_per_region();
  const size_t alignment =
      random_.draw_choice<size_t>({VolumeLayout::kCellsPerBlock, VolumeLayout::kCellsPerBlock, 2, 1});
  size_t first = random_.draw_below(region_count * per_region);
  if (random_.draw_boolean(settings_.overlap_probability))
    first = client.last_cells.first + random_.draw_below(client.last_cells.count + 1);
  first = round_down(first % (region_count * per_region), alignment);
  const size_t maximum_count = random_.draw_boolean(0.08) ? per_region : 3 * VolumeLayout::kCellsPerBlock;
  const size_t count = round_up(random_.draw_between(1, maximum_count), alignment);
  return client.last_cells = {first, std::min(count, per_region - (first % per_region))};
}

}  // namespace tidemark::simulation
