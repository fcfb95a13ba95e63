#include "io/network/name_resolver.h"

#include <future>
#include <map>
#include <mutex>
#include <thread>

namespace tidemark {
namespace {

using boost::asio::ip::tcp;

constexpr Duration kFreshResultTimeout = 200ms;
constexpr Duration kPollInterval = 2ms;

struct Lookup {
  bool is_finished() const { return result.wait_for(0s) == std::future_status::ready; }

  std::shared_future<Result<TcpEndpoints>> result;
  EventLoop::Clock::time_point start_time;
  TcpEndpoints previous_endpoints;
};

// Returns the running lookup of `target`, or starts one. Asio's own asynchronous resolver runs all on one thread.
Result<Lookup> join_lookup(const HostAndPort& target) {
  static std::mutex mutex;
  static std::map<std::pair<std::string, uint16_t>, Lookup> lookups;
  const std::scoped_lock lock(mutex);
  Lookup& lookup = lookups[{target.host, target.port}];
  if (lookup.result.valid()) {
    if (!lookup.is_finished()) return lookup;
    if (const Result<TcpEndpoints>& endpoints = lookup.result.get()) lookup.previous_endpoints = *endpoints;
  }
  std::packaged_task task([target] { return resolve_blocking(target); });
  const auto result = task.get_future().share();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot start a thread to resolve host={}: {}", target.host,
                      error.what());
  }
  lookup.result = result;
  lookup.start_time = EventLoop::Clock::now();
  return lookup;
}

}  // namespace

Result<TcpEndpoints> resolve_blocking(const HostAndPort& target) {
  boost::asio::io_context context;
  boost::system::error_code error;
  const auto results =
      tcp::resolver(context).resolve(target.host, std::to_string(target.port), tcp::resolver::numeric_service, error);
  if (error) return make_error(ErrorCode::kUnavailable, "cannot resolve host={}: {}", target.host, error.message());
  return TcpEndpoints(results.begin(), results.end());
}

Task<Result<TcpEndpoints>> resolve_address(EventLoop& loop, std::string address) {
  CO_ASSIGN_OR_RETURN(const HostAndPort target, parse_host_and_port(address));
  boost::system::error_code parse_error;
  const auto ip_address = boost::asio::ip::make_address(target.host, parse_error);
  if (!parse_error) co_return TcpEndpoints{tcp::endpoint(ip_address, target.port)};

  CO_ASSIGN_OR_RETURN(const Lookup lookup, join_lookup(target));
  const bool has_previous = !lookup.previous_endpoints.empty();
  // The thread may outlive `loop`, so it cannot post to it.
  while (!lookup.is_finished()) {
    if (has_previous && EventLoop::Clock::now() > lookup.start_time + kFreshResultTimeout) {
      co_return lookup.previous_endpoints;
    }
    Signal elapsed;
    const auto timer = loop.start_timer(kPollInterval, [&elapsed] { elapsed.notify_all(); });
    co_await elapsed.wait();
  }
  if (!lookup.result.get() && has_previous) co_return lookup.previous_endpoints;
  co_return lookup.result.get();
}

}  // namespace tidemark
