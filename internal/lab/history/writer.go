package history

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	headerLength = int64(unsafe.Sizeof(fileHeader{}))
	// windowLength is the part of a session file that is mapped at a time.
	windowLength = 1 << 20
)

// Writer writes one session file through a shared mapping, so a record costs no
// system call and survives SIGKILL. It is not safe for concurrent use.
type Writer struct {
	file         *os.File
	headerPage   []byte
	header       *fileHeader
	window       []byte
	windowOffset int64
	codec        codec
	err          error
}

// Create creates the session file at path, which must not exist.
func Create(path string, session Session) (*Writer, error) {
	// The file gets its name only once it has a header, so that a kill leaves no malformed file.
	file, err := os.OpenFile(path+".new", os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	writer := &Writer{file: file}
	if err = writer.mapWindow(0); err == nil {
		writer.headerPage, err = mapFile(file, 0, int(headerLength), unix.PROT_WRITE)
	}
	if err == nil {
		//nolint:gosec // The page is aligned, and the header holds no pointers.
		writer.header = (*fileHeader)(unsafe.Pointer(&writer.headerPage[0]))
		*writer.header = fileHeader{magic: sessionMagic, length: headerLength, session: session}
		err = os.Link(file.Name(), path)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create session file %s: %w", path, err), writer.releaseFile())
	}
	return writer, nil
}

func mapFile(file *os.File, offset int64, length, protection int) ([]byte, error) {
	return unix.Mmap(int(file.Fd()), offset, length, unix.PROT_READ|protection, unix.MAP_SHARED)
}

// mapWindow maps the window that starts in the page of offset. It allocates the
// blocks first, because a write to a hole on a full disk raises SIGBUS.
func (w *Writer) mapWindow(offset int64) error {
	offset -= offset % int64(os.Getpagesize())
	err := error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		err = unix.Fallocate(int(w.file.Fd()), 0, offset, windowLength)
	}
	if errors.Is(err, unix.EOPNOTSUPP) {
		err = w.file.Truncate(offset + windowLength)
	}
	if err != nil {
		return err
	}
	window, err := mapFile(w.file, offset, windowLength, unix.PROT_WRITE)
	if err != nil {
		return err
	}
	err = unmap(w.window)
	w.window, w.windowOffset = window, offset
	return err
}

func unmap(mapping []byte) error {
	if mapping == nil {
		return nil
	}
	return unix.Munmap(mapping)
}

// Append records record at time now, which must not decrease. After an error,
// which Close returns, the file stays as a kill would have left it.
func (w *Writer) Append(now time.Duration, record Record) {
	if w.err == nil && w.header.length+maxRecordLength > w.windowOffset+windowLength {
		w.err = w.mapWindow(w.header.length)
	}
	if w.err != nil {
		return
	}
	record.Time = max(now, w.codec.time)
	length := w.codec.encodeRecord(w.window[w.header.length-w.windowOffset:], &record)
	atomic.StoreInt64(&w.header.length, w.header.length+int64(length))
}

// MarkAlive records that the client was connected at time now, and whether its
// locks were valid. The caller must read the clock before it tests either.
func (w *Writer) MarkAlive(now time.Duration, isValid bool) {
	if w.err != nil {
		return
	}
	w.header.session.AliveUntil = now
	if isValid {
		w.header.session.ValidUntil = now
	}
}

// Close records ending and closes the file.
func (w *Writer) Close(ending Ending) error {
	if w.err == nil {
		w.header.session.Ending = ending
		w.err = w.file.Truncate(w.header.length)
	}
	err := w.err
	if err = errors.Join(err, w.releaseFile()); err != nil {
		return fmt.Errorf("write session file: %w", err)
	}
	return nil
}

func (w *Writer) releaseFile() error {
	w.err = os.ErrClosed
	return errors.Join(unmap(w.window), unmap(w.headerPage), w.file.Close())
}
