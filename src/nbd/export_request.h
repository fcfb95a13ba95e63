// The parameters that a client can append to an export name:
// NAME[@generation=G][@attachment=ID@sequence=N][@forget_clients=1].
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
// Tells the operator how to confirm that an export's lost clients have stopped.
std::string describe_client_removal(std::string_view export_name);

struct OpenExport {
  std::unique_ptr<BlockDevice> device;
  Attachment attachment;
  std::string name;
};

// kPermissionDenied if `text` presents another restore generation than the export's.
Task<Result<OpenExport>> open_requested_export(ExportCatalog& catalog, std::string text);

}  // namespace tidemark
