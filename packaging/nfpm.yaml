# The description of both the Debian package and the RPM. build.sh sets the variables and fills $STAGE.
name: loftlock
arch: ${GOARCH}
version: ${VERSION}
version_schema: none
section: admin
maintainer: Lofthouse Pictures <loftlock@lofthouse-pictures.invalid>
homepage: https://github.com/lofthouse-pictures/loftlock
description: |-
  distributed lock manager with memory-aware remastering
  Loftlock gives the applications on a cluster of machines shared and exclusive
  locks that survive node failures, within a fixed memory cap on each node.
umask: 0o022

overrides:
  deb:
    depends: [passwd]
    recommends: [fence-agents, fuse3, ipmitool]
  rpm:
    depends: [shadow-utils]
    recommends: [fence-agents-ipmilan, fuse3]

rpm:
  buildhost: localhost

scripts:
  postinstall: packaging/scripts/postinstall.sh
  preremove: packaging/scripts/preremove.sh
  postremove: packaging/scripts/postremove.sh

contents:
  - {src: "${STAGE}/loftlock", dst: /usr/bin/loftlock, expand: true}
  - {src: "${STAGE}/loftlock-lab", dst: /usr/lib/loftlock/loftlock-lab, expand: true}
  - {dst: /etc/loftlock, type: dir}
  - {src: packaging/prometheus/alerts.yml, dst: /usr/share/loftlock/prometheus/}
  - {src: packaging/cloud/*, dst: /usr/share/loftlock/cloud/}
  - {src: README.md, dst: /usr/share/doc/loftlock/}
  - {src: CHANGELOG.md, dst: /usr/share/doc/loftlock/}
  - {src: docs/*, dst: /usr/share/doc/loftlock/docs/}
  - {src: "${STAGE}/man/*", dst: /usr/share/man/man1/, expand: true}
  - {src: "${STAGE}/completion.bash", dst: /usr/share/bash-completion/completions/loftlock, expand: true}
  - {src: "${STAGE}/completion.fish", dst: /usr/share/fish/vendor_completions.d/loftlock.fish, expand: true}

  - {packager: deb, src: "${STAGE}/completion.zsh", dst: /usr/share/zsh/vendor-completions/_loftlock, expand: true}
  - {packager: deb, src: packaging/systemd/*, dst: /lib/systemd/system/}
  - {packager: deb, src: packaging/mount-helper.sh, dst: /sbin/mount.fuse.loftlock}

  - {packager: rpm, src: "${STAGE}/completion.zsh", dst: /usr/share/zsh/site-functions/_loftlock, expand: true}
  - {packager: rpm, src: packaging/systemd/*, dst: /usr/lib/systemd/system/}
  - {packager: rpm, src: packaging/mount-helper.sh, dst: /usr/sbin/mount.fuse.loftlock}
  # rpm removes only the directories that a package lists.
  - {packager: rpm, dst: /usr/lib/loftlock, type: dir}
  - {packager: rpm, dst: /usr/share/loftlock, type: dir}
  - {packager: rpm, dst: /usr/share/loftlock/cloud, type: dir}
  - {packager: rpm, dst: /usr/share/loftlock/prometheus, type: dir}
  - {packager: rpm, dst: /usr/share/doc/loftlock, type: dir}
  - {packager: rpm, dst: /usr/share/doc/loftlock/docs, type: dir}
