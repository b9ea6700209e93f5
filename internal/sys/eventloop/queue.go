package eventloop

import "golang.org/x/sys/unix"

const (
	// chunkSize is small, because each of thousands of connections may hold a chunk for a few bytes.
	chunkSize = 512
	// maxFreeChunkCount bounds the pool; further chunks go to the garbage collector.
	maxFreeChunkCount = 1024
	// maxVectorLength is the number of chunks that one system call sends.
	maxVectorLength = 288
)

// chunk fills one size class of the Go allocator.
type chunk struct {
	next       *chunk
	start, end int32
	data       [chunkSize - 16]byte
}

type chunkPool struct {
	free                 *chunk
	freeCount, usedCount int
	vector               [maxVectorLength]unix.Iovec
}

func (p *chunkPool) allocateChunk() *chunk {
	p.usedCount++
	allocated := p.free
	if allocated == nil {
		return new(chunk)
	}
	p.free, p.freeCount = allocated.next, p.freeCount-1
	allocated.next, allocated.start, allocated.end = nil, 0, 0
	return allocated
}

func (p *chunkPool) freeChunk(freed *chunk) {
	p.usedCount--
	if p.freeCount < maxFreeChunkCount {
		freed.next, p.free, p.freeCount = p.free, freed, p.freeCount+1
	}
}

// byteQueue is a FIFO of bytes. An empty queue holds no memory.
type byteQueue struct {
	head, tail *chunk
	length     int
}

func (q *byteQueue) appendBytes(pool *chunkPool, data []byte) {
	q.length += len(data)
	for len(data) > 0 {
		if q.tail == nil {
			q.head = pool.allocateChunk()
			q.tail = q.head
		} else if int(q.tail.end) == len(q.tail.data) {
			q.tail.next = pool.allocateChunk()
			q.tail = q.tail.next
		}
		count := copy(q.tail.data[q.tail.end:], data)
		q.tail.end += int32(count)
		data = data[count:]
	}
}

// discardBytes removes the first count bytes.
func (q *byteQueue) discardBytes(pool *chunkPool, count int) {
	q.length -= count
	for count > 0 {
		first := q.head
		available := int(first.end - first.start)
		if count < available {
			first.start += int32(count)
			return
		}
		count -= available
		q.head = first.next
		if q.head == nil {
			q.tail = nil
		}
		pool.freeChunk(first)
	}
}

// moveBytes empties the queue into buffer and returns the byte count.
func (q *byteQueue) moveBytes(pool *chunkPool, buffer []byte) (count int) {
	for current := q.head; current != nil; current = current.next {
		count += copy(buffer[count:], current.data[current.start:current.end])
	}
	q.discardBytes(pool, count)
	return count
}

// sendBytes sends the front of the queue with one system call and removes what was sent.
func (q *byteQueue) sendBytes(pool *chunkPool, descriptor int) unix.Errno {
	var count int
	var errno unix.Errno
	if q.head == q.tail {
		count, errno = sendBytes(descriptor, q.head.data[q.head.start:q.head.end])
	} else {
		vector := &pool.vector
		length := 0
		for current := q.head; current != nil && length < len(vector); current = current.next {
			vector[length].Base = &current.data[current.start]
			vector[length].SetLen(int(current.end - current.start))
			length++
		}
		count, errno = sendVector(descriptor, vector[:length])
		clear(vector[:length]) // A stale pointer would keep a list of chunks alive.
	}
	q.discardBytes(pool, count)
	return errno
}
