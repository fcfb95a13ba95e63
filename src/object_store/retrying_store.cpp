#include "object_store/retrying_store.h"

namespace tidemark {
namespace {

constexpr Duration kInitialRetryDelay = 50ms;
constexpr Duration kRetryPeriod = 10s;

class RetryingStore final : public ObjectStore {
 public:
  RetryingStore(Runtime& runtime, std::unique_ptr<ObjectStore> store) : runtime_(runtime), store_(std::move(store)) {}

  Task<Result<std::string>> create_object(std::string key, BufferChain content,
                                          std::optional<WallTime> lock_end_time) override {
    int attempt_count = 0;
    Result<std::string> version = co_await repeat_request([&] {
      ++attempt_count;
      return store_->create_object(key, content, lock_end_time);
    });
    if (attempt_count == 1 || !has_error_code(version, ErrorCode::kAlreadyExists)) co_return version;
    TIDEMARK_PROBE("object_store_creation_reply_lost");
    CO_ASSIGN_OR_RETURN(std::string existing_version, co_await find_version(*this, key));
    CO_ASSIGN_OR_RETURN(const Buffer existing,
                        co_await read_object({key, existing_version}, {0, get_total_size(content) + 1}));
    const bool is_equal = co_await run_job(runtime_, [existing, content] {
      return std::ranges::equal(existing.get_span(), concatenate_buffers(content).get_span());
    });
    if (is_equal) co_return existing_version;
    co_return version;
  }

  Task<Result<std::vector<ListedObject>>> list_versions(std::string key) override {
    return repeat_request([=, this] { return store_->list_versions(key); });
  }
  Task<Result<Buffer>> read_object(ObjectId id, Extent range) override {
    return repeat_request([=, this] { return store_->read_object(id, range); });
  }
  Task<Result<ObjectListing>> list_objects(std::string directory, std::optional<ObjectId> marker,
                                           size_t page_size) override {
    return repeat_request([=, this] { return store_->list_objects(directory, marker, page_size); });
  }
  Task<Status> delete_object(ObjectId id) override {
    return repeat_request([=, this] { return store_->delete_object(id); });
  }
  Task<Status> extend_lock(ObjectId id, WallTime lock_end_time) override {
    return repeat_request([=, this] { return store_->extend_lock(id, lock_end_time); });
  }
  Task<Status> check_object_lock() override {
    return repeat_request([this] { return store_->check_object_lock(); });
  }
  Task<Result<uint64_t>> get_available_bytes() override {
    return repeat_request([this] { return store_->get_available_bytes(); });
  }

 private:
  template <typename Function>
  std::invoke_result_t<Function> repeat_request(Function start_request) {
    auto result = co_await start_request();
    const MonotonicTime deadline = runtime_.get_monotonic_time() + kRetryPeriod;
    for (Duration delay = kInitialRetryDelay;
         !result && is_retryable(result.error()) && runtime_.get_monotonic_time() + delay < deadline; delay *= 2) {
      co_await sleep_for(runtime_, delay - Duration(runtime_.generate_random() % (delay / 2).count()));
      result = co_await start_request();
    }
    co_return result;
  }

  Runtime& runtime_;
  const std::unique_ptr<ObjectStore> store_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_retrying_store(Runtime& runtime, std::unique_ptr<ObjectStore> store) {
  return std::make_unique<RetryingStore>(runtime, std::move(store));
}

}  // namespace tidemark
