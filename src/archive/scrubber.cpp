#include "archive/scrubber.h"

#include "archive/directory_passes.h"

namespace tidemark::archive {
namespace {

constexpr Duration kMinimumInterval = 10s;
constexpr Duration kMaximumInventoryInterval = 6h;
constexpr Duration kMaximumPassInterval = 30 * 24h;
constexpr uint64_t kMinimumBytesPerSecond = kMebibyte;
// The caller polls about this often.
constexpr Duration kMaximumReadCredit = 1s;
constexpr size_t kLeavesPerStep = 16;

std::pair<Gsn, SpanId> get_scrub_position(const Span& span) {
  return {from_proto(span.last_gsn()), to_span_id(span.id())};
}

Task<Status> add_to_inventory(ObjectInventory& inventory, ListedObject object) {
  inventory.add_object(object);
  co_return Status();
}

}  // namespace

Scrubber::SpanVerifier::SpanVerifier(const Archive& archive, const Span& span, uint64_t skipped_leaf_count)
    : archive_(archive), span_id_(to_span_id(span.id())), skipped_leaf_count_(skipped_leaf_count) {
  cursors_.emplace_back(archive, span.frames(), Caching::kBypass);
  cursors_.emplace_back(archive, span.index(), Caching::kBypass);
}

Task<Result<uint64_t>> Scrubber::SpanVerifier::verify_next_leaves() {
  CO_ASSIGN_OR_RETURN(const std::vector<Tree> leaves, co_await cursors_.front().list_leaves(kLeavesPerStep));
  if (leaves.size() < kLeavesPerStep) cursors_.pop_front();
  uint64_t read_bytes = 0;
  if (leaf_count_ + leaves.size() > skipped_leaf_count_) {
    CO_RETURN_IF_ERROR(
        co_await read_blocks<VerifiedBlock>(archive_, TreeCursor::list_references(leaves), Caching::kBypass));
    for (const Tree& leaf : leaves) read_bytes += leaf.block().length();
  }
  leaf_count_ += leaves.size();
  co_return read_bytes;
}

Scrubber::Scrubber(Archive archive, StreamWriter& writer) : archive_(std::move(archive)), writer_(writer) {
  if (progress_.first_time_us() != 0) return;
  progress_.set_first_time_us(to_microseconds(archive_.runtime.get_wall_time()));
  progress_.set_start_time_us(progress_.first_time_us());
}

bool Scrubber::is_pass_due() const {
  const WallTime start_time = to_wall_time(progress_.start_time_us());
  // The clock may have been set back.
  return std::chrono::abs(archive_.runtime.get_wall_time() - start_time) >=
         std::clamp(get_stream_age(start_time) / 2, kMinimumInterval, kMaximumPassInterval);
}

void Scrubber::begin_pass() {
  progress_.set_start_time_us(to_microseconds(archive_.runtime.get_wall_time()));
  *progress_.mutable_end_gsn() = to_proto(writer_.get_view()->get_highest_gsn());
  progress_.clear_span_gsn();
  progress_.clear_span_id();
  verifier_.reset();
}

std::optional<Span> Scrubber::find_next_span() const {
  const std::pair position(from_proto(progress_.span_gsn()), to_span_id(progress_.span_id()));
  const Gsn end_gsn = from_proto(progress_.end_gsn());
  const Span* next = nullptr;
  for (const Span& span : writer_.get_view()->stream.spans()) {
    const bool is_in_pass =
        span.is_snapshot() ? from_proto(span.last_gsn()) <= end_gsn : from_proto(span.after_gsn()) < end_gsn;
    if (!is_in_pass || get_scrub_position(span) < position) continue;
    if (next == nullptr || get_scrub_position(span) < get_scrub_position(*next)) next = &span;
  }
  return next == nullptr ? std::nullopt : std::optional(*next);
}

Task<Result<bool>> Scrubber::run_next_step(uint64_t scrub_id) {
  const MonotonicTime now = archive_.runtime.get_monotonic_time();
  const bool is_requested = scrub_id != 0 && scrub_id != started_scrub_id_;
  const Duration inventory_interval =
      std::clamp(get_stream_age(archive_.runtime.get_wall_time()) / 8, kMinimumInterval, kMaximumInventoryInterval);
  if (is_requested || now >= inventory_time_ + inventory_interval) {
    CO_RETURN_IF_ERROR(co_await writer_.verify_checkpoint());
    CO_RETURN_IF_ERROR(co_await writer_.verify_manifest());
    CO_RETURN_IF_ERROR(co_await take_inventory());
    inventory_time_ = now;
  }
  if (is_requested) started_scrub_id_ = scrub_id;
  if (is_requested || (!progress_.has_end_gsn() && is_pass_due())) begin_pass();
  next_read_time_ = scrub_id != 0 ? now : std::max(next_read_time_, now - kMaximumReadCredit);
  if (!progress_.has_end_gsn() || now < next_read_time_) co_return false;

  if (std::optional<Span> span = find_next_span()) {
    CO_RETURN_IF_ERROR(co_await verify_next_blocks(std::move(*span)));
    co_return true;
  }
  progress_.clear_end_gsn();
  progress_.set_completion_time_us(to_microseconds(archive_.runtime.get_wall_time()));
  completed_scrub_id_ = started_scrub_id_;
  co_return false;
}

Task<Status> Scrubber::verify_next_blocks(Span span) {
  if (to_span_id(span.id()) != to_span_id(progress_.span_id())) progress_.clear_verified_leaf_count();
  *progress_.mutable_span_gsn() = span.last_gsn();
  *progress_.mutable_span_id() = span.id();
  if (!verifier_ || verifier_->get_span_id() != to_span_id(span.id()))
    verifier_.emplace(archive_, span, progress_.verified_leaf_count());
  const Result<uint64_t> read_bytes = co_await verifier_->verify_next_leaves();
  if (read_bytes) {
    const uint64_t bytes_per_second = std::max<uint64_t>(
        kMinimumBytesPerSecond, writer_.get_view()->sum_stored_bytes() / (kMaximumPassInterval / 1s));
    next_read_time_ += Duration(*read_bytes * Duration(1s).count() / bytes_per_second);
    progress_.set_verified_leaf_count(verifier_->get_verified_leaf_count());
    if (!verifier_->is_finished()) co_return Status();
  }
  verifier_.reset();
  CO_RETURN_IF_ERROR(co_await record_verdict(span, read_bytes ? Status() : std::unexpected(read_bytes.error())));
  progress_.mutable_span_id()->set_number(span.id().number() + 1);
  progress_.clear_verified_leaf_count();
  co_return Status();
}

Task<Status> Scrubber::read_span(Archive archive, Span span) {
  SpanVerifier verifier(archive, span, 0);
  while (!verifier.is_finished()) CO_RETURN_IF_ERROR(co_await verifier.verify_next_leaves());
  co_return Status();
}

Task<Status> Scrubber::verify_spans(std::vector<Span> spans) {
  for (const Span& span : spans) CO_RETURN_IF_ERROR(co_await record_verdict(span, co_await read_span(archive_, span)));
  co_return Status();
}

Task<Status> Scrubber::record_verdict(const Span& span, Status verdict) {
  if (!verdict && !is_damage(verdict.error())) co_return verdict;
  if (verdict.has_value() == span.damage().empty()) co_return Status();
  std::map<SpanId, std::string> damage_by_span;
  damage_by_span[to_span_id(span.id())] = verdict ? "" : verdict.error().message;
  co_return co_await writer_.set_damage(std::move(damage_by_span));
}

Task<Status> Scrubber::take_inventory() {
  const auto view = writer_.get_view();
  ObjectInventory inventory(view->stream);
  CO_RETURN_IF_ERROR(co_await visit_objects(
      *archive_.store, get_object_directory(writer_.get_directory()), [](const std::string&) { return true; },
      std::bind_front(add_to_inventory, std::ref(inventory))));
  std::vector<Span> incomplete_spans;
  for (const Span& span : view->stream.spans()) {
    if (span.damage().empty() && !inventory.is_complete(span)) incomplete_spans.push_back(span);
  }
  // Only a read names the object, and tells its absence from an outdated listing.
  co_return co_await verify_spans(std::move(incomplete_spans));
}

}  // namespace tidemark::archive
