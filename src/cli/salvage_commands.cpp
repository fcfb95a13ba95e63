#include "cli/salvage_commands.h"

#include "cli/admin_commands.h"

namespace tidemark::cli {

std::vector<OperationCommand> list_salvage_definitions() {
  const Parameter group = create_group_parameter();
  const Parameter salvage{.name = "SALVAGE", .description = "The identifier from `salvage list`", .is_required = true};
  return {
      {.operation = "salvage.list",
       .description = "A salvage image holds writes that a command overwrote or abandoned and that no point has. It "
                      "stays until it is "
                      "deleted.",
       .parameters = {group},
       .examples = {"tidemark salvage list db"}},
      {.operation = "salvage.open",
       .description = "Prints an NBD URI for each volume. Writes do not change the salvage image, and `image close` "
                      "discards them.",
       .parameters = {group, salvage, create_expires_parameter()},
       .examples = {"tidemark salvage open db 9b04e1d27c5a3f68"}},
      {.operation = "salvage.delete",
       .description = "Close its test images first.",
       .parameters = {group, salvage},
       .examples = {"tidemark salvage delete db 9b04e1d27c5a3f68"}},
  };
}

}  // namespace tidemark::cli
