// Package registry records in a node's data directory which processes may hold
// its locks. A fence agent reads it to stop them, and a restarted daemon reads
// it to prove that they are gone. A mirror beside the socket has the same
// records, and remains if the data directory is restored.
//
// Records are written without fsync: the page cache outlives a daemon, and a
// reboot ends every recorded process.
package registry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	fileName      = "clients"
	formatVersion = 1
	recordLength  = 32
	// A slot has a session's record and that of its Socket, which earlier releases take for a free one.
	slotLength = 2 * recordLength
	// maxIncarnationCount bounds the starts in a row, none of which joined,
	// after which the last member's incarnation is still covered.
	maxIncarnationCount = 1023
	// maxWriteDelay is the most by which the file's change time may follow the
	// time in its newest record, if only a daemon has written the file.
	maxWriteDelay = 2 * time.Second
)

// header starts the file. Fixed-size records follow; a PID of zero is a free slot.
type header struct {
	Version uint64
	Host    host
	Daemon  Process
	// Inode and WriteTime, with the time in each record, expose a restored copy,
	// which lacks the clients that came after it was made.
	Inode     uint64
	WriteTime int64
	// InheritedCount is the number of leading records that belong to earlier incarnations.
	InheritedCount uint32
	// UnprovenCount is the number of last used entries of Incarnations whose clients may be missing from the file.
	UnprovenCount uint32
	// Incarnations lists, newest first, the incarnations that have run on this machine. The clients
	// of each are either recorded in the file or gone. Unused entries are zero, and so is
	// one before the proven incarnations of earlier boots.
	Incarnations [maxIncarnationCount]uint64
}

// Registry is the open registry of a running daemon. Add and Remove must not
// be called concurrently.
type Registry struct {
	// CanEvictMount, if set, reports whether a successor can end the use of the locks of a mount that has exited.
	CanEvictMount func(Process) bool

	file         *os.File
	headerLength int
	// slots has the content of the file, and written its Inode and newest WriteTime.
	slots      []Session
	written    fileStamp
	freeSlots  []int
	mirror     *Registry
	idle       *idleFile
	saved      map[uint64]*SavedSession
	savedSeals SavedSeals
	sealFlag   IdleFlag

	path        string
	host        host
	incarnation uint64
	history
	// replacedIncarnation is the argument of RemoveInherited, or zero.
	replacedIncarnation atomic.Uint64
}

// history is what a registry knows about earlier incarnations.
type history struct {
	// Each running client of predecessors is in inherited. For unproven, which come from a copy or from
	// another PID namespace, only a reboot shows that. Both are ordered from the newest to the oldest.
	predecessors, unproven []uint64
	// beforeReboot has those of predecessors that ran in an earlier boot, which may be that of another machine.
	beforeReboot []uint64
	// inherited is ordered from the oldest incarnation to the newest.
	inherited []Session
	// hasRebooted says that even the newest of predecessors ran in an earlier boot.
	hasRebooted bool
}

// Open starts the registry of incarnation in dataDirectory. It keeps the records
// of earlier incarnations' clients that still run. The caller must hold the
// directory's lock.
func Open(dataDirectory string, incarnation uint64) (*Registry, error) {
	path := filepath.Join(dataDirectory, fileName)
	current, err := identifyHost()
	if err != nil {
		return nil, fmt.Errorf("identify this boot: %w", err)
	}
	registry := &Registry{path: path, host: current, incarnation: incarnation}
	if registry.history, err = readHistory(path, current); err != nil {
		return nil, err
	}
	if err := registry.createFile(); err != nil {
		return nil, err
	}
	return registry, nil
}

