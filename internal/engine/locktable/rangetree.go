package locktable

import (
	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

// The trees of range locks are treaps. A node's priority is a hash of its cell, and each node summarizes its subtree.

type treeNode struct {
	_ arena.Tag
	// notifications is the union over the subtree's holders.
	notifications notificationSet
	left, right   arena.Cell
	record        arena.Cell
	// farthest is the extent with the subtree's highest last byte, and farthestOther the same among the extents
	// of all other owners, or zero. A search thus spends no time on the ranges of its own owner.
	farthest, farthestOther arena.Cell
	// tickets is zero except in a byRange tree of waiters.
	tickets arena.Cell
}

// ticketSummary holds the lowest and the highest ticket of a subtree.
type ticketSummary struct {
	_                arena.Tag
	earliest, latest arena.Uint64
}

// notificationSet holds the blocking notifications that a holder has asked for and may still be sent.
type notificationSet uint8

const (
	notifiesTry notificationSet = 1 << 7
	// mayBeUnacknowledged marks a holder in the state lockUnacknowledged. It stays until a search visits the holder.
	mayBeUnacknowledged notificationSet = 1 << 6
)

func getNotificationBit(mode resource.Mode) notificationSet { return 1 << mode }

func (l *Lock) getDueNotifications() (due notificationSet) {
	if l.Options&peer.OptionNotifyTry != 0 {
		due = notifiesTry
	}
	if l.NeedsAcknowledgement() {
		due |= mayBeUnacknowledged
	}
	for _, mode := range rangeModes {
		if l.Options&peer.OptionNotify != 0 && !l.notifiedModes.Contains(mode) {
			due |= getNotificationBit(mode)
		}
	}
	return due
}

func (t *Table) getNode(cell arena.Cell) *treeNode {
	return arena.Get[treeNode](t.cells, cell, tagTreeNode)
}

func (t *Table) getTickets(node *treeNode) *ticketSummary {
	return arena.Get[ticketSummary](t.cells, node.tickets, tagTicketSummary)
}

func (t *Table) createNode(record arena.Cell) arena.Cell {
	cell := t.cells.Allocate(tagTreeNode)
	t.getNode(cell).record = record
	return cell
}

func (t *Table) loadNodeClaim(cell arena.Cell, node *treeNode) claim {
	loaded := t.loadClaim(node.record)
	loaded.node = cell
	return loaded
}

func getPriority(cell arena.Cell) uint32 { return arena.HashPair(uint32(cell), uint32(cell)) }

// tree is a handle of one treap.
type tree struct {
	*Table
	searches *pausedSearches
	root     *arena.Cell
	order    treeOrder
}

// insert adds the node of the lock key.
func (t tree) insert(cell arena.Cell, key *claim) { *t.root = t.insertBelow(*t.root, cell, key) }

func (t tree) insertBelow(top, cell arena.Cell, key *claim) arena.Cell {
	if top == 0 || getPriority(cell) > getPriority(top) {
		node := t.getNode(cell)
		node.left, node.right = t.split(top, key)
		t.summarize(node)
		return cell
	}
	node := t.getNode(top)
	child := t.selectChild(node, key)
	*child = t.insertBelow(*child, cell, key)
	t.addSummary(node, t.getNode(*child))
	return top
}

func (t tree) selectChild(node *treeNode, key *claim) *arena.Cell {
	if stored := t.loadClaim(node.record); t.order.compare(key, &stored) < 0 {
		return &node.left
	}
	return &node.right
}

func (t tree) split(top arena.Cell, key *claim) (lower, upper arena.Cell) {
	if top == 0 {
		return 0, 0
	}
	node := t.getNode(top)
	lower, upper = top, top
	if t.selectChild(node, key) == &node.left {
		lower, node.left = t.split(node.left, key)
	} else {
		node.right, upper = t.split(node.right, key)
	}
	t.summarize(node)
	return lower, upper
}

func (t tree) merge(lower, upper arena.Cell) arena.Cell {
	switch {
	case lower == 0 || upper == 0:
		return max(lower, upper)
	case getPriority(lower) > getPriority(upper):
		node := t.getNode(lower)
		node.right = t.merge(node.right, upper)
		t.summarize(node)
		t.searches.reopenSubtree(lower)
		return lower
	}
	node := t.getNode(upper)
	node.left = t.merge(lower, node.left)
	t.summarize(node)
	t.searches.reopenSubtree(upper)
	return upper
}

// remove takes the node of the lock key out of the tree, and returns it.
func (t tree) remove(key *claim) arena.Cell { return t.updatePath(t.root, key, true) }

// refresh recomputes the summaries that include the lock key.
func (t tree) refresh(key *claim) { t.updatePath(t.root, key, false) }

func (t tree) updatePath(link *arena.Cell, key *claim, removes bool) arena.Cell {
	cell := *link
	node := t.getNode(cell)
	if node.record != key.record {
		cell = t.updatePath(t.selectChild(node, key), key, removes)
	} else if removes {
		*link = t.merge(node.left, node.right)
		return cell
	}
	t.summarize(node)
	return cell
}

func (t tree) summarize(node *treeNode) {
	if t.order == byTicket {
		return
	}
	record := t.getRangeRecord(node.record)
	node.farthest, node.farthestOther = record.extent, 0
	if node.tickets != 0 {
		tickets, ticket := t.getTickets(node), t.getRangeWait(record.wait).ticket
		tickets.earliest, tickets.latest = ticket, ticket
	} else if t.order == byRange {
		node.notifications = t.GetLock(record.Parent).getDueNotifications()
	}
	for _, child := range [...]arena.Cell{node.left, node.right} {
		if child != 0 {
			t.addSummary(node, t.getNode(child))
		}
	}
}

// addSummary extends the summary of node by that of child.
func (t tree) addSummary(node, child *treeNode) {
	if t.order == byTicket {
		return
	}
	t.addExtent(node, child.farthest)
	if t.order == byOwner {
		return
	}
	t.addExtent(node, child.farthestOther)
	node.notifications |= child.notifications
	if node.tickets != 0 {
		tickets, added := t.getTickets(node), t.getTickets(child)
		tickets.earliest.Store(min(tickets.earliest.Load(), added.earliest.Load()))
		tickets.latest.Store(max(tickets.latest.Load(), added.latest.Load()))
	}
}

func (t tree) addExtent(node *treeNode, cell arena.Cell) {
	if cell == 0 || cell == node.farthest || cell == node.farthestOther {
		return
	}
	added, farthest := t.getExtent(cell), t.getExtent(node.farthest)
	if added.last.Load() > farthest.last.Load() {
		cell, node.farthest, added, farthest = node.farthest, cell, farthest, added
	}
	if t.order == byRange && !added.getOwner().isSameOwner(farthest.getOwner()) &&
		(node.farthestOther == 0 || added.last.Load() >= t.getExtent(node.farthestOther).last.Load()) {
		node.farthestOther = cell
	}
}

// reachesStart reports whether a subtree of a byRange tree has a range of another owner that ends at or after the
// start of query.
func (t *Table) reachesStart(node *treeNode, query *claim) bool {
	if farthest := t.getExtent(node.farthest); !farthest.getOwner().isSameOwner(query.owner) {
		return farthest.last.Load() >= query.start
	}
	return node.farthestOther != 0 && t.getExtent(node.farthestOther).last.Load() >= query.start
}
