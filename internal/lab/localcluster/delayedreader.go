package localcluster

import (
	"io"
	"slices"
	"time"
)

const (
	// chunkLength is the most that a proxy forwards at once.
	chunkLength = 16 << 10
	// maxDelayedChunkCount bounds what is in transit in one direction of a connection.
	maxDelayedChunkCount = 4096
)

type delayedChunk struct {
	data    []byte
	err     error
	dueTime time.Time
}

// delayedReader returns each result of its source a fixed time after it has arrived. Its user closes stopped and the source.
type delayedReader struct {
	chunks  chan delayedChunk
	stopped chan struct{}
}

func startDelayedReader(source io.Reader, delay time.Duration) *delayedReader {
	r := &delayedReader{chunks: make(chan delayedChunk, maxDelayedChunkCount), stopped: make(chan struct{})}
	go func() {
		for buffer, err := make([]byte, chunkLength), error(nil); err == nil; {
			var length int
			length, err = source.Read(buffer)
			select {
			case r.chunks <- delayedChunk{slices.Clone(buffer[:length]), err, time.Now().Add(delay)}:
			case <-r.stopped:
				return
			}
		}
	}()
	return r
}

// Read needs a buffer of chunkLength bytes, and must not be called again after an error.
func (r *delayedReader) Read(buffer []byte) (int, error) {
	chunk := <-r.chunks
	time.Sleep(time.Until(chunk.dueTime))
	return copy(buffer, chunk.data), chunk.err
}
