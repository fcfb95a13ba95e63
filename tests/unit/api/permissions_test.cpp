#include "api/permissions.h"

#include <gmock/gmock.h>

namespace tidemark {
namespace {

const PeerIdentity kUnlimitedOperator{Role::kOperator, "drills"};
const PeerIdentity kLimitedOperator{Role::kOperator, "drills", {"db"}};

// Returns the operations that `identity` may run if each group argument is `group`.
std::vector<std::string_view> list_permitted_operations(const PeerIdentity& identity, const std::string& group,
                                                        bool includes_reads) {
  std::vector<std::string_view> names;
  for (const AdminOperation& operation : list_admin_operations()) {
    const auto specs = list_argument_specs(operation);
    Json arguments = Json::object();
    if (specs.contains("group")) arguments["group"] = group;
    if (specs.contains("groups")) arguments["groups"] = {"db", group};
    if ((includes_reads || !operation.is_read_only()) && check_operation(identity, operation, arguments))
      names.push_back(operation.name);
  }
  return names;
}

TEST(PermissionsTest, OperatorChangesOnlyBookmarksAndImages) {
  for (const PeerIdentity& identity : {kUnlimitedOperator, kLimitedOperator}) {
    EXPECT_THAT(list_permitted_operations(identity, "db", /*includes_reads=*/false),
                testing::UnorderedElementsAre("point.reserve", "bookmark.create", "bookmark.enqueue", "image.open",
                                              "image.close"));
  }
}

TEST(PermissionsTest, LimitedOperatorRunsNoOperationOnAnotherGroup) {
  EXPECT_THAT(list_permitted_operations(kLimitedOperator, "other", /*includes_reads=*/true),
              testing::UnorderedElementsAre("appliance.list", "group.list", "image.close"));
}

TEST(PermissionsTest, OtherRolesChangeNothing) {
  for (const Role role : {Role::kViewer, Role::kAttacher, Role::kSplitter, Role::kAppliance})
    EXPECT_THAT(list_permitted_operations({role, "name", {"db"}}, "db", /*includes_reads=*/false), testing::IsEmpty());
}

}  // namespace
}  // namespace tidemark
