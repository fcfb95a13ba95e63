# The product as the next release could be, for rolling upgrades. The simulation has both releases.
set(release_symbol _ZN8tidemark11get_releaseEv) # tidemark::get_release()
add_library(tidemark_next_release INTERFACE)
add_library(tidemark_next_release_object OBJECT next_release.cpp)
target_link_libraries(tidemark_next_release_object PRIVATE tidemark_release)
target_compile_definitions(tidemark_next_release_object PRIVATE RELEASE_SYMBOL="${release_symbol}")
target_sources(tidemark_next_release INTERFACE $<TARGET_OBJECTS:tidemark_next_release_object>)
target_link_options(tidemark_next_release INTERFACE LINKER:--wrap=${release_symbol})

add_executable(tidemark-next-release ${PROJECT_SOURCE_DIR}/src/main.cpp)
target_link_libraries(tidemark-next-release PRIVATE tidemark_cli tidemark_next_release
                                                    $<TARGET_NAME_IF_EXISTS:PkgConfig::JEMALLOC>)
