#include "io/ring.h"

#include <sys/eventfd.h>

#include <boost/asio/posix/stream_descriptor.hpp>

#include "io/event_loop.h"

namespace tidemark {
namespace {

constexpr unsigned kRingEntries = 4096;

struct Operation {
  std::optional<int> result;
  Signal completed;
};

class Ring {
 public:
  explicit Ring(EventLoop& loop) : loop_(loop), event_(loop.get_context(), eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
    TIDEMARK_CHECK(io_uring_queue_init(kRingEntries, &ring_, 0) == 0, "io_uring_queue_init failed");
    io_uring_register_eventfd(&ring_, event_.native_handle());
    wait_for_completions();
  }

  io_uring_sqe* add_entry() {
    if (io_uring_sq_space_left(&ring_) == 0) io_uring_submit(&ring_);
    if (io_uring_sq_ready(&ring_) == 0) {
      loop_.post([this] {
        io_uring_submit(&ring_);
        reap_completions();
      });
    }
    return io_uring_get_sqe(&ring_);
  }

  void cancel_operation(Operation& operation) {
    io_uring_sqe* entry = add_entry();
    io_uring_prep_cancel(entry, &operation, 0);
    io_uring_sqe_set_data(entry, nullptr);
    while (!operation.result) {
      io_uring_submit_and_wait(&ring_, 1);
      reap_completions();
    }
  }

 private:
  void wait_for_completions() {
    event_.async_read_some(boost::asio::buffer(&event_count_, sizeof(event_count_)),
                           [this](const boost::system::error_code& error, size_t) {
                             if (error) return;
                             reap_completions();
                             wait_for_completions();
                           });
  }

  void reap_completions() {
    for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&ring_, &entry) == 0; io_uring_cqe_seen(&ring_, entry)) {
      if (auto* operation = static_cast<Operation*>(io_uring_cqe_get_data(entry))) {
        operation->result = entry->res;
        operation->completed.notify_all();
      }
    }
  }

  EventLoop& loop_;
  io_uring ring_{};
  boost::asio::posix::stream_descriptor event_;
  uint64_t event_count_ = 0;
};

thread_local EventLoop* ring_loop = nullptr;
thread_local Ring* current_ring = nullptr;  // Lives until the process ends.

}  // namespace

void set_ring_loop(EventLoop& loop) { ring_loop = &loop; }

void clear_ring_loop(const EventLoop& loop) {
  if (ring_loop == &loop) current_ring = nullptr;
}

Task<int> run_ring_operation(std::function<void(io_uring_sqe*)> prepare) {
  if (current_ring == nullptr) current_ring = new Ring(*ring_loop);
  Operation operation;
  io_uring_sqe* entry = current_ring->add_entry();
  prepare(entry);
  io_uring_sqe_set_data(entry, &operation);
  const ScopeExit cancel([&operation] {
    if (!operation.result) current_ring->cancel_operation(operation);
  });
  co_await operation.completed.wait();
  co_return *operation.result;
}

}  // namespace tidemark
