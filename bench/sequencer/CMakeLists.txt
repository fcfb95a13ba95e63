add_executable(tidemark-sequencer-bench main.cpp)
target_link_libraries(tidemark-sequencer-bench PRIVATE tidemark_certificates tidemark_sequencer)
