// Answers point.writes from several short listings, so that no message between appliances and no step of an event loop
// grows with the limit.
#pragma once

#include <functional>

#include "api/http_mapping.h"
#include "base/task.h"

namespace tidemark {

Task<HttpResponse> list_writes_in_pages(std::function<Task<Result<Json>>(AdminRequest)> execute_operation,
                                        AdminRequest request);

}  // namespace tidemark
