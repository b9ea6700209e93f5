  # This continues the contents of nfpm.yaml, if build.sh has built the C library.
  - {src: clients/c/include/*, dst: /usr/include/}
  - {src: "${STAGE}/library${LIBDIR}/libloftlock.so.1", dst: "${LIBDIR}/libloftlock.so.1", expand: true}
  - {src: libloftlock.so.1, dst: "${LIBDIR}/libloftlock.so", type: symlink, expand: true}
  - {src: "${STAGE}/library${LIBDIR}/pkgconfig/loftlock.pc", dst: "${LIBDIR}/pkgconfig/loftlock.pc", expand: true}
