package daemon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/registry"
	"github.com/lofthouse-pictures/loftlock/internal/sys/procfs"
	"github.com/lofthouse-pictures/loftlock/internal/transport"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// `loftlock evict` never takes a lock away. It kills the processes that can use it, and their exit releases it as usual.

const (
	// evictQuery is followed by a remoteEviction in JSON, and answered with an evictionAnswer.
	evictQuery = 'e'
	// After evictionTimeout the operator learns what the eviction waits for, and it continues.
	evictionTimeout = 10 * time.Second
	// releaseTimeout is the time for the exit of a killed process to release its locks.
	releaseTimeout      = 3 * time.Second
	releasePollInterval = 10 * time.Millisecond
	maxReasonLength     = 200
)

var errNoLock = errors.New("the process has no connection with a lock")

type remoteEviction struct {
	SourceNode  uint32 `json:"source_node"`
	Incarnation uint64 `json:"incarnation"`
	PID         int32  `json:"pid"`
	Reason      string `json:"reason"`
}

type evictionAnswer struct {
	wire.Eviction
	Error string `json:"error,omitempty"`
}

// evictionTarget is the connections of one process.
type evictionTarget struct {
	clients  []*client
	sessions []registry.Session
	// inodes has the files on which a mount holds or awaits advisory locks for the process.
	inodes    []uint64
	process   registry.Process
	command   string
	lockCount int
}

func (d *Daemon) requestEviction(call adminCall, request *wire.AdminRequest) {
	if request.PID <= 0 {
		call.fail(wire.StatusInvalid, fmt.Errorf("pid is %d: expected a positive number", request.PID))
		return
	}
	found := d.findMember(call, request.Node)
	if found == nil {
		return
	}
	member := *found
	eviction := remoteEviction{
		SourceNode: d.getNode(), Incarnation: member.Incarnation, PID: request.PID,
		Reason: strings.ToValidUTF8(request.Reason[:min(len(request.Reason), maxReasonLength)], ""),
	}
	call.finishAsync(func(ctx context.Context) (any, error) {
		if member.Node == eviction.SourceNode {
			return d.evictProcess(eviction)
		}
		return d.sendRemoteEviction(ctx, &member, eviction)
	})
}

func (d *Daemon) sendRemoteEviction(ctx context.Context, member *view.Member, eviction remoteEviction) (wire.Eviction, error) {
	var answer evictionAnswer
	dialContext, cancel := context.WithTimeout(ctx, remoteAnswerTimeout)
	defer cancel()
	conn, err := d.transport.Dial(dialContext, member.Address, transport.ChannelAdmin)
	if err == nil {
		defer closeWithContext(ctx, conn)()
		err = cmp.Or(sendQuery(conn, evictQuery, eviction), json.NewDecoder(io.LimitReader(conn, maxStatusAnswerLength)).Decode(&answer))
	}
	if err != nil {
		return answer.Eviction, fmt.Errorf("node %d has not answered (%w): repeat the command if its daemon restarts; "+
			"otherwise its fence releases all its locks, and `loftlock fence node %d` starts that", member.Node, err, member.Node)
	}
	if answer.Error != "" {
		err = errors.New(answer.Error)
	}
	return answer.Eviction, err
}

