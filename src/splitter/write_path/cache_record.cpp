#include "splitter/write_path/cache_record.h"

#include <array>
#include <utility>

namespace tidemark::splitter {

void CacheRecord::open(std::unique_ptr<VolatileFile> file) {
  const std::scoped_lock lock(mutex_);
  file_ = std::move(file);
  std::array<uint8_t, kFileBytes> stored{};
  if (file_) file_->read(0, stored);
  has_cached_acknowledgement_ = has_cached_acknowledgement_ || stored[1] != 0;
  set_state(std::max(state_, std::min(CacheState{stored[0]}, CacheState::kLost)));
}

void CacheRecord::close() {
  const std::scoped_lock lock(mutex_);
  file_.reset();
}

CacheState CacheRecord::get_state() const {
  const std::scoped_lock lock(mutex_);
  return state_;
}

void CacheRecord::begin_write() {
  const std::scoped_lock lock(mutex_);
  ++begun_write_count_;
  if (state_ == CacheState::kClean) set_state(CacheState::kDirty);
}

void CacheRecord::end_write() {
  const std::scoped_lock lock(mutex_);
  ++ended_write_count_;
}

std::optional<uint64_t> CacheRecord::get_idle_write_count() const {
  const std::scoped_lock lock(mutex_);
  return begun_write_count_ == ended_write_count_ ? std::optional(begun_write_count_) : std::nullopt;
}

void CacheRecord::note_sync(std::optional<uint64_t> write_count) {
  const std::scoped_lock lock(mutex_);
  if (state_ == CacheState::kDirty && write_count == begun_write_count_) set_state(CacheState::kClean);
}

void CacheRecord::note_cached_acknowledgement() {
  if (has_cached_acknowledgement_) return;
  const std::scoped_lock lock(mutex_);
  if (!has_cached_acknowledgement_.exchange(true)) set_state(std::max(state_, CacheState::kDirty));
}

bool CacheRecord::has_cached_acknowledgement() const {
  const std::scoped_lock lock(mutex_);
  return has_cached_acknowledgement_;
}

void CacheRecord::note_loss() {
  const std::scoped_lock lock(mutex_);
  set_state(CacheState::kLost);
}

void CacheRecord::clear_loss() {
  const std::scoped_lock lock(mutex_);
  if (state_ != CacheState::kLost) return;
  has_cached_acknowledgement_ = false;
  set_state(CacheState::kDirty);
}

void CacheRecord::set_state(CacheState state) {
  state_ = state;
  if (state == CacheState::kClean) has_cached_acknowledgement_ = false;
  if (file_) file_->write(0, std::array{std::to_underlying(state), static_cast<uint8_t>(has_cached_acknowledgement_)});
}

}  // namespace tidemark::splitter
