add_executable(tidemark-trimming-bench main.cpp site_benchmark.cpp)
target_link_libraries(tidemark-trimming-bench PRIVATE tidemark_simulation)
if(TARGET PkgConfig::JEMALLOC)
  target_link_libraries(tidemark-trimming-bench PRIVATE PkgConfig::JEMALLOC)
endif()

add_library(tidemark-sync-delay MODULE sync_delay.cpp)
set_target_properties(tidemark-sync-delay PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
