# Benchmarks of src/journal that need no cluster. Build with `scripts/build tidemark-journal-bench`.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(tidemark-journal-bench ${sources})
target_link_libraries(tidemark-journal-bench PRIVATE tidemark_coordinator tidemark_journal tidemark_test_support
                      OpenSSL::Crypto)
