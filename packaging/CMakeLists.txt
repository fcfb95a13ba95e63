# What `cmake --install` installs, and the Debian package that `cpack` builds from the same rules.
include(GNUInstallDirs)

set(manual_directory ${CMAKE_CURRENT_BINARY_DIR}/man1)
set(completion_script ${CMAKE_CURRENT_BINARY_DIR}/tidemark.bash)
install(CODE "
  file(REMOVE_RECURSE \"${manual_directory}\")
  execute_process(COMMAND \"$<TARGET_FILE:tidemark>\" write-manual \"${manual_directory}\" COMMAND_ERROR_IS_FATAL ANY)
  execute_process(COMMAND gzip -9 --no-name --recursive \"${manual_directory}\" COMMAND_ERROR_IS_FATAL ANY)
  execute_process(COMMAND \"$<TARGET_FILE:tidemark>\" completion bash OUTPUT_FILE \"${completion_script}\"
                  COMMAND_ERROR_IS_FATAL ANY)")

install(TARGETS tidemark)
install(DIRECTORY ${manual_directory} TYPE MAN)
install(FILES ${completion_script} DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME tidemark)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system FILES_MATCHING PATTERN *.service PATTERN *.timer)
# The reverse direction's unit differs only in the names of its configuration and directories.
set(appliance_unit ${CMAKE_CURRENT_SOURCE_DIR}/systemd/tidemark-appliance.service)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${appliance_unit})
file(READ ${appliance_unit} unit_text)
string(REGEX REPLACE "(tidemark/|=tidemark-|/run/tidemark-|=Tidemark )appliance" "\\0-reverse" unit_text "${unit_text}")
file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/tidemark-appliance-reverse.service "${unit_text}")
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tidemark-appliance-reverse.service DESTINATION lib/systemd/system)
install(PROGRAMS systemd/release-devices DESTINATION ${CMAKE_INSTALL_BINDIR} RENAME tidemark-release-devices)
install(FILES udev/59-tidemark-probe.rules udev/63-tidemark.rules DESTINATION lib/udev/rules.d)
install(PROGRAMS systemd/guard-devices DESTINATION ${CMAKE_INSTALL_BINDIR} RENAME tidemark-guard-devices)
install(PROGRAMS udev/tidemark-check-array udev/tidemark-filter-links udev/tidemark-is-passthrough
                 udev/tidemark-list-attachments DESTINATION lib/udev)
install(PROGRAMS initramfs/tidemark DESTINATION ${CMAKE_INSTALL_DATADIR}/initramfs-tools/hooks)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME tidemark.conf)
install(DIRECTORY examples prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/tidemark)
# The layout is the repository's, so that the links between these work.
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/journal TYPE DOC)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE TYPE DOC RENAME copyright)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Tidemark authors <tidemark@example.com>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "continuous block replication with recovery to any point in time")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "Tidemark replicates block volumes to a second site and journals every write,
so that they can be tested, rolled back or failed over at any point.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "kmod, procps, udev, systemd | systemd-standalone-sysusers | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "libnbd-bin, qemu-utils")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/postrm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