// serveRemoteEviction answers an evictQuery. The other side reports a missing answer.
func (d *Daemon) serveRemoteEviction(conn *transport.Conn) {
	var request remoteEviction
	_ = conn.SetDeadline(time.Now().Add(coordinatorTimeout)) // The transfers then fail too.
	if json.NewDecoder(io.LimitReader(conn, wire.MaxRequestFrameLength)).Decode(&request) != nil {
		return
	}
	result, err := d.evictProcess(request)
	answer := evictionAnswer{Eviction: result}
	if err != nil {
		answer.Error = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(answer)
}

// evictProcess runs outside the loop.
func (d *Daemon) evictProcess(request remoteEviction) (result wire.Eviction, err error) {
	var target evictionTarget
	if stopError := d.runInline(func() { target, err = d.findEvictionTarget(request) }); stopError != nil {
		return result, stopError
	}
	if errors.Is(err, errNoLock) {
		target, err = d.findInheritedLocks(request.PID)
	}
	if err != nil {
		return result, err
	}
	result.Command, result.LockCount = target.command, target.lockCount
	d.logger.Info("evicting a process for an operator", "pid", request.PID, "command", result.Command,
		"lock_count", result.LockCount, "source", request.SourceNode, "reason", request.Reason)
	kill, outcome := new(registry.HolderKill), make(chan error, 1)
	d.goroutines.Go(func() {
		err := d.killHolder(kill, &target)
		killedPIDs, _ := kill.GetProgress()
		d.logger.Info("an eviction has ended", "pid", request.PID, "killed_pids", killedPIDs, "error", err)
		outcome <- err
	})
	select {
	case err = <-outcome:
		result.KilledPIDs, _ = kill.GetProgress()
	case <-time.After(evictionTimeout):
		_, obstacle := kill.GetProgress()
		err = fmt.Errorf("%s; the eviction continues by itself once the storage answers", cmp.Or(obstacle, "its connection is still open"))
	}
	if errors.Is(err, syscall.EPERM) {
		err = fmt.Errorf("%w; kill the process and its descendants on that node, or run its daemon as root", err)
	}
	if err != nil {
		err = fmt.Errorf("the locks of process %d are still held: %w; `loftlock fence node %d` ends all locks of the node", request.PID, err, d.getNode())
	}
	return result, err
}

func (d *Daemon) findEvictionTarget(request remoteEviction) (target evictionTarget, err error) {
	if request.Incarnation != d.incarnation || d.replay.isActive() {
		return target, fmt.Errorf("the daemon of node %d is restarting: try again", d.getNode())
	}
	for m := range d.mounts {
		if m.pid == request.PID && !m.hasEnded {
			return target, fmt.Errorf("process %d is the mount at %q, which holds its locks for all its users and gives them up when they "+
				"close their files: end the program that has the file open", request.PID, m.Mountpoint)
		}
	}
	for c := range d.clients {
		isSurvivor := c.supervisorWatch != nil && c.supervisorWatch.survivorPID == request.PID
		if (c.getDisplayPID() == request.PID || isSurvivor) && c.hasSession && c.hasLockState() {
			target.clients = append(target.clients, c)
		}
	}
	if len(target.clients) == 0 {
		return target, errNoLock
	}
	// A connection can outlive its process, and a later one with the same PID is not meant.
	getStart := func(c *client) uint64 { return c.getDisplayProcess().StartTicks }
	oldest := slices.MinFunc(target.clients, func(first, second *client) int { return cmp.Compare(getStart(first), getStart(second)) })
	target.clients = slices.DeleteFunc(target.clients, func(c *client) bool { return getStart(c) != getStart(oldest) })
	target.process, target.command = oldest.getDisplayProcess(), oldest.command
	for _, c := range target.clients {
		target.lockCount += c.heldCount
		if c.mount != nil && c.mount.id != mountlink.IOSession {
			target.inodes = slices.AppendSeq(slices.AppendSeq(target.inodes, maps.Values(c.mount.handles)), maps.Values(c.mount.pendingIDs))
		} else if c.mount == nil {
			target.sessions = append(target.sessions, registry.Session{Process: target.process, Socket: c.socket})
		}
	}
	return target, nil
}

func (c *client) getDisplayProcess() registry.Process {
	if c.proxy != nil {
		return c.proxy.session.Process
	}
	return c.displayProcess
}

// findInheritedLocks returns the advisory locks of exited processes on the files that process pid has open, as after
// `exec 9<FILE; flock 9` in a shell. It runs outside the loop.
func (d *Daemon) findInheritedLocks(pid int32) (target evictionTarget, err error) {
	target.process, target.command = registry.IdentifyProcess(pid)
	openInodes, processes := listMountInodes(int(pid)), map[*client]registry.Process{}
	err = d.runInline(func() {
		for c := range d.clients {
			if c.mount == nil || c.mount.id == mountlink.IOSession {
				continue
			}
			for _, inode := range c.mount.handles {
				if slices.Contains(openInodes, inode) {
					processes[c], target.inodes = c.displayProcess, append(target.inodes, inode)
				}
			}
		}
	})
	for c, process := range processes {
		if process.PID == registry.UnknownPID || !process.IsRunning() {
			target.clients, target.lockCount = append(target.clients, c), target.lockCount+1
		}
	}
	if err == nil && len(target.clients) == 0 {
		err = fmt.Errorf("process %d neither holds nor awaits a lock on node %d: expected a PID that `loftlock locks` shows", pid, d.getNode())
	}
	return target, err
}

// listMountInodes returns the files that process pid has open on Loftlock mounts. Before Linux 5.14 each is zero.
func listMountInodes(pid int) (inodes []uint64) {
	for _, file := range procfs.ListOpenFiles(pid) {
		if file.Mount.FSType == mountType && file.Flags&unix.O_PATH == 0 {
			inodes = append(inodes, file.Inode)
		}
	}
	return inodes
}

// hasLockedFile reports whether process pid has a file of the advisory locks open.
func (t *evictionTarget) hasLockedFile(pid int) bool {
	return len(t.inodes) > 0 && slices.ContainsFunc(listMountInodes(pid), func(inode uint64) bool { return inode == 0 || slices.Contains(t.inodes, inode) })
}

// explainSharedFile returns the error for advisory locks that have outlived their process.
func (t *evictionTarget) explainSharedFile() error {
	pids, _ := procfs.ListPIDs() // The message then names none.
	pids = slices.DeleteFunc(pids, func(pid int) bool { return !t.hasLockedFile(pid) })
	return fmt.Errorf("a flock(2) or OFD lock lasts while any process shares its open file, and the processes %v have the file open: "+
		"evict the one that has inherited it", pids[:min(len(pids), maxBlockerCount)])
}

// killHolder returns nil once the locks of target are released.
func (d *Daemon) killHolder(kill *registry.HolderKill, target *evictionTarget) error {
	if target.hasLockedFile(int(target.process.PID)) { // Otherwise it has exited, and its PID may have been reused.
		target.sessions = append(target.sessions, registry.Session{Process: target.process})
	}
	// The second attempt kills the ancestors that the first has spared, if they have not ended.
	for attempt := 0; attempt < 2 && len(target.sessions) > 0; attempt++ {
		if err := kill.Run(d.ctx, target.sessions, listProtectedProcesses(), d.listOtherSessions); err != nil {
			return err
		}
		if d.waitForRelease(target.clients) {
			return nil
		}
	}
	if len(target.inodes) > 0 {
		return target.explainSharedFile()
	}
	return errors.New("a process that the daemon cannot see has its connection: end it on that node, where `ss -xp` lists it")
}

func (d *Daemon) waitForRelease(clients []*client) (isReleased bool) {
	isHolding := func(c *client) bool { return !c.isClosed && c.hasLockState() }
	for deadline := time.Now().Add(releaseTimeout); time.Now().Before(deadline); time.Sleep(releasePollInterval) {
		if d.runInline(func() { isReleased = !slices.ContainsFunc(clients, isHolding) }) != nil || isReleased {
			break
		}
	}
	return isReleased
}

// listProtectedProcesses returns the daemon and its ancestors.
func listProtectedProcesses() map[int]bool {
	isProtected := map[int]bool{1: true}
	for pid := os.Getpid(); pid > 0; pid = registry.GetParentPID(pid) {
		isProtected[pid] = true
	}
	return isProtected
}
