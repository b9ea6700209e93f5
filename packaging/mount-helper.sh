#!/bin/sh
# Installed as /sbin/mount.fuse.loftlock, which mount(8) runs for the type fuse.loftlock.
# mount(8) passes no PATH to its helpers.
export PATH=/usr/sbin:/usr/bin:/sbin:/bin
exec loftlock mount-helper "$@"
