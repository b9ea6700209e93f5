package lockfs

import (
	"io"

	"golang.org/x/sys/unix"
)

// The source reports an error within a range as a short count, and the error itself only in the next call. For the page
// cache, the kernel takes a short read as the end of the file, and Linux 6.12 ignores the count of a write.

const unknownSize = -1

// readFull fills buffer from offset. length is shorter only at the end of the file, or beside an error. A read that ends at
// knownSize needs no second one, which NFS would send to its server.
func readFull(descriptor int, buffer []byte, offset, knownSize int64) (length int, err error) {
	for length < len(buffer) && (length == 0 || offset+int64(length) != knownSize) {
		count, err := unix.Pread(descriptor, buffer[length:], offset+int64(length))
		if count <= 0 {
			return length, err
		}
		length += count
	}
	return length, nil
}

// writeFull writes all of data at offset, or fails.
func writeFull(descriptor int, data []byte, offset int64) error {
	for len(data) > 0 {
		count, err := unix.Pwrite(descriptor, data, offset)
		if err != nil {
			return err
		}
		if count == 0 {
			return io.ErrShortWrite
		}
		data, offset = data[count:], offset+int64(count)
	}
	return nil
}
