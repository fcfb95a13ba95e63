# The product with a wall clock that a test can set, for tests/system/test_clocks.py. libfaketime deadlocks with jemalloc.
set(now_symbol _ZNSt6chrono3_V212system_clock3nowEv) # std::chrono::system_clock::now()
add_executable(tidemark-skewed-clock ${PROJECT_SOURCE_DIR}/src/main.cpp skewed_clock.cpp)
target_compile_definitions(tidemark-skewed-clock PRIVATE NOW_SYMBOL="${now_symbol}")
target_link_options(tidemark-skewed-clock PRIVATE LINKER:--wrap=${now_symbol})
target_link_libraries(tidemark-skewed-clock PRIVATE tidemark_cli)
