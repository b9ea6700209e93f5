package membership

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedMessages bounds the queue of one address. The oldest message is dropped.
	maxQueuedMessages = 64
	// flushTimeout bounds the time for which Close sends the remaining messages.
	flushTimeout = 200 * time.Millisecond
	// sharedWriterCount goroutines write for all links of a large cluster.
	// Another starts if none has taken a link for blockedWriteDelay.
	sharedWriterCount = 2
	blockedWriteDelay = 10 * time.Millisecond
	// maxPooledBufferLength holds the compressed state of a thousand members.
	maxPooledBufferLength = 128 << 10
)

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// network sends messages on a best-effort basis. It uses the newest connection
// to an address, whichever side made it, and dials when there is none.
type network struct {
	runner *Runner
	hello  hello
	// timeout bounds a write. In a small cluster it also bounds a dial, and the time for which a peer may answer nothing.
	timeout     time.Duration
	clusterSize atomic.Int64
	dialSlots   chan struct{}
	frames      chan receivedFrame

	mutex    sync.Mutex
	isClosed bool
	links    map[string]*link
	conns    map[*connection]bool
	// poller is nil until there are more than smallClusterSize connections.
	poller *poller
	// ready lists the links that wait for a writer. One was last taken at progressTime.
	ready        []*link
	writerCount  int
	progressTime time.Duration
	// writers counts the dialing goroutines too.
	writers sync.WaitGroup
	readers sync.WaitGroup
}

// link is the outgoing queue of one address.
type link struct {
	address string
	conn    *connection
	queue   []*Message
	// isWriting is set while the link is ready or has a writer.
	isWriting, isDialing bool
	// isVoter is set once the link has carried a message between voters.
	isVoter bool
	// isIdle is set if the link has had no use and no connection since the last search.
	isIdle bool
	// dialError is the failure of the last dial, unless that was refused.
	dialError   error
	dialBackoff backoff
}

func newNetwork(r *Runner) *network {
	n := &network{
		runner: r, timeout: r.config.FailureTimeout / 2, links: map[string]*link{}, conns: map[*connection]bool{},
		dialSlots: make(chan struct{}, maxDialCount), frames: make(chan receivedFrame, maxQueuedFrames),
		hello: hello{
			MinVersion: minProtocolVersion, MaxVersion: maxProtocolVersion,
			ClusterID: r.config.ClusterID, From: Peer{Node: r.config.Node, Address: r.config.Address},
		},
	}
	n.readers.Go(n.runDispatcher)
	return n
}

func (n *network) isLarge() bool { return n.clusterSize.Load() > smallClusterSize }

func (n *network) scaleBoundedInterval(interval time.Duration) time.Duration {
	return scaleBoundedInterval(interval, int(n.clusterSize.Load()))
}

// getLink requires n.mutex.
func (n *network) getLink(address string) *link {
	if n.links[address] == nil {
		n.links[address] = &link{address: address}
	}
	n.links[address].isIdle = false
	return n.links[address]
}

// deleteIdleLinks forgets the addresses that are no longer used, since replaced machines may each have a new one.
func (n *network) deleteIdleLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for conn := range n.conns { // A connection that has been replaced can become the link's again.
		if conn.link != nil {
			conn.link.isIdle = false
		}
	}
	for address, l := range n.links {
		if l.isIdle && !l.isWriting && !l.isDialing {
			delete(n.links, address)
		}
		l.isIdle = true
	}
}

// send never blocks.
func (n *network) send(message *Message) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.getLink(message.To.Address)
	l.isVoter = l.isVoter || message.isBetweenVoters()
	l.queue = slices.DeleteFunc(l.queue, message.replaces)
	l.queue = append(l.queue[max(0, len(l.queue)+1-maxQueuedMessages):], message)
	n.scheduleLink(l)
}

// scheduleLink has the queue of l written, after a dial if necessary. It requires n.mutex.
func (n *network) scheduleLink(l *link) {
	if len(l.queue) == 0 || l.isWriting || n.isClosed {
		return
	}
	now := n.runner.config.Now()
	// After a partition TCP's retransmission backoff can outlast a lease, so a
	// connection on which the peer has gone silent is replaced.
	if conn := l.conn; conn != nil && conn.answerDeadline == 0 {
		conn.answerDeadline = now + n.timeout + n.scaleBoundedInterval(n.timeout+rand.N(4*n.timeout))
	} else if conn != nil && now > conn.answerDeadline {
		abortConnection(conn)
		l.conn = nil
	}
	if l.conn == nil {
		if !l.isDialing {
			l.isDialing = true
			n.writers.Go(func() { n.runDialer(l) })
		}
		return
	}
	l.isWriting = true
	if l.isVoter {
		n.ready = slices.Insert(n.ready, 0, l)
	} else {
		n.ready = append(n.ready, l)
	}
	if l.isVoter || !n.isLarge() || n.writerCount < sharedWriterCount || now-n.progressTime > blockedWriteDelay {
		n.writerCount, n.progressTime = n.writerCount+1, now
		n.writers.Go(n.runWriter)
	}
}

func (n *network) runWriter() {
	buffer, _ := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	for l, conn, messages := n.takeQueue(nil); l != nil; l, conn, messages = n.takeQueue(l) {
		if conn == nil {
			continue
		}
		data := (*buffer)[:0]
		for _, message := range messages {
			data = appendFrame(data, message)
		}
		if cap(data) <= maxPooledBufferLength {
			*buffer = data
		}
		// If it fails, so does Write.
		_ = conn.SetWriteDeadline(time.Now().Add(n.timeout + n.scaleBoundedInterval(3*n.timeout)))
		if _, err := conn.Write(data); err != nil {
			n.dropConnection(conn)
		}
	}
}

// takeQueue releases finished, unless that is nil, and returns the next ready link or nil.
// If the link has a connection, it also returns that and the queued messages.
func (n *network) takeQueue(finished *link) (l *link, conn *connection, messages []*Message) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if finished != nil {
		finished.isWriting = false
		n.scheduleLink(finished)
	}
	if len(n.ready) == 0 || n.isClosed {
		n.writerCount--
		return nil, nil, nil
	}
	l, n.ready, n.progressTime = n.ready[0], n.ready[1:], n.runner.config.Now()
	if l.conn != nil {
		messages, l.queue, l.conn.isIdle = l.queue, nil, false
	}
	return l, l.conn, messages
}

// flush waits briefly for the queued messages. No send may follow.
func (n *network) flush() {
	flushed := make(chan struct{})
	go func() {
		n.writers.Wait()
		close(flushed)
	}()
	select {
	case <-flushed:
	case <-time.After(flushTimeout):
	}
}

func (n *network) close() {
	n.mutex.Lock()
	n.isClosed = true
	for conn := range n.conns {
		abortConnection(conn)
	}
	n.mutex.Unlock()
	n.readers.Wait()
	n.writers.Wait()
	if n.poller != nil {
		n.poller.close()
	}
}
