// The parameters that a client can append to an export name: NAME[@generation=G][@attachment=ID@sequence=N].
#pragma once

#include <optional>
#include <string>

#include "nbd/block_device.h"

namespace tidemark {

struct ExportRequest {
  std::string name;
  std::optional<uint64_t> restore_generation;
  Attachment attachment;
};

std::string format_export_request(const ExportRequest& request);
Result<ExportRequest> parse_export_request(std::string_view text);

struct OpenExport {
  std::unique_ptr<BlockDevice> device;
  Attachment attachment;
};

// kPermissionDenied if `text` presents another restore generation than the export's.
Task<Result<OpenExport>> open_requested_export(ExportCatalog& catalog, std::string text);

}  // namespace tidemark
