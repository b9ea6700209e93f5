#!/usr/bin/env bash
# Installs a package into a temporary root directory, checks it and purges it.
# It needs root, and changes nothing outside that directory.
# Usage: packaging/check-deb.sh PACKAGE
set -euo pipefail

package=$(realpath "${1:?expected the path of a package}")
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
trap 'echo "check failed: $BASH_COMMAND" >&2' ERR

run_dpkg() {
	dpkg --root "$root" --log "$root/dpkg.log" --force-script-chrootless --force-depends "$@"
}

mkdir -p "$root"/{etc,var/lib/dpkg}
touch "$root"/etc/{group,passwd} "$root/var/lib/dpkg/status"
run_dpkg --install "$package"
run_dpkg --install "$package" # An upgrade finds the group present.
[[ -z $(run_dpkg --verify loftlock) ]]
grep -q '^loftlock:' "$root/etc/group"

# Only a static binary runs in a root directory without libraries.
chroot "$root" /usr/bin/loftlock --version | grep -F "$(dpkg-deb --field "$package" Version)"
bash -n "$root/usr/share/bash-completion/completions/loftlock"
grep -q 'alert:' "$root"/usr/share/loftlock/prometheus/*.yml

# systemd-analyze only warns about an unknown key, so any output is a failure.
printf '[Unit]\n' >"$root/lib/systemd/system/sysinit.target"
warnings=$(systemd-analyze verify --root "$root" --man=no loftlock.service 2>&1) || warnings+=" (failed)"
echo -n "$warnings"
[[ -z $warnings ]]

run_dpkg --purge loftlock
[[ ! -e $root/usr/bin/loftlock ]]
echo "$package installs, runs and purges"
