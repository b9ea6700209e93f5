package daemon

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/transport"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// listingQuery is followed by a remoteListing in JSON. The answer is a newline for each heartbeat during the
	// scan, a listingHeader and one JSON object for each lock, so that the receiver holds one at a time.
	listingQuery = 'l'
	// A node is silent after listingIdleTimeout without a byte. A long scan is therefore no stall.
	listingIdleTimeout       = 2 * time.Second
	listingHeartbeatInterval = listingIdleTimeout / 8
	// maxListingRequestLength holds a filter and every member.
	maxListingRequestLength = 4 << 20
)

type remoteListing struct {
	Incarnation uint64          `json:"incarnation"`
	Filter      wire.LockFilter `json:"filter"`
	// Members, unless it is empty, makes the receiver a relay, which answers with the locks of those.
	Members []view.Member `json:"members,omitempty"`
}

type listingHeader struct {
	MatchCount  int               `json:"match_count"`
	LockCount   int               `json:"lock_count"`
	Error       string            `json:"error,omitempty"`
	SilentNodes []wire.SilentNode `json:"silent_nodes,omitempty"`
	// View is the latest view of the sender and of those whose locks it relays.
	View viewPosition `json:"view,omitzero"`
}

// idleTimeoutReader fails a Read that takes listingIdleTimeout.
type idleTimeoutReader struct{ conn *transport.Conn }

func (r idleTimeoutReader) Read(buffer []byte) (int, error) {
	if err := r.conn.SetReadDeadline(time.Now().Add(listingIdleTimeout)); err != nil {
		return 0, err
	}
	return r.conn.Read(buffer)
}

// mergeRemoteLocks sends request to member. hasMerged says that merge has at least a part of the answer.
func (l *lister) mergeRemoteLocks(
	ctx context.Context, merge *lockMerge, member *view.Member, request remoteListing,
) (hasMerged bool, err error) {
	dialContext, cancel := context.WithTimeout(ctx, listingIdleTimeout)
	defer cancel()
	conn, err := l.daemon.transport.Dial(dialContext, member.Address, transport.ChannelAdmin)
	if err != nil {
		return false, cmp.Or(dialContext.Err(), err)
	}
	defer closeWithContext(ctx, conn)()
	if err := sendQuery(conn, listingQuery, request); err != nil {
		return false, err
	}
	decoder := json.NewDecoder(idleTimeoutReader{conn})
	var header listingHeader
	if err := decoder.Decode(&header); err != nil || header.Error != "" {
		return false, cmp.Or(err, errors.New(header.Error))
	}
	merge.addMatches(header.MatchCount)
	merge.addSilentNodes(header.SilentNodes...)
	merge.addView(header.View)
	for range header.LockCount {
		lock := new(wire.ListedLock)
		if err := decoder.Decode(lock); err != nil || !merge.addLock(member, lock) {
			return true, err
		}
	}
	return true, nil
}

// serveRemoteListing answers a listingQuery. The other side reports an answer that is incomplete.
func (l *lister) serveRemoteListing(ctx context.Context, conn *transport.Conn) {
	var request remoteListing
	if err := json.NewDecoder(io.LimitReader(conn, maxListingRequestLength)).Decode(&request); err != nil {
		return
	}
	output := bufio.NewWriter(conn)
	defer output.Flush()
	encoder := json.NewEncoder(output)
	if request.Incarnation != l.daemon.incarnation {
		_ = encoder.Encode(listingHeader{Error: "another incarnation of the node has started"})
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heartbeatsEnded := make(chan struct{})
	go func() {
		defer close(heartbeatsEnded)
		l.sendHeartbeats(ctx, conn)
		cancel()
	}()
	sendAnswer := func(header listingHeader, locks []*wire.ListedLock) {
		cancel()
		<-heartbeatsEnded
		_ = l.daemon.runInline(func() { header.View = header.View.join(l.daemon.getViewPosition()) }) // A stopped daemon masters nothing.
		header.LockCount = len(locks)
		err := encoder.Encode(header)
		for index := 0; index < len(locks) && err == nil; index++ {
			// A receiver that has stalled must not keep the scan's slot.
			err = cmp.Or(conn.SetWriteDeadline(time.Now().Add(listingIdleTimeout)), encoder.Encode(locks[index]))
		}
	}
	if len(request.Members) > 0 {
		l.relayListing(ctx, &request, sendAnswer)
		return
	}
	err := l.scanLocks(ctx, &request.Filter, func(matchCount int, locks []*wire.ListedLock) {
		sendAnswer(listingHeader{MatchCount: matchCount}, locks)
	})
	if errors.Is(err, errReplaying) {
		cancel()
		<-heartbeatsEnded
		_ = encoder.Encode(listingHeader{Error: err.Error()})
	}
}

// sendHeartbeats returns when ctx ends, the daemon stops or the other side has closed conn.
func (l *lister) sendHeartbeats(ctx context.Context, conn *transport.Conn) {
	ticker := time.NewTicker(listingHeartbeatInterval)
	defer ticker.Stop()
	for l.daemon.runInline(func() {}) == nil { // It blocks while the loop is stalled.
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if _, err := conn.Write([]byte{'\n'}); err != nil {
			return
		}
	}
}
