package daemon

import (
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
)

// noID stands for a user or group that is not configured.
const noID = -1

// accessPolicy says who may connect, and who may use the operator commands.
type accessPolicy struct {
	permissions     unixsocket.Permissions
	daemonUserID    uint32
	operatorGroupID int
}

func newAccessPolicy(socket config.Socket) (policy accessPolicy, err error) {
	policy.daemonUserID = uint32(os.Geteuid())
	if policy.permissions.Mode, err = socket.ParseMode(); err != nil {
		return policy, err
	}
	if policy.permissions.UserID, err = resolveID("socket.owner", socket.Owner, lookUpUser); err != nil {
		return policy, err
	}
	if policy.permissions.GroupID, err = resolveID("socket.group", socket.Group, lookUpGroup); err != nil {
		return policy, err
	}
	policy.operatorGroupID, err = resolveID("socket.operator_group", socket.OperatorGroup, lookUpGroup)
	return policy, err
}

// checkClientAccess returns an error if a client that can connect to the running daemon could not connect to a socket with next.
func checkClientAccess(settings *config.Config, next unixsocket.Permissions) error {
	var stat unix.Stat_t
	if unix.Stat(settings.Socket.Path, &stat) != nil {
		return nil //nolint:nilerr // No daemon runs.
	}
	present := unixsocket.Permissions{Mode: fs.FileMode(stat.Mode).Perm(), UserID: int(stat.Uid), GroupID: int(stat.Gid)}
	snapshot, _ := registry.Read(settings.DataDirectory) // The clients are then unknown.
	if unix.Stat(fmt.Sprint("/proc/", snapshot.Daemon.PID), &stat) != nil {
		return nil //nolint:nilerr // As above.
	}
	if next.UserID == noID {
		next.UserID = int(stat.Uid)
	}
	if next.GroupID == noID {
		next.GroupID = int(stat.Gid)
	}
	for _, process := range snapshot.Clients {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.PID))
		if err == nil && mayConnect(string(status), present) && !mayConnect(string(status), next) {
			return fmt.Errorf("socket.mode, socket.owner and socket.group exclude process %d, which could not replay its locks", process.PID)
		}
	}
	return nil
}

// mayConnect reports whether the process with status, from /proc, may write to a socket with permissions.
func mayConnect(status string, permissions unixsocket.Permissions) bool {
	fields := map[string][]string{}
	for line := range strings.Lines(status) {
		name, values, _ := strings.Cut(line, ":")
		fields[name] = strings.Fields(values)
	}
	hasFileSystemID := func(name string, id int) bool { return len(fields[name]) == 4 && fields[name][3] == strconv.Itoa(id) }
	capabilities, _ := strconv.ParseUint(strings.Join(fields["CapEff"], ""), 16, 64) // A failure leaves none.
	switch {
	case capabilities&(1<<unix.CAP_DAC_OVERRIDE) != 0:
		return true
	case hasFileSystemID("Uid", permissions.UserID):
		return permissions.Mode&unix.S_IWUSR != 0
	case hasFileSystemID("Gid", permissions.GroupID) || slices.Contains(fields["Groups"], strconv.Itoa(permissions.GroupID)):
		return permissions.Mode&unix.S_IWGRP != 0
	}
	return permissions.Mode&unix.S_IWOTH != 0
}

// resolveID returns the number of the user or group name, which may be a number itself.
func resolveID(key, name string, lookUp func(name string) (string, error)) (int, error) {
	if name == "" {
		return noID, nil
	}
	if id, err := strconv.ParseUint(name, 10, 31); err == nil {
		return int(id), nil
	}
	number, err := lookUp(name)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", key, err)
	}
	return strconv.Atoi(number)
}

func lookUpUser(name string) (string, error) {
	found, err := user.Lookup(name)
	if err != nil {
		return "", err
	}
	return found.Uid, nil
}

func lookUpGroup(name string) (string, error) {
	found, err := user.LookupGroup(name)
	if err != nil {
		return "", err
	}
	return found.Gid, nil
}

// isOperator reports whether the process that connected to descriptor with
// credentials may use the operator commands.
func (p *accessPolicy) isOperator(descriptor int, credentials *unix.Ucred) bool {
	if credentials.Uid == 0 || credentials.Uid == p.daemonUserID {
		return true
	}
	groupID := uint32(p.operatorGroupID)
	return p.operatorGroupID != noID && (credentials.Gid == groupID || slices.Contains(getPeerGroups(descriptor), groupID))
}

// getPeerGroups returns the supplementary groups that the peer had when it connected.
func getPeerGroups(descriptor int) []uint32 {
	const groupSize = 4
	for length := uint32(16 * groupSize); ; {
		groups := make([]uint32, length/groupSize)
		//nolint:gosec // x/sys has no wrapper for SO_PEERGROUPS.
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_PEERGROUPS,
			uintptr(unsafe.Pointer(unsafe.SliceData(groups))), uintptr(unsafe.Pointer(&length)), 0)
		switch errno {
		case 0:
			return groups[:length/groupSize]
		case unix.ERANGE: // length now holds the size that is needed
		default:
			return nil
		}
	}
}
