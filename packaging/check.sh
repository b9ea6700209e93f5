#!/usr/bin/env bash
# Installs each package into a temporary root directory, checks it and removes it.
# It needs root, dpkg, rpm, mandoc, pkg-config and a C++ compiler, and changes nothing outside that directory.
# Usage: packaging/check.sh PACKAGE...
set -Eeuo pipefail

: "${1:?expected the path of a package}"
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
trap 'echo "check failed: $BASH_COMMAND" >&2' ERR

# check_library VERSION builds and runs a program with the installed C library.
check_library() {
	local -x PKG_CONFIG_SYSROOT_DIR=$root PKG_CONFIG_LIBDIR
	local flags
	PKG_CONFIG_LIBDIR=$(dirname "$(find "$root/usr" -name loftlock.pc)")
	[[ $(pkg-config --modversion loftlock) == "$1" ]]
	read -ra flags < <(pkg-config --cflags --libs loftlock)
	c++ -std=c++17 -o "$work_directory/program" -x c++ - "${flags[@]}" <<-'EOF'
		#include <loftlock.hpp>
		int main() try { loftlock::Client client; return 1; } catch (const loftlock::Error &error) { return error.get_status() != LOFTLOCK_UNAVAILABLE; }
	EOF
	LD_LIBRARY_PATH=${PKG_CONFIG_LIBDIR%/*} LOFTLOCK_SOCKET=$work_directory/missing.sock "$work_directory/program"
	chroot "$root" /usr/bin/loftlock library-helper --help | grep -F 'the C library'
}

# check_installation VERSION checks the files under $root.
check_installation() {
	local command commands warnings
	grep -q '^loftlock:' "$root/etc/group"
	grep -q 'alert:' "$root"/usr/share/loftlock/prometheus/*.yml
	# Each page that the manual links to is installed.
	(cd "$root/usr/share/doc/loftlock/docs" && grep -ohE '\]\((\.\./)?[A-Za-z-]+\.md' ./*.md | cut -c3- | sort -u | xargs ls >/dev/null)
	# Only a static binary runs in a root directory without libraries.
	chroot "$root" /usr/bin/loftlock --version | grep -F "$1"
	"$root/usr/bin/loftlock" cluster up --help | grep -F -- --nodes
	[[ -x $root/sbin/mount.fuse.loftlock ]]
	chroot "$root" /usr/bin/loftlock mount-helper /a /b -f -n -o rw -t fuse.loftlock
	check_library "$1"

	bash -c 'source "$0" && complete -p loftlock' "$root/usr/share/bash-completion/completions/loftlock" >/dev/null
	grep -q '^#compdef loftlock' "$root"/usr/share/zsh/*/_loftlock
	grep -q '^complete -c loftlock' "$root/usr/share/fish/vendor_completions.d/loftlock.fish"
	commands=$(chroot "$root" /usr/bin/loftlock __completeNoDesc '' 2>/dev/null | grep -vE '^(:|help$)')
	for command in $commands; do
		mandoc -W error -T ascii "$root/usr/share/man/man1/loftlock-$command.1.gz" >/dev/null
	done

	# systemd-analyze only warns about an unknown key, so any output is a failure.
	install -D /dev/null "$root/bin/sh" # ExecReload names it.
	printf '[Unit]\n' >"$root/lib/systemd/system/sysinit.target"
	warnings=$(systemd-analyze verify --root "$root" --man=no loftlock{,-preemption,-shutdown,-shutdown@shows}.service 2>&1) ||
		warnings+=" (failed)"
	echo -n "$warnings"
	[[ -z $warnings ]]
	rm "$root/lib/systemd/system/sysinit.target"
}

check_deb() {
	local dpkg=(dpkg --root "$root" --log "$root/dpkg.log" --force-script-chrootless --force-depends --path-include '*')
	mkdir -p "$root/var/lib/dpkg"
	touch "$root/var/lib/dpkg/status"
	"${dpkg[@]}" --install "$1"
	"${dpkg[@]}" --install "$1" # An upgrade finds the group present.
	[[ -z $("${dpkg[@]}" --verify loftlock) ]]
	check_installation "$(dpkg-deb --field "$1" Version)"
	"${dpkg[@]}" --purge loftlock
}

check_rpm() {
	local rpm=(rpm --root "$root" --dbpath /var/lib/rpm --nodeps --noscripts)
	"${rpm[@]}" --install "$1"
	# rpm would run the script inside the root directory, which has no shell.
	rpm --query --package --dbpath "$root/var/lib/rpm" --queryformat '%{POSTIN}' "$1" | DPKG_ROOT=$root sh -s 1
	"${rpm[@]}" --verify loftlock
	check_installation "$(rpm --root "$root" --dbpath /var/lib/rpm --query --queryformat '%{VERSION}' loftlock)"
	"${rpm[@]}" --erase loftlock
}

for package in "$@"; do
	root=$(mktemp -d -p "$work_directory")
	mkdir -p "$root"/{etc,usr/lib,usr/sbin}
	ln -s usr/lib usr/sbin "$root"
	echo 'root:x:0:' >"$root/etc/group"
	echo 'root:x:0:0::/:' >"$root/etc/passwd"
	"check_${package##*.}" "$(realpath "$package")"
	[[ ! -e $root/usr/bin/loftlock && ! -e $root/usr/share/loftlock && -z $(find "$root/usr" -name 'libloftlock*') ]]
	echo "$package installs, runs and uninstalls"
done
