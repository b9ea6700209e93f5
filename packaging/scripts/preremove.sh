#!/bin/sh
set -e

# dpkg passes a keyword, and rpm the number of versions that remain. An upgrade stops nothing.
case $1 in
remove | 0) ;;
*) exit 0 ;;
esac

if [ -z "$DPKG_ROOT" ] && [ -d /run/systemd/system ]; then
	systemctl stop 'loftlock-mount-*.service' 'loftlock-shutdown*.service'
	systemctl disable --now loftlock.service
fi
