package transport

import "slices"

// This file selects a Messenger's connection for a message. The address in a greeting is only a claim: a daemon with a
// copy of another's configuration sends the same one. Only a connection that this node has dialed shows who has it.

// SendToPeer is Send for a message that only the peer with peerID needs. A peerID of zero stands for any peer.
func (m *Messenger) SendToPeer(address string, peerID uint64, message Message) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	box := m.getOutbox(address)
	box.isUrgent = box.isUrgent || message.IsUrgent()
	route, conn := box.conn, box.findConnection(peerID)
	switch {
	case peerID == 0 || route != nil && route.peerID == peerID:
	case conn != nil && (!box.mayRoute(conn) || route != nil && route.peerID != 0):
		if conn.directOutbox == nil {
			conn.directOutbox = &outbox{address: address, conn: conn, isDirect: true}
		}
		box = conn.directOutbox
	case route != nil && route.peerID != 0:
		box = box.getDialedOutbox()
	}
	m.enqueueMessage(box, message)
}

// SendByDial is Send on a connection that this node has dialed. An answer shows that its sender listens at address.
func (m *Messenger) SendByDial(address string, message Message) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.enqueueMessage(m.getOutbox(address).getDialedOutbox(), message)
}

// IsConnected reports whether the peer with peerID has an open connection under address.
// That of a machine that has lost power stays open until a message to that peer fails.
func (m *Messenger) IsConnected(address string, peerID uint64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	box := m.outboxes[address]
	return box != nil && box.findConnection(peerID) != nil
}

// findConnection returns the newest connection of the peer with peerID, or nil.
func (box *outbox) findConnection(peerID uint64) *messengerConn {
	for _, conn := range slices.Backward(box.conns) {
		if conn.peerID == peerID && peerID != 0 {
			return conn
		}
	}
	return nil
}

// mayRoute reports whether conn may carry the messages for box.address. While several
// peers claim that address, only the one that a dial has reached gets them.
func (box *outbox) mayRoute(conn *messengerConn) bool {
	isProof := func(other *messengerConn) bool {
		return other.isDialed && other.peerID == conn.peerID && conn.peerID != 0
	}
	hasOtherPeer := func(other *messengerConn) bool { return other.peerID != 0 && other.peerID != conn.peerID }
	return conn.isDialed || !slices.ContainsFunc(box.conns, hasOtherPeer) || slices.ContainsFunc(box.conns, isProof)
}

// updateRoute is called when conn is new or has carried a message. Replies take the connection on which the peer was last heard.
func (box *outbox) updateRoute(conn *messengerConn) {
	if !slices.Contains(box.conns, conn) {
		return // It has been dropped.
	}
	if box.mayRoute(conn) {
		box.conn = conn
	} else if box.conn != nil && !box.mayRoute(box.conn) {
		box.conn = nil
	}
}

func (box *outbox) getDialedOutbox() *outbox {
	if box.dialedOutbox == nil {
		box.dialedOutbox = &outbox{address: box.address}
		for _, conn := range box.conns {
			if conn.isDialed {
				box.dialedOutbox.conn = conn
			}
		}
	}
	return box.dialedOutbox
}

// detachConnection removes conn from the outboxes of its address.
func detachConnection(conn *messengerConn) {
	conn.outbox.conns = slices.DeleteFunc(conn.outbox.conns, func(other *messengerConn) bool { return other == conn })
	for _, box := range []*outbox{conn.outbox, conn.outbox.dialedOutbox, conn.directOutbox} {
		if box != nil && box.conn == conn {
			box.conn = nil
		}
	}
}
