package daemon

import (
	"fmt"
	"log/slog"
	"math"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
)

const (
	// Connections may take connectionLimitPercent of the cap, and none is accepted while
	// the usage is above connectionUsagePercent. minConnectionCount are exempt from both.
	connectionLimitPercent = 10
	connectionUsagePercent = 90
	minConnectionCount     = 32

	// Clients leave reservedDescriptorCount descriptors for files, fence agents, mounts and metrics, and
	// memberDescriptorCount for each member: three channels, which both sides may dial.
	reservedDescriptorCount = 256
	memberDescriptorCount   = 6
)

// getMaxClientDescriptorCount returns the part of RLIMIT_NOFILE that clients may use, which is at least a quarter.
func getMaxClientDescriptorCount(memberCount int) int {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	descriptorCount := int(min(limit.Cur, math.MaxInt32))
	return max(descriptorCount-reservedDescriptorCount-memberCount*memberDescriptorCount, descriptorCount/4)
}

func warnAboutDescriptorLimit(settings *config.Config, logger *slog.Logger) {
	if maxCount := getMaxClientDescriptorCount(len(settings.Seeds)); maxCount < settings.Socket.MaxConnections {
		logger.Warn("RLIMIT_NOFILE allows fewer clients than socket.max_connections",
			"max_client_count", maxCount, "max_connections", settings.Socket.MaxConnections)
	}
}

// checkConnectionCount returns an error if the newest client is one too many. The limits keep room for each inherited
// session, and do not apply to as many connections of a process as it has such sessions.
func (d *Daemon) checkConnectionCount(newest *client) error {
	reservations := &d.replay.reservations
	if newest.hasReservation = reservations.countByPID[newest.pid] > 0; newest.hasReservation {
		reservations.addCount(newest.pid, -1)
		return nil
	}
	count, capBytes := len(d.clients)+reservations.totalCount, d.capBytes.Load()
	memberCount := len(d.config.Seeds)
	if d.view != nil {
		if memberCount = len(d.view.Members); d.config.Role == view.RoleServer {
			memberCount += d.view.Workers.Len()
		}
	}
	switch maxDescriptorCount := getMaxClientDescriptorCount(memberCount); {
	case count > d.config.Socket.MaxConnections:
		return fmt.Errorf("too many connections: socket.max_connections is %d", d.config.Socket.MaxConnections)
	case count > maxDescriptorCount:
		return fmt.Errorf("too many connections: RLIMIT_NOFILE of node %d leaves %d descriptors for clients",
			d.getNode(), maxDescriptorCount)
	case count <= minConnectionCount:
		return nil
	case int64(count)*clientBytes > capBytes*connectionLimitPercent/100 || d.isUsageAbove(connectionUsagePercent):
		return fmt.Errorf("too many connections: memory_cap %v of node %d has no memory for more than %d",
			bytesize.Size(capBytes), d.getNode(), count-1)
	}
	return nil
}

// connectionReservations counts the inherited sessions for which their processes have no connection.
type connectionReservations struct {
	countByPID map[int32]int
	totalCount int
}

func (r *connectionReservations) addCount(pid int32, count int) {
	if r.countByPID != nil {
		r.countByPID[pid] += count
		r.totalCount += count
	}
}
