#!/usr/bin/env bash
# Builds the Debian package and the RPM from nfpm.yaml, and prints their paths in that order.
# Usage: [GOARCH=amd64|arm64] [VERSION=1.2.3] packaging/build.sh [OUTPUT_DIRECTORY]
set -euo pipefail
shopt -s inherit_errexit
umask 022

readonly nfpm_version=2.47.0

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

VERSION=${VERSION:-$(get_version)}
GOARCH=$(go env GOARCH)
if [[ $GOARCH != amd64 && $GOARCH != arm64 ]]; then
	echo "GOARCH is $GOARCH: expected amd64 or arm64" >&2
	exit 1
fi
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct)}
STAGE=$(mktemp -d)
trap 'rm -rf "$STAGE"' EXIT
export VERSION GOARCH SOURCE_DATE_EPOCH STAGE

# run_host_go runs the go command for this machine's architecture.
run_host_go() {
	GOARCH=$(go env GOHOSTARCH) GOBIN=$STAGE go "$@"
}

# `run` needs cgo to pass ignored signals on. Go leaves it out of a cross build unless CC and CGO_ENABLED are set.
build=(go build -trimpath -ldflags "-s -w -extldflags=-static -X main.version=$VERSION")
GOOS=linux "${build[@]}" -tags netgo,osusergo,packaged -o "$STAGE/loftlock" ./cmd/loftlock
GOOS=linux "${build[@]}" -tags netgo,osusergo -o "$STAGE/loftlock-lab" ./cmd/loftlock

run_host_go build -trimpath -tags manual,netgo,osusergo -o "$STAGE/generator" ./cmd/loftlock
for shell in bash fish zsh; do
	"$STAGE/generator" completion "$shell" >"$STAGE/completion.$shell"
done
mkdir -p "$STAGE/man" "$output_directory"
"$STAGE/generator" manual "$STAGE/man"
gzip -9 --no-name "$STAGE"/man/*

run_host_go install "github.com/goreleaser/nfpm/v2/cmd/nfpm@v$nfpm_version"
configurations=(packaging/nfpm.yaml packaging/nfpm-library.yaml)
if [[ $GOARCH != "$(go env GOHOSTARCH)" && -z ${CC:-} ]]; then
	echo "the packages lack the C library: CC names no compiler for $GOARCH" >&2
	unset 'configurations[1]'
fi
cat "${configurations[@]}" >"$STAGE/nfpm.yaml"
declare -Ar library_directories=([deb-amd64]=lib/x86_64-linux-gnu [deb-arm64]=lib/aarch64-linux-gnu [rpm-amd64]=lib64 [rpm-arm64]=lib64)
for format in deb rpm; do
	export LIBDIR=/usr/${library_directories[$format-$GOARCH]}
	((${#configurations[@]} == 1)) ||
		make -s -C clients/c install PREFIX=/usr DESTDIR="$STAGE/library" BUILD_DIRECTORY="$STAGE/build" CFLAGS=-O2 LDFLAGS=-s >&2
	"$STAGE/nfpm" package --config "$STAGE/nfpm.yaml" --packager "$format" --target "$STAGE" >&2
	package=$(basename "$STAGE"/*."$format")
	mv "$STAGE/$package" "$output_directory"
	echo "$output_directory/$package"
done
