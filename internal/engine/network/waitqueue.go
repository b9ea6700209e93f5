package network

import (
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/container"
)

// listsPerWork is the number of lists whose check costs as much as a record access.
const listsPerWork = 16

type waitKey struct {
	member view.MemberID
	class  Class
}

// Window stands in for a class in WaitQueue.Add. The item then waits until the link can be written.
const Window = classCount

func (n *Network) canResume(key waitKey) bool {
	if key.class != Window {
		return n.HasCredit(key.member, key.class)
	}
	receiver := n.findPeer(key.member)
	return receiver == nil || receiver.isReady || receiver.isWindowOpen()
}

type waitList[T any] struct {
	waitKey
	items container.Queue[T]
}

// WaitQueue holds work that waits for credit on a link, or only for the work budget of a later step.
type WaitQueue[T any] struct {
	// FinishesLists keeps the turn with a member for as long as it has items and credit.
	FinishesLists bool

	network *Network
	// lists holds the lists that are not empty. They take turns, from nextIndex on.
	lists     []*waitList[T]
	nextIndex int
	byKey     map[waitKey]*waitList[T]
	length    int
	// spare is the last list that became empty.
	spare *waitList[T]
}

// NewWaitQueue returns an empty queue.
func NewWaitQueue[T any](network *Network) WaitQueue[T] {
	return WaitQueue[T]{network: network, byKey: make(map[waitKey]*waitList[T])}
}

// Len returns the number of items.
func (q *WaitQueue[T]) Len() int { return q.length }

// Add queues item until the link to member has credit for class, or member has died. Member zero always has credit.
func (q *WaitQueue[T]) Add(member view.MemberID, class Class, item T) {
	key := waitKey{member, class}
	list := q.byKey[key]
	if list == nil {
		list, q.spare = q.spare, nil
		if list == nil {
			list = &waitList[T]{items: container.NewQueue[T](&q.network.BufferBytes)}
		}
		list.waitKey = key
		q.byKey[key], q.lists = list, append(q.lists, list)
	}
	list.items.Push(item)
	q.length++
}

// Schedule queues item for a later step.
func (q *WaitQueue[T]) Schedule(item T) { q.Add(0, Reply, item) }

// findReadyList returns the index of the next list that has credit, or -1.
func (q *WaitQueue[T]) findReadyList() int {
	for offset := range q.lists {
		index := (q.nextIndex + offset) % len(q.lists)
		if list := q.lists[index]; q.network.canResume(list.waitKey) {
			return index
		}
	}
	return -1
}

// CanResume reports whether an item can continue.
func (q *WaitQueue[T]) CanResume() bool { return q.length > 0 && q.findReadyList() >= 0 }

// Resume removes items that can continue and passes them to resume, which may add them again. It takes at least
// one, and stops at the end of the work budget.
func (q *WaitQueue[T]) Resume(resume func(T)) {
	for hasBudget := true; hasBudget && q.ResumeOne(resume); {
		hasBudget = q.network.cells.HasWorkBudget()
	}
}

// ResumeOne is Resume for one item. It reports whether there was one.
func (q *WaitQueue[T]) ResumeOne(resume func(T)) bool {
	index := q.findReadyList()
	if index < 0 {
		return false
	}
	list := q.lists[index]
	q.length--
	q.nextIndex = index + 1
	if q.FinishesLists {
		q.nextIndex = index
	}
	q.network.cells.AddWork(1 + len(q.lists)/listsPerWork)
	resume(list.items.Pop())
	if list.items.Len() == 0 {
		if q.spare != nil {
			q.spare.items.Clear()
		}
		q.spare = list
		delete(q.byKey, list.waitKey)
		q.lists, q.nextIndex = slices.Delete(q.lists, index, index+1), index
	}
	return true
}
