#!/bin/sh
set -e

# A purge keeps /etc/loftlock and /var/lib/loftlock: the package did not create
# their content, and the cluster may need this voter's state.
if [ -z "$DPKG_ROOT" ] && [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
