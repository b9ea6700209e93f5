#!/usr/bin/env bash
# The chassis_control program of ipmi_sim, which switches a guest's power; see ipmi_lan(5).
# Usage: chassis-control.sh GUEST_DIRECTORY IMAGE_DIRECTORY NUMBER {get power | set power 0 | set power 1}
set -euo pipefail
# shellcheck source=test/guest/guest.sh
source "$(dirname "$0")/guest.sh"
guest_directory=$1
guest_namespace=${guest_directory##*/}
shared_directory=$guest_directory/shared

case ${*:4} in
'get power')
	if [[ -e $guest_directory/guest$3.pid ]]; then echo power:1; else echo power:0; fi
	;;
'set power 0')
	echo "off $3" >>"$guest_directory/power.log"
	power_off_guest "$3"
	;;
'set power 1')
	echo "on $3" >>"$guest_directory/power.log"
	start_guest "$3" "$2"
	;;
*) exit 1 ;;
esac
