#!/usr/bin/env bash
# Builds Loftlock and the load generator, installs the peers from conda-forge if
# they are missing, and runs the comparison. Arguments are passed on; see -help.
set -euo pipefail
source_directory=$(cd "$(dirname "$0")" && pwd)

# Under root, PostgreSQL runs as nobody, so the default is outside the home directory.
tool_directory=${LOFTLOCK_PEERS_DIRECTORY:-/var/tmp/loftlock-peers-$UID}
mkdir -p "$tool_directory"
[[ -O $tool_directory ]] || {
	echo "$tool_directory belongs to another user: set LOFTLOCK_PEERS_DIRECTORY" >&2
	exit 1
}
[[ -x $tool_directory/servers/bin/valkey-server ]] ||
	micromamba create -qy -p "$tool_directory/servers" -c conda-forge 'valkey-server>=9' 'postgresql>=18' etcd >&2

CGO_ENABLED=0 go -C "$source_directory/../.." build -o "$tool_directory/bin/" ./cmd/loftlock
CGO_ENABLED=0 go -C "$source_directory" build -o "$tool_directory/bin/" .
PATH=$tool_directory/bin:$tool_directory/servers/bin:$PATH exec peers "$@"
