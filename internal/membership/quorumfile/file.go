package quorumfile

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	header = "loftlock quorum 1\n"
	// recordStride is the largest page size, so that no client of a network file system writes back another's record.
	recordStride = 64 << 10
	// blockSize suits O_DIRECT on every disk. A record fits in sectorSize.
	blockSize  = 4096
	sectorSize = 512
)

// ErrConflict is wrapped by the error of an Update that has found the record of another disk.
var ErrConflict = errors.New("another daemon with this node's number has written its record")

// ErrRecovered is wrapped by the error of a write that has found a later generation.
var ErrRecovered = errors.New("`loftlock recover` has replaced the cluster of this voter's disk")

// Update replaces the record of Node, unless that shows the disk with Marks to be stale.
type Update struct {
	Node   uint32
	Marks  Marks
	Record Record
}

// Check returns ErrConflict if u must not replace present.
func (u Update) Check(present Record) error {
	if u.Marks.Compare(u.Record.Generation, present) == VerdictStale {
		return ErrConflict
	}
	return nil
}

// RaiseGeneration returns the record of GenerationNode that follows latest once r is written.
func (r Record) RaiseGeneration(latest Record) (Record, error) {
	switch {
	case r.Generation < latest.Generation:
		return latest, ErrRecovered
	case r.Generation == latest.Generation || r.Generation <= 1:
		return latest, nil
	}
	return Record{Mark: Mark{Serial: 1}, ClusterID: r.ClusterID, Generation: r.Generation, Epoch: r.Epoch}, nil
}

// File accesses a quorum file. Each call returns within the timeout, even if the storage hangs.
// It is safe for concurrent use.
type File struct {
	path    string
	timeout time.Duration
	// busy has an element while an access runs, so that no write overtakes one that hangs.
	busy chan struct{}
	// mayCreate is guarded by busy.
	mayCreate bool
}

// New returns the File at path, and does not access it. With mayCreate, the first access creates a missing file.
// That suits only a voter that has never had a record, since the storage may just not be mounted.
func New(path string, timeout time.Duration, mayCreate bool) *File {
	return &File{path: path, timeout: timeout, busy: make(chan struct{}, 1), mayCreate: mayCreate}
}

// ReadRecords returns the record of each of nodes, which is the zero Record if it has none.
func (f *File) ReadRecords(ctx context.Context, nodes []uint32) (map[uint32]Record, error) {
	records := map[uint32]Record{}
	err := f.access(ctx, func(file *os.File, block []byte) (err error) {
		for _, node := range nodes {
			if records[node], err = readRecord(file, block, node); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err // The access may still be running.
	}
	return records, nil
}

// WriteRecord returns once update is durable. After an error it may or may not take effect.
func (f *File) WriteRecord(ctx context.Context, update Update) error {
	return f.access(ctx, func(file *os.File, block []byte) error {
		present, err := readRecord(file, block, update.Node)
		if err != nil {
			return err
		}
		if err := update.Check(present); err != nil {
			return err
		}
		if err := raiseGeneration(file, block, update.Record); err != nil {
			return err
		}
		return writeRecord(file, block, update.Node, update.Record)
	})
}

// WriteGeneration returns once no voter of an earlier generation than that of record can start or write.
func (f *File) WriteGeneration(ctx context.Context, record Record) error {
	return f.access(ctx, func(file *os.File, block []byte) error { return raiseGeneration(file, block, record) })
}

func raiseGeneration(file *os.File, block []byte, record Record) error {
	latest, err := readRecord(file, block, GenerationNode)
	if err != nil {
		return err
	}
	raised, err := record.RaiseGeneration(latest)
	if err != nil || raised == latest {
		return err
	}
	return writeRecord(file, block, GenerationNode, raised)
}

func writeRecord(file *os.File, block []byte, node uint32, record Record) error {
	text, err := json.Marshal(record)
	if err != nil {
		return err
	}
	encoded := fmt.Appendf(nil, "%s%08x\n%s\n", header, crc32.ChecksumIEEE(text), text)
	if len(encoded) > sectorSize {
		return fmt.Errorf("the record has %d bytes, and the limit is %d", len(encoded), sectorSize)
	}
	clear(block[copy(block, encoded):])
	if _, err := file.WriteAt(block, int64(node)*recordStride); err != nil {
		return err
	}
	return file.Sync()
}

// access runs use in a goroutine of its own, which it abandons at the timeout.
func (f *File) access(ctx context.Context, use func(file *os.File, block []byte) error) (err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, f.timeout, fmt.Errorf("the storage has not answered for %v", f.timeout))
	defer cancel()
	results := make(chan error, 1)
	select {
	case f.busy <- struct{}{}:
		go func() {
			defer func() { <-f.busy }()
			results <- f.useFile(use)
		}()
	case <-ctx.Done():
	}
	select {
	case err = <-results:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if err != nil {
		return fmt.Errorf("quorum_file %q: %w", f.path, err)
	}
	return nil
}

// useFile opens the file anew, which makes an NFS client see a replacement, and bypasses the page cache where it can.
func (f *File) useFile(use func(file *os.File, block []byte) error) (err error) {
	flags := os.O_RDWR
	if f.mayCreate {
		flags |= os.O_CREATE
	}
	file, err := os.OpenFile(f.path, flags|unix.O_DIRECT, 0o600)
	if errors.Is(err, unix.EINVAL) {
		file, err = os.OpenFile(f.path, flags, 0o600)
	}
	if errors.Is(err, os.ErrNotExist) {
		return errors.New("it does not exist: mount its storage or, only if it is lost for good, create an empty file")
	} else if err != nil {
		return err
	}
	f.mayCreate = false
	defer func() { err = errors.Join(err, file.Close()) }()
	if info, err := file.Stat(); err != nil {
		return err
	} else if !info.Mode().IsRegular() {
		return errors.New("it is not a regular file")
	}
	block, err := unix.Mmap(-1, 0, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON) // It is aligned.
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, unix.Munmap(block)) }()
	if _, err := readRecord(file, block, 0); err != nil { // This protects another file that is named by mistake.
		return err
	}
	return use(file, block)
}

func readRecord(file *os.File, block []byte, node uint32) (record Record, err error) {
	offset := int64(node) * recordStride
	clear(block)
	// A short read ends at the end of the file, where O_DIRECT may refuse the unaligned read of the rest.
	if length, err := file.ReadAt(block, offset); err != nil && length == 0 && !errors.Is(err, io.EOF) {
		return record, err
	}
	content := bytes.TrimRight(block, "\x00")
	if len(content) == 0 {
		return record, nil
	}
	rest, hasHeader := bytes.CutPrefix(content, []byte(header))
	checksum, text, _ := bytes.Cut(bytes.TrimSuffix(rest, []byte("\n")), []byte("\n"))
	if !hasHeader || string(checksum) != fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) {
		return record, fmt.Errorf("it is damaged or is no quorum file: offset %d has no valid record", offset)
	}
	return record, json.Unmarshal(text, &record)
}
