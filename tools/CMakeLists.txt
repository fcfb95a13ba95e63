# The load generator and the history checker. They include and link nothing from src/, so that a bug in the product
# cannot hide itself in its own verification.
pkg_check_modules(LIBNBD REQUIRED IMPORTED_TARGET libnbd)

file(GLOB common_sources CONFIGURE_DEPENDS common/*.cpp)
add_library(tools_common STATIC ${common_sources})
target_include_directories(tools_common PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(tools_common PUBLIC PkgConfig::LIBNBD Threads::Threads nlohmann_json::nlohmann_json
                                          spdlog::spdlog)

foreach(tool load check)
  file(GLOB sources CONFIGURE_DEPENDS ${tool}/*.cpp)
  add_executable(tidemark-${tool} ${sources})
  target_link_libraries(tidemark-${tool} PRIVATE tools_common)
endforeach()
