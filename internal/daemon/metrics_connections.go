package daemon

import (
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// maxMetricsHeaderBytes holds a scraper's headers with a bearer token. net/http adds 4 KiB to it.
	maxMetricsHeaderBytes = 4 << 10
	// metricsConnectionBytes covers the buffers, the stacks and the largest parsed header of one connection.
	metricsConnectionBytes = 192 << 10
	// The bounds of the number of connections, whatever the cap.
	minMetricsConnectionCount = 8
	maxMetricsConnectionCount = 64
)

// metricsConnections bounds the connections of the metrics server. A new one
// replaces the least recently active, so that stalled ones cannot keep a scraper out.
type metricsConnections struct {
	net.Listener
	getLimitBytes func() int64

	mutex sync.Mutex
	// closed is signaled when the server has finished with a connection.
	closed sync.Cond
	// open is ordered by the time of the last request.
	open      []net.Conn
	openCount atomic.Int64
}

// Accept implements net.Listener.
func (m *metricsConnections) Accept() (net.Conn, error) {
	accepted, err := m.Listener.Accept()
	if err != nil {
		return nil, err
	}
	maxCount := min(max(m.getLimitBytes()/metricsConnectionBytes, minMetricsConnectionCount), maxMetricsConnectionCount)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for int64(len(m.open)) >= maxCount {
		_ = m.open[0].Close() // It fails only if it is already closed.
		m.closed.Wait()
	}
	m.open = append(m.open, accepted)
	m.openCount.Store(int64(len(m.open)))
	return accepted, nil
}

// trackState is the server's ConnState hook.
func (m *metricsConnections) trackState(conn net.Conn, state http.ConnState) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.open = slices.DeleteFunc(m.open, func(other net.Conn) bool { return other == conn })
	if state == http.StateClosed {
		m.closed.Signal()
	} else {
		m.open = append(m.open, conn)
	}
	m.openCount.Store(int64(len(m.open)))
}

func (m *metricsConnections) countBytes() int64 { return m.openCount.Load() * metricsConnectionBytes }