// readHistory returns what the file at path says about the host current.
func readHistory(path string, current host) (result history, err error) {
	previous, records, err := readFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errUnknownFormat) {
		return result, err
	}
	thisBootCount := slices.Index(append(previous.Incarnations[:], 0), 0)
	incarnations := slices.DeleteFunc(previous.Incarnations[:], func(entry uint64) bool { return entry == 0 })
	switch {
	case previous.Host.MachineID != current.MachineID:
	case previous.Host.BootID != current.BootID:
		result.predecessors, result.beforeReboot, result.hasRebooted = incarnations, incarnations, true
	case previous.Host == current && isOriginal(path, fileStamp{previous.Inode, previous.WriteTime}):
		provenCount := max(0, len(incarnations)-int(previous.UnprovenCount))
		result.predecessors, result.unproven = incarnations[:provenCount], incarnations[provenCount:]
		result.beforeReboot = result.predecessors[min(thisBootCount, provenCount):]
	default:
		result.unproven = incarnations
	}
	if previous.Host == current {
		result.inherited = slices.DeleteFunc(resolveHandovers(records), func(record Session) bool {
			return !record.IsMount && !record.IsRunning()
		})
	}
	return result, nil
}

// createFile writes a file with the history and without a client of this incarnation.
func (r *Registry) createFile() error {
	r.slots = slices.Clone(r.inherited)
	return r.writeFile()
}

// Repair writes each file again that would pass for a copy. It must not run concurrently with Add or Remove.
func (r *Registry) Repair() (err error) {
	if !isOriginal(r.path, r.written) {
		err = r.writeFile()
	}
	if r.mirror != nil {
		err = errors.Join(err, r.mirror.Repair())
	}
	return err
}

func (r *Registry) writeFile() error {
	next := header{Version: formatVersion, Host: r.host, InheritedCount: uint32(len(r.inherited))}
	next.Daemon, _ = IdentifyProcess(int32(os.Getpid()))
	next.Incarnations[0] = r.incarnation
	provenCount := 1 + copy(next.Incarnations[1:], slices.Concat(subtractSlice(r.predecessors, r.beforeReboot), []uint64{0}, r.beforeReboot))
	next.UnprovenCount = uint32(copy(next.Incarnations[provenCount:], r.unproven))
	file, err := replaceFile(r.path, &next, r.slots)
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		file, err = overwriteFile(r.path, &next, r.slots)
	}
	if err != nil {
		return fmt.Errorf("write the client registry: %w", err)
	}
	if r.file != nil {
		err = r.file.Close()
	}
	r.file, r.headerLength, r.written = file, binary.Size(&next), fileStamp{next.Inode, next.WriteTime}
	return err
}

// Add records a session of process and returns its slot. token is zero or from NewToken.
func (r *Registry) Add(process Process, token uint64) (slot int, err error) {
	return r.AddSession(Session{Process: process, Token: token})
}

// AddMount is Add for a session of a mount.
func (r *Registry) AddMount(process Process, token uint64) (slot int, err error) {
	return r.AddSession(Session{Process: process, Token: token, IsMount: true})
}

// ReplaceMount assigns the record of AddMount in slot to process.
func (r *Registry) ReplaceMount(slot int, process Process, token uint64) error {
	return r.writeSlot(slot, Session{Process: process, Incarnation: r.incarnation, Token: token, IsMount: true})
}

// AddSession is Add for any session of this incarnation.
func (r *Registry) AddSession(session Session) (slot int, err error) {
	session.Incarnation = r.incarnation
	if len(r.freeSlots) == 0 {
		r.freeSlots = append(r.freeSlots, len(r.slots))
	}
	slot = r.freeSlots[len(r.freeSlots)-1]
	if err := r.writeSlot(slot, session); err != nil {
		return 0, err
	}
	r.freeSlots = r.freeSlots[:len(r.freeSlots)-1]
	return slot, nil
}

// Remove drops the record in slot.
func (r *Registry) Remove(slot int) error {
	r.freeSlots = append(r.freeSlots, slot)
	return r.writeSlot(slot, Session{})
}

func (r *Registry) writeSlot(slot int, session Session) error {
	err := r.writeRecord(slot, session)
	if r.mirror != nil {
		err = errors.Join(err, r.mirror.writeRecord(slot-len(r.inherited)+len(r.mirror.inherited), session))
	}
	return err
}

