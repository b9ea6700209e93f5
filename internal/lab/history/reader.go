package history

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unsafe"
)

const readBufferLength = 256 << 10

// Reader reads one session file in the manner of bufio.Scanner. It corrects the
// times if the session has a clock file.
type Reader struct {
	// Session is the description in the file's header.
	Session Session
	// Record is the record that the last call of Next read.
	Record Record

	file        *os.File
	buffer      []byte
	unread      []byte
	offset, end int64 // the part of the file that is not yet in buffer
	codec       codec
	correction  ClockCorrection
	err         error
}

// Open opens the session file at path.
func Open(path string) (*Reader, error) {
	correction, err := readClockCorrection(path)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	var header fileHeader
	//nolint:gosec // The header holds no pointers.
	_, err = io.ReadFull(file, unsafe.Slice((*byte)(unsafe.Pointer(&header)), headerLength))
	session := &header.session
	isValid := header.magic == sessionMagic && header.length >= headerLength &&
		min(session.ValidUntil, session.AliveUntil, session.ClockUncertainty) >= 0 &&
		max(session.ValidUntil, session.AliveUntil, 4*session.ClockUncertainty) < maxTime
	if err != nil || !isValid {
		return nil, errors.Join(fmt.Errorf("%s is not a Loftlock session file", path), err, file.Close())
	}
	correction.correctSession(session)
	reader := &Reader{
		Session: header.session, file: file, buffer: make([]byte, readBufferLength),
		offset: headerLength, end: header.length, correction: correction,
	}
	if session.Ending == Killed {
		reader.dropUnwrittenTail()
	}
	return reader, nil
}

// dropUnwrittenTail handles a file of which a power loss kept the header and
// not all records, which then read as zeros. The session ends before the last
// record that precedes them, because that one may be incomplete.
func (r *Reader) dropUnwrittenTail() {
	scanner := *r
	// end and endTime describe the file without the record that was read last.
	end, endTime := headerLength, r.Session.Start
	for offset, lastTime := end, endTime; scanner.Next(); offset, lastTime = scanner.getOffset(), scanner.Record.Time {
		end, endTime = offset, lastTime
	}
	if scanner.err != nil && len(scanner.unread) > 0 && scanner.unread[0] == 0 {
		r.end = end
		r.Session.ValidUntil = min(r.Session.ValidUntil, endTime)
		r.Session.AliveUntil = min(r.Session.AliveUntil, endTime)
	}
}

// getOffset returns the offset of the next record.
func (r *Reader) getOffset() int64 { return r.offset - int64(len(r.unread)) }

// Next reads the next record. It returns false at the end of the file or after an error.
func (r *Reader) Next() bool {
	if len(r.unread) < maxRecordLength && r.offset < r.end {
		r.fillBuffer()
	}
	if len(r.unread) == 0 || r.err != nil {
		return false
	}
	length := r.codec.decodeRecord(r.unread, &r.Record)
	if length == 0 {
		r.err = fmt.Errorf("%s: malformed record at offset %d", r.file.Name(), r.getOffset())
	}
	r.Record.Time = r.correction.CorrectTime(r.codec.time)
	r.unread = r.unread[length:]
	return length > 0
}

func (r *Reader) fillBuffer() {
	start := copy(r.buffer, r.unread)
	r.unread = r.buffer[:min(int64(len(r.buffer)), int64(start)+r.end-r.offset)]
	count, err := r.file.ReadAt(r.unread[start:], r.offset)
	r.offset += int64(count)
	if err != nil {
		r.err = fmt.Errorf("%s: read at offset %d of %d: %w", r.file.Name(), r.offset, r.end, err)
	}
}

// Close closes the file and returns the error that stopped Next, if any.
func (r *Reader) Close() error { return errors.Join(r.err, r.file.Close()) }

// ListFiles returns the files at or below path whose names end in suffix, in lexical order.
func ListFiles(path, suffix string) (paths []string, err error) {
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return nil, err
	}
	err = filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}
