package registry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// fileStamp has header.Inode, and the newest time in the header or a record.
type fileStamp struct {
	inode     uint64
	writeTime int64
}

// isOriginal reports whether the file at path is the one that recorded describes.
func isOriginal(path string, recorded fileStamp) bool {
	var stat unix.Stat_t
	return unix.Stat(path, &stat) == nil && stat.Ino == recorded.inode &&
		time.Duration(stat.Ctim.Nano()-recorded.writeTime) <= maxWriteDelay
}

// replaceFile atomically replaces path and returns the new file.
func replaceFile(path string, next *header, slots []Session) (_ *os.File, err error) {
	file, err := os.OpenFile(path+".new", os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_, _ = file.Close(), os.Remove(file.Name())
		}
	}()
	if err := writeContent(file, next, slots); err != nil {
		return nil, err
	}
	// Clients cannot wait for a busy disk. A file that a power loss destroys costs only the proof of the reboot.
	if len(slots) > 0 {
		defer func() { go file.Sync() }() //nolint:errcheck // See above.
	} else if err := file.Sync(); err != nil {
		return nil, err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return nil, err
	}
	// The rename has set the change time, possibly long after the first write.
	return file, writeContent(file, next, slots)
}

// overwriteFile is replaceFile for a full disk. If it is interrupted, the file proves nothing.
func overwriteFile(path string, next *header, slots []Session) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, int64(binary.Size(next)+len(slots)*slotLength))
	if err == nil || errors.Is(err, unix.EOPNOTSUPP) {
		_, err = file.WriteAt(make([]byte, binary.Size(next.Version)), 0)
	}
	if err == nil {
		err = writeContent(file, next, slots)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("overwrite %s: %w", path, err), file.Close())
	}
	return file, nil
}

// writeContent sets the Inode and WriteTime of next. It writes the header last, and clears the file's remaining slots.
func writeContent(file *os.File, next *header, slots []Session) error {
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return err
	}
	headerLength := binary.Size(next)
	reserveSlots(file, headerLength, len(slots))
	next.Inode, next.WriteTime = stat.Ino, time.Now().UnixNano()
	var records []byte
	for _, session := range slots {
		records = appendSlot(records, session, next.WriteTime)
	}
	records = append(records, make([]byte, max(0, int(stat.Size)-headerLength-len(records)))...)
	content, err := binary.Append(nil, binary.LittleEndian, next)
	if err == nil {
		_, err = file.WriteAt(records, int64(headerLength))
	}
	if err == nil {
		_, err = file.WriteAt(content, 0)
	}
	return err
}

// reserveSlots allocates the blocks that a successor needs on a full disk: it records each session a second time.
func reserveSlots(file *os.File, headerLength, slotCount int) {
	// A failure matters only to that successor.
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, int64(headerLength+2*slotCount*slotLength))
}

func appendSlot(content []byte, session Session, writeTime int64) []byte {
	var slot [slotLength]byte
	binary.LittleEndian.PutUint32(slot[:], uint32(session.Process.PID))
	storedToken := uint32(session.Token)
	if session.IsMount {
		storedToken |= mountFlag
	}
	binary.LittleEndian.PutUint32(slot[4:], storedToken)
	binary.LittleEndian.PutUint64(slot[8:], session.Process.StartTicks)
	binary.LittleEndian.PutUint64(slot[16:], uint64(writeTime))
	binary.LittleEndian.PutUint64(slot[24:], session.Incarnation)
	binary.LittleEndian.PutUint32(slot[recordLength+4:], session.Socket.Inode)
	binary.LittleEndian.PutUint32(slot[recordLength+8:], session.Socket.Cookie)
	binary.LittleEndian.PutUint32(slot[recordLength+12:], session.Socket.Namespace)
	return append(content, slot[:]...)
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
		} else if inode := binary.LittleEndian.Uint32(records[4:]); inode != 0 && len(clients) > 0 {
			clients[len(clients)-1].Socket = Socket{
				Inode: inode, Cookie: binary.LittleEndian.Uint32(records[8:]), Namespace: binary.LittleEndian.Uint32(records[12:]),
			}
		}
	}
	return recorded, clients, nil
}
