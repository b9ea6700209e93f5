#!/usr/bin/env bash
# Builds a Debian guest image with systemd and prints its directory, which holds
# root.img, vmlinuz, initrd.img and the SSH key. Images are cached by the content
# of this script and the package list. It needs root, mmdebstrap and ssh-keygen.
# Usage: test/guest/build-image.sh [EXTRA_PACKAGE...]
set -euo pipefail
shopt -s inherit_errexit

readonly suite=bookworm
readonly base_packages=(dbus iproute2 kmod linux-image-amd64 openssh-server procps systemd-sysv udev zstd)
readonly cache_directory=${LOFTLOCK_GUEST_CACHE:-${XDG_CACHE_HOME:-$HOME/.cache}/loftlock-guests}

packages=$(printf '%s\n' "${base_packages[@]}" "$@" | sort -u | paste -sd ,)
image_directory=$cache_directory/$(sha256sum <<<"$packages $(<"$0")" | cut -c 1-16)

# configure_network gives guest N the name guestN and the address 192.0.2.N, selected by its MAC address.
configure_network() {
	local number
	printf '127.0.0.1 localhost\n192.0.2.254 host\n' >"$root/etc/hosts"
	for number in {1..9}; do
		echo "192.0.2.$number guest$number" >>"$root/etc/hosts"
		cat >"$root/etc/systemd/network/guest$number.network" <<-END
			[Match]
			MACAddress=52:54:00:00:00:0$number
			[Network]
			Address=192.0.2.$number/24
			LinkLocalAddressing=no
		END
	done
	rm -f "$root"/etc/{hostname,resolv.conf,machine-id}
	touch "$root/etc/machine-id"
	systemctl --root "$root" enable systemd-networkd.service
	systemctl --root "$root" mask apt-daily.timer apt-daily-upgrade.timer
}

build_image() {
	build_directory=$(mktemp -d "$image_directory.XXXXXX")
	trap 'rm -rf --one-file-system "$build_directory"' EXIT
	root=$build_directory/root
	# A short module list keeps the initial RAM disk quick to unpack under emulation.
	# shellcheck disable=SC2016 # mmdebstrap passes the root directory as $1.
	unshare --mount mmdebstrap --variant=apt --include="$packages" \
		--aptopt='Acquire::Check-Valid-Until "false"' \
		--setup-hook='mkdir -p "$1/etc/initramfs-tools/conf.d" "$1/usr/share/initramfs-tools/modules.d"' \
		--setup-hook='echo MODULES=list >"$1/etc/initramfs-tools/conf.d/guest"' \
		--setup-hook='printf "virtio_pci\nvirtio_blk\next4\n" >"$1/usr/share/initramfs-tools/modules.d/guest"' \
		"$suite" "$root"
	configure_network
	ssh-keygen -q -t ed25519 -N '' -C guest -f "$build_directory/ssh-key"
	install -D -m 600 "$build_directory/ssh-key.pub" "$root/root/.ssh/authorized_keys"
	mkdir "$root/shared"
	echo 'shared /shared 9p trans=virtio,version=9p2000.L,msize=262144 0 0' >"$root/etc/fstab"
	cp "$root"/boot/vmlinuz-* "$build_directory/vmlinuz"
	cp "$root"/boot/initrd.img-* "$build_directory/initrd.img"
	mkfs.ext4 -q -d "$root" "$build_directory/root.img" 8G
	rm -rf --one-file-system "$root"
	mv "$build_directory" "$image_directory"
}

mkdir -p "$cache_directory"
exec 9>"$image_directory.lock"
flock 9
[[ -d $image_directory ]] || build_image >&2
echo "$image_directory"