func (r *Registry) writeRecord(slot int, session Session) error {
	if slot >= len(r.slots) {
		r.slots = append(r.slots, make([]Session, slot+1-len(r.slots))...)
		reserveSlots(r.file, r.headerLength, len(r.slots))
	}
	writeTime := time.Now().UnixNano()
	_, err := r.file.WriteAt(appendSlot(nil, session, writeTime), int64(r.headerLength+slot*slotLength))
	if err == nil {
		r.slots[slot], r.written.writeTime = session, writeTime
	}
	return err
}

// ListStoppedIncarnations returns the earlier incarnations of this node whose
// clients are certainly gone. It returns none while an inherited client runs.
// It is safe for concurrent use.
func (r *Registry) ListStoppedIncarnations() []uint64 {
	if slices.ContainsFunc(r.ListInheritedSessions(), Session.IsRunning) {
		return nil
	}
	return r.predecessors
}

// ListInheritedClients returns the clients of earlier incarnations that still
// run. It is safe for concurrent use.
func (r *Registry) ListInheritedClients() []Process { return selectRunning(r.ListInheritedSessions()) }

// Close closes the file and keeps its records.
func (r *Registry) Close() error {
	err := r.file.Close()
	if r.mirror != nil {
		err = errors.Join(err, r.mirror.Close())
	}
	if r.idle != nil {
		err = errors.Join(err, r.idle.close())
	}
	return err
}

// Snapshot is the content of a registry. It lists each running client once.
type Snapshot struct {
	// Incarnation and Daemon describe the latest daemon, which may be gone.
	// Incarnation is zero if no daemon has run in the directory since the last boot.
	Incarnation uint64
	Daemon      Process
	// Clients belong to Incarnation, and InheritedClients to earlier incarnations.
	Clients, InheritedClients []Process
}

// Read returns the registry in dataDirectory. Snapshot.Clients is complete only
// if the daemon is stopped or gone.
func Read(dataDirectory string) (Snapshot, error) {
	current, err := identifyHost()
	if err != nil {
		return Snapshot{}, fmt.Errorf("identify this boot: %w", err)
	}
	recorded, records, err := readFile(filepath.Join(dataDirectory, fileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return Snapshot{}, nil
	case err != nil:
		return Snapshot{}, err
	case recorded.Host.BootID != current.BootID:
		return Snapshot{}, nil
	case recorded.Host.PIDNamespace != current.PIDNamespace:
		return Snapshot{}, fmt.Errorf("the client registry in %s belongs to another PID namespace", dataDirectory)
	}
	inheritedCount := min(int(recorded.InheritedCount), len(records))
	return Snapshot{
		Incarnation:      recorded.Incarnations[0],
		Daemon:           recorded.Daemon,
		Clients:          selectRunning(records[inheritedCount:]),
		InheritedClients: selectRunning(records[:inheritedCount]),
	}, nil
}

// ReadSessions returns the records in dataDirectory, also those of exited processes, if they are of this boot and PID namespace.
func ReadSessions(dataDirectory string) []Session {
	current, hostErr := identifyHost()
	recorded, records, err := readFile(filepath.Join(dataDirectory, fileName))
	if hostErr != nil || err != nil || recorded.Host != current { // Open reports the errors that matter.
		return nil
	}
	return records
}

// selectRunning returns each running process of records once. For one that has exited, it returns those with its connection.
func selectRunning(records []Session) (running []Process) {
	var orphaned []Session
	for _, record := range records {
		if record.Process.IsRunning() {
			running = append(running, record.Process)
		} else if record.Socket.IsOpen() {
			orphaned = append(orphaned, record)
		}
	}
	users := ListSocketUsers(orphaned...)
	if len(users) == 0 && slices.ContainsFunc(orphaned, Session.IsRunning) {
		users = []Process{{PID: UnknownPID}}
	}
	isListed := make(map[Process]bool)
	return slices.DeleteFunc(append(running, users...), func(process Process) (isRepeated bool) {
		isRepeated, isListed[process] = isListed[process], true
		return isRepeated
	})
}
