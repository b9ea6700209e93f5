package daemon

import (
	"context"
	"encoding/json"
	"io"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/transport"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// On the admin channel a query is the byte statusQuery, and its answer is a
// NodeStatus in JSON. remote.go and listing_remote.go have the other queries.
const (
	statusQuery           = 's'
	maxStatusAnswerLength = 1 << 20
	// statusIdleTimeout keeps connections between the refreshes of `loftlock top`,
	// which would otherwise cost a TLS handshake per node.
	statusIdleTimeout      = 10 * time.Second
	maxIdleConnectionCount = 128
)

// statusPool queries other nodes, and keeps the connections for a while.
type statusPool struct {
	transport *transport.Transport

	mutex     sync.Mutex
	idle      map[string]*transport.Conn
	idleTimer *time.Timer
}

func (p *statusPool) queryNode(ctx context.Context, address string) (wire.NodeStatus, error) {
	p.mutex.Lock()
	conn := p.idle[address]
	delete(p.idle, address)
	p.mutex.Unlock()
	if conn != nil {
		// It fails if the node has restarted since the last query.
		if status, err := p.exchangeQuery(ctx, address, conn); err == nil {
			return status, nil
		}
	}
	conn, err := p.transport.Dial(ctx, address, transport.ChannelAdmin)
	if err != nil {
		return wire.NodeStatus{}, err
	}
	return p.exchangeQuery(ctx, address, conn)
}

// exchangeQuery keeps conn for the next query, or closes it.
func (p *statusPool) exchangeQuery(ctx context.Context, address string, conn *transport.Conn) (status wire.NodeStatus, err error) {
	stopClosing := context.AfterFunc(ctx, func() { _ = conn.Close() })
	if _, err = conn.Write([]byte{statusQuery}); err == nil {
		err = json.NewDecoder(io.LimitReader(conn, maxStatusAnswerLength)).Decode(&status)
	}
	if !stopClosing() || err != nil || !p.keepConnection(address, conn) {
		_ = conn.Close()
	}
	return status, err
}

func (p *statusPool) keepConnection(address string, conn *transport.Conn) (isKept bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) >= maxIdleConnectionCount || p.idle[address] != nil {
		return false
	}
	if p.idle == nil {
		p.idle, p.idleTimer = make(map[string]*transport.Conn), time.AfterFunc(statusIdleTimeout, p.closeConnections)
	}
	p.idle[address] = conn
	p.idleTimer.Reset(statusIdleTimeout)
	return true
}

func (p *statusPool) closeConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.idle == nil {
		return
	}
	for _, conn := range p.idle {
		_ = conn.Close()
	}
	p.idle = nil
	p.idleTimer.Stop()
}

// serveAdminQueries is the handler of the admin channel.
func (d *Daemon) serveAdminQueries(ctx context.Context, conn *transport.Conn) {
	defer conn.Close()
	stopClosing := context.AfterFunc(ctx, func() { _ = conn.Close() })
	defer stopClosing()
	for conn.SetDeadline(time.Now().Add(2*statusIdleTimeout)) == nil {
		var query [1]byte
		_, err := io.ReadFull(conn, query[:])
		if query[0] == drainQuery && stopClosing() {
			d.serveRemoteDrain(conn)
		}
		if query[0] == evictQuery {
			d.serveRemoteEviction(conn)
		}
		if query[0] == listingQuery {
			d.lister.serveRemoteListing(ctx, conn)
		}
		if err != nil || query[0] != statusQuery {
			return
		}
		status, err := d.GetNodeStatus()
		if err != nil || json.NewEncoder(conn).Encode(status) != nil {
			return
		}
	}
}
