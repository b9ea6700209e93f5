#!/bin/sh
set -e

# dpkg passes a keyword, and rpm the number of installed versions.
case $1 in
configure | [1-9]) ;;
*) exit 0 ;;
esac

# DPKG_ROOT is set when the package is installed into another root directory.
if [ -n "$DPKG_ROOT" ]; then
	groupadd --prefix "$DPKG_ROOT" --system --force loftlock
	exit 0
fi
groupadd --system --force loftlock

# Nothing is restarted, because the nodes must restart in turn: see docs/operations.md.
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
