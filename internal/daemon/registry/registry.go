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
	// of each are either recorded in the file or gone. Unused entries are zero.
	Incarnations [maxIncarnationCount]uint64
}

// Registry is the open registry of a running daemon. Add and Remove must not
// be called concurrently.
type Registry struct {
	file         *os.File
	headerLength int
	slotCount    int
	freeSlots    []int
	mirror       *Registry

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
	incarnations := slices.DeleteFunc(previous.Incarnations[:], func(entry uint64) bool { return entry == 0 })
	switch {
	case previous.Host.MachineID != current.MachineID:
	case previous.Host.BootID != current.BootID:
		result.predecessors, result.hasRebooted = incarnations, true
	case previous.Host == current && isOriginal(path, &previous):
		provenCount := max(0, len(incarnations)-int(previous.UnprovenCount))
		result.predecessors, result.unproven = incarnations[:provenCount], incarnations[provenCount:]
	default:
		result.unproven = incarnations
	}
	if previous.Host == current {
		result.inherited = slices.DeleteFunc(resolveHandovers(records), func(record Session) bool {
			return !record.IsMount && !record.Process.IsRunning()
		})
	}
	return result, nil
}

// createFile writes a file with the history and without a client of this incarnation.
func (r *Registry) createFile() error {
	next := header{Version: formatVersion, Host: r.host, InheritedCount: uint32(len(r.inherited))}
	next.Daemon, _ = IdentifyProcess(int32(os.Getpid()))
	next.Incarnations[0] = r.incarnation
	provenCount := 1 + copy(next.Incarnations[1:], r.predecessors)
	next.UnprovenCount = uint32(copy(next.Incarnations[provenCount:], r.unproven))
	file, err := replaceFile(r.path, &next, r.inherited)
	if err != nil {
		return fmt.Errorf("write the client registry: %w", err)
	}
	if r.file != nil {
		err = r.file.Close()
	}
	r.file, r.headerLength, r.slotCount = file, binary.Size(&next), len(r.inherited)
	return err
}

// isOriginal reports whether the file at path is the one that recorded describes.
func isOriginal(path string, recorded *header) bool {
	var stat unix.Stat_t
	return unix.Stat(path, &stat) == nil && stat.Ino == recorded.Inode &&
		time.Duration(stat.Ctim.Nano()-recorded.WriteTime) <= maxWriteDelay
}

// replaceFile atomically replaces path and returns the new file.
func replaceFile(path string, next *header, records []Session) (_ *os.File, err error) {
	file, err := os.OpenFile(path+".new", os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = file.Close()
		}
	}()
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return nil, err
	}
	next.Inode = stat.Ino
	writeContent := func() error {
		next.WriteTime = time.Now().UnixNano()
		content, err := binary.Append(nil, binary.LittleEndian, next)
		for _, record := range records {
			encoded := encodeRecord(record)
			content = append(content, encoded[:]...)
		}
		if err == nil {
			_, err = file.WriteAt(content, 0)
		}
		return err
	}
	if err := errors.Join(writeContent(), file.Sync()); err != nil {
		return nil, err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return nil, err
	}
	// The rename has set the change time, possibly long after the first write.
	return file, writeContent()
}

// Add records a session of process and returns its slot. token is zero or from NewToken.
func (r *Registry) Add(process Process, token uint64) (slot int, err error) {
	return r.addSession(Session{Process: process, Incarnation: r.incarnation, Token: token})
}

// AddMount is Add for a session of a mount.
func (r *Registry) AddMount(process Process, token uint64) (slot int, err error) {
	return r.addSession(Session{Process: process, Incarnation: r.incarnation, Token: token, IsMount: true})
}

// ReplaceMount assigns the record of AddMount in slot to process.
func (r *Registry) ReplaceMount(slot int, process Process, token uint64) error {
	return r.writeSlot(slot, Session{Process: process, Incarnation: r.incarnation, Token: token, IsMount: true})
}

func (r *Registry) addSession(session Session) (slot int, err error) {
	if len(r.freeSlots) == 0 {
		r.freeSlots = append(r.freeSlots, r.slotCount)
		r.slotCount++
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
	record := encodeRecord(session)
	_, err := r.file.WriteAt(record[:], int64(r.headerLength+slot*recordLength))
	return err
}

// ListStoppedIncarnations returns the earlier incarnations of this node whose
// clients are certainly gone. It returns none while an inherited client runs.
// It is safe for concurrent use.
func (r *Registry) ListStoppedIncarnations() []uint64 {
	if len(r.ListInheritedClients()) > 0 {
		return nil
	}
	return r.predecessors
}

// ListInheritedClients returns the clients of earlier incarnations that still
// run. It is safe for concurrent use.
func (r *Registry) ListInheritedClients() []Process { return selectRunning(r.ListInheritedSessions()) }

// Close closes the file and keeps its records.
func (r *Registry) Close() error {
	if r.mirror != nil {
		return errors.Join(r.file.Close(), r.mirror.Close())
	}
	return r.file.Close()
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

// selectRunning returns each running process of records once.
func selectRunning(records []Session) (running []Process) {
	isListed := make(map[Process]bool)
	for _, record := range selectRunningRecords(records) {
		if !isListed[record.Process] {
			running = append(running, record.Process)
		}
		isListed[record.Process] = true
	}
	return running
}

// selectRunningRecords returns the records whose process runs.
func selectRunningRecords(records []Session) []Session {
	return slices.DeleteFunc(slices.Clone(records), func(record Session) bool { return !record.Process.IsRunning() })
}

func encodeRecord(session Session) (record [recordLength]byte) {
	binary.LittleEndian.PutUint32(record[:], uint32(session.Process.PID))
	storedToken := uint32(session.Token)
	if session.IsMount {
		storedToken |= mountFlag
	}
	binary.LittleEndian.PutUint32(record[4:], storedToken)
	binary.LittleEndian.PutUint64(record[8:], session.Process.StartTicks)
	binary.LittleEndian.PutUint64(record[16:], uint64(time.Now().UnixNano()))
	binary.LittleEndian.PutUint64(record[24:], session.Incarnation)
	return record
}

var errUnknownFormat = errors.New("unknown format")

// readFile returns the header with the newest WriteTime of the whole file.
func readFile(path string) (recorded header, clients []Session, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return header{}, nil, err
	}
	headerLength, err := binary.Decode(content, binary.LittleEndian, &recorded)
	if err != nil || recorded.Version != formatVersion {
		return header{}, nil, fmt.Errorf("client registry %s: %w", path, errUnknownFormat)
	}
	for records := content[headerLength:]; len(records) >= recordLength; records = records[recordLength:] {
		recorded.WriteTime = max(recorded.WriteTime, int64(binary.LittleEndian.Uint64(records[16:])))
		if pid := int32(binary.LittleEndian.Uint32(records)); pid != 0 {
			storedToken, incarnation := binary.LittleEndian.Uint32(records[4:]), binary.LittleEndian.Uint64(records[24:])
			clients = append(clients, Session{
				Process:     Process{PID: pid, StartTicks: binary.LittleEndian.Uint64(records[8:])},
				Incarnation: incarnation,
				Token:       expandToken(storedToken&^mountFlag, incarnation),
				IsMount:     storedToken&mountFlag != 0,
			})
		}
	}
	return recorded, clients, nil
}
