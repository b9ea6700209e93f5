#!/usr/bin/env bash
# Builds the Debian package and prints its path.
# Usage: [GOARCH=amd64|arm64] [VERSION=1.2.3] packaging/build-deb.sh [OUTPUT_DIRECTORY]
set -euo pipefail
shopt -s inherit_errexit
umask 022

repository=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath -m "${1:-$repository/dist}")
cd "$repository"

# get_version turns the nearest tag into a version that sorts after it: 0.1.0+5.gabc1234.
get_version() {
	local description
	description=$(git describe --tags --match 'v[0-9]*' 2>/dev/null) ||
		description=v0.0.0-$(git rev-list --count HEAD)-g$(git rev-parse --short HEAD)
	sed -E 's/^v//; s/-([0-9]+)-(g[0-9a-f]+)$/+\1.\2/; s/-/~/g' <<<"$description"
}

version=${VERSION:-$(get_version)}
architecture=$(go env GOARCH)
if [[ $architecture != amd64 && $architecture != arm64 ]]; then
	echo "GOARCH is $architecture: expected amd64 or arm64" >&2
	exit 1
fi
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct)}
export SOURCE_DATE_EPOCH CGO_ENABLED=0

root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"

GOOS=linux go build -trimpath -ldflags "-s -w -X main.version=$version" -o "$root/usr/bin/loftlock" ./cmd/loftlock

install_completion() {
	GOARCH=$(go env GOHOSTARCH) go run -trimpath ./cmd/loftlock completion "$1" | install -D -m 644 /dev/stdin "$root/usr/share/$2"
}
install_completion bash bash-completion/completions/loftlock
install_completion zsh zsh/vendor-completions/_loftlock
install_completion fish fish/vendor_completions.d/loftlock.fish

install -D -m 644 -t "$root/lib/systemd/system" packaging/systemd/loftlock.service
install -D -m 644 -t "$root/usr/share/loftlock/prometheus" packaging/prometheus/*.yml
install -D -m 644 -t "$root/usr/share/doc/loftlock" README.md
install -D -m 644 -t "$root/usr/share/doc/loftlock/docs" docs/*.md docs/*.svg
install -d "$root/etc/loftlock"
installed_kibibytes=$(du -sk --apparent-size "$root" | cut -f 1)

install -D -m 755 -t "$root/DEBIAN" packaging/debian/{postinst,prerm,postrm}
(cd "$root" && find lib usr -type f -print0 | sort -z | xargs -0 md5sum) >"$root/DEBIAN/md5sums"
cat >"$root/DEBIAN/control" <<EOF
Package: loftlock
Version: $version
Architecture: $architecture
Maintainer: Lofthouse Pictures <loftlock@lofthouse-pictures.invalid>
Installed-Size: $installed_kibibytes
Depends: passwd
Recommends: fence-agents, fuse3
Section: admin
Priority: optional
Homepage: https://github.com/lofthouse-pictures/loftlock
Description: distributed lock manager with memory-aware remastering
 Loftlock gives the applications on a cluster of machines shared and exclusive
 locks that survive node failures, within a fixed memory cap on each node.
EOF

package=$output_directory/loftlock_${version}_$architecture.deb
mkdir -p "$output_directory"
dpkg-deb --root-owner-group --build "$root" "$package" >&2
echo "$package"
