add_executable(tidemark-attach-bench main.cpp)
target_link_libraries(tidemark-attach-bench PRIVATE tidemark_attach)
