// What the NBD server, and the simulation's clients, need from a volume or an image.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/extent.h"
#include "base/result.h"
#include "base/task.h"
#include "io/network/network.h"
#include "nbd/client_connection.h"

namespace tidemark {

inline constexpr uint32_t kMaximumPayloadBytes = uint32_t{32} << 20;
inline constexpr uint32_t kDefaultSectorBytes = 512;

// One client connection's handle on a volume; destruction means that the client has disconnected. Requests run
// concurrently on the runtime's thread. They are non-empty and in range but may be unaligned. The caller lets each one
// finish, except at process shutdown. A flush covers the completed writes of every handle.
class BlockDevice {
 public:
  virtual ~BlockDevice() = default;

  // Call it at most once, before the first request. `connection` must outlive the device. The device's first write then
  // waits until no write of a closed or superseded connection can follow it.
  virtual Task<> attach_client(ClientConnection& connection, Attachment attachment) = 0;
  // Records durably how the connection has ended. Call it after the last request, and before the socket is closed.
  virtual Task<> detach_client() { co_return; }

  virtual uint64_t get_size() const = 0;
  // The logical sector size of a device that attaches a splitter's volume. Requests need no such alignment.
  virtual uint32_t get_sector_bytes() const { return kDefaultSectorBytes; }
  // Changes whenever Tidemark replaces the export's content.
  virtual uint64_t get_restore_generation() const = 0;
  // Whether a client can know a later generation than this server does.
  virtual bool may_have_later_generation() const { return false; }
  // The requests of one group can all wait for the same cause. 0 if the export is in none.
  virtual uint64_t get_group_id() const { return 0; }
  virtual Task<Result<Buffer>> read(Extent extent) = 0;
  // `data` may be a slice of a receive buffer, which stays allocated while the slice is retained.
  virtual Task<Status> write(uint64_t offset, Buffer data, bool force_unit_access) = 0;
  // Serves both trim and write-zeroes. `extent.length` is below 4 GiB.
  virtual Task<Status> write_zeros(Extent extent, bool may_deallocate, bool force_unit_access) = 0;
  virtual Task<Status> flush() = 0;
  // Returns the ascending parts of `extent` that may hold data; the rest reads as zeros.
  virtual Task<Result<std::vector<Extent>>> list_data_extents(Extent extent) = 0;
  // Likewise, but everything after the first parts may be reported as one part.
  virtual Task<Result<std::vector<Extent>>> list_first_data_extents(Extent extent) { return list_data_extents(extent); }
};

class ExportCatalog {
 public:
  virtual ~ExportCatalog() = default;

  virtual std::vector<std::string> list_exports() = 0;
  // The client sees the message of a refusal.
  virtual Task<Result<std::unique_ptr<BlockDevice>>> open_export(std::string name) = 0;
  struct ExportOwner {
    std::string group;
    std::string operator_name;  // Of a test image that was opened with the operator role.
  };
  // Decides which attachers and operators may open the export; see restricted_catalog.h.
  virtual std::optional<ExportOwner> find_export_owner(const std::string& /*name*/) { return std::nullopt; }
};

}  // namespace tidemark
