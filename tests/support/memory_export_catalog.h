// An NBD export in memory.
#pragma once

#include <algorithm>
#include <functional>

#include "base/checksum.h"
#include "base/synchronization.h"
#include "nbd/block_device.h"

namespace tidemark {

// Holds the export "disk", and aborts on a request that breaks the BlockDevice contract.
class MemoryExportCatalog final : public ExportCatalog {
 public:
  static constexpr uint64_t kBlockBytes = 4096;

  explicit MemoryExportCatalog(size_t size_bytes) : content(Buffer::allocate_zeros(size_bytes)) {}

  std::vector<std::string> list_exports() override { return {"disk"}; }

  Task<Result<std::unique_ptr<BlockDevice>>> open_export(std::string name) override {
    if (name != "disk") co_return make_error(ErrorCode::kNotFound, "unknown export");
    if (on_open) co_await on_open();
    co_return std::make_unique<Device>(*this);
  }

  Buffer content;
  Semaphore write_lock;  // A test holds it to keep writes in progress.
  Semaphore read_lock;
  std::function<Task<>()> on_open;
  uint64_t restore_generation = 0;
  uint32_t sector_bytes = kDefaultSectorBytes;
  int open_count = 0;
  int detach_count = 0;  // Of NBD_CMD_DISC.
  int started_write_count = 0;
  int flush_count = 0;  // Includes requests with FUA.

 private:
  class Device final : public BlockDevice {
   public:
    explicit Device(MemoryExportCatalog& catalog) : catalog_(catalog) { ++catalog_.open_count; }
    ~Device() override { --catalog_.open_count; }

    Task<> attach_client(ClientConnection& connection, Attachment /*attachment*/) override {
      connection_ = &connection;
      co_return;
    }
    Task<> detach_client() override {
      if (connection_ != nullptr && connection_->get_end() == ConnectionEnd::kDetached) ++catalog_.detach_count;
      co_return;
    }
    uint64_t get_restore_generation() const override { return catalog_.restore_generation; }
    uint32_t get_sector_bytes() const override { return catalog_.sector_bytes; }
    uint64_t get_size() const override { return catalog_.content.size(); }
    Task<Result<Buffer>> read(Extent extent) override {
      co_await catalog_.read_lock.acquire();
      co_return Buffer::copy_from(get_bytes(extent));
    }

    Task<Status> write(uint64_t offset, Buffer data, bool force_unit_access) override {
      ++catalog_.started_write_count;
      co_await catalog_.write_lock.acquire();
      std::ranges::copy(data.get_span(), get_bytes({offset, data.size()}).begin());
      catalog_.flush_count += force_unit_access;
      co_return {};
    }

    Task<Status> write_zeros(Extent extent, bool /*may_deallocate*/, bool force_unit_access) override {
      std::ranges::fill(get_bytes(extent), 0);
      catalog_.flush_count += force_unit_access;
      co_return {};
    }

    Task<Status> flush() override {
      ++catalog_.flush_count;
      co_return {};
    }

    Task<Result<std::vector<Extent>>> list_data_extents(Extent extent) override {
      std::vector<Extent> extents;
      for (uint64_t offset = round_down(extent.offset, kBlockBytes); offset < extent.get_end(); offset += kBlockBytes) {
        if (!is_all_zeros(get_bytes({offset, kBlockBytes}))) extents.push_back({offset, kBlockBytes});
      }
      co_return extents;
    }

   private:
    MutableByteSpan get_bytes(Extent extent) const {
      TIDEMARK_CHECK(extent.length > 0, "empty request at offset={}", extent.offset);
      return catalog_.content.get_slice(extent.offset, extent.length).get_span();
    }

    MemoryExportCatalog& catalog_;
    ClientConnection* connection_ = nullptr;
  };
};

}  // namespace tidemark
