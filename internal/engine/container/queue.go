// Package container holds a queue and a heap that charge their memory to a counter.
package container

import (
	"reflect"
	"slices"
)

// maxRetainedLength is the capacity that an empty queue keeps, so that a short one does not allocate.
const maxRetainedLength = 64

// Queue is a FIFO queue.
type Queue[T any] struct {
	// items[head:] is the content.
	items     []T
	head      int
	heapBytes *int
}

// NewQueue returns an empty queue that adds its size to heapBytes.
func NewQueue[T any](heapBytes *int) Queue[T] { return Queue[T]{heapBytes: heapBytes} }

// replaceItems sets *items to next and charges the change of capacity.
func replaceItems[T any](items *[]T, next []T, heapBytes *int) {
	if cap(next) != cap(*items) {
		*heapBytes += (cap(next) - cap(*items)) * int(reflect.TypeFor[T]().Size())
	}
	*items = next
}

// Len returns the number of items.
func (q *Queue[T]) Len() int { return len(q.items) - q.head }

// GetFirst returns the oldest item of a queue that is not empty.
func (q *Queue[T]) GetFirst() *T { return &q.items[q.head] }

// GetLast returns the newest item of a queue that is not empty.
func (q *Queue[T]) GetLast() *T { return &q.items[len(q.items)-1] }

// Push appends item.
func (q *Queue[T]) Push(item T) {
	if len(q.items) == cap(q.items) && q.head > len(q.items)/2 {
		q.items, q.head = slices.Delete(q.items, 0, q.head), 0
	}
	replaceItems(&q.items, append(q.items, item), q.heapBytes)
}

// Pop removes and returns the oldest item.
func (q *Queue[T]) Pop() T {
	item := q.items[q.head]
	clear(q.items[q.head : q.head+1])
	q.head++
	switch {
	case q.Len() > 0:
	case cap(q.items) > maxRetainedLength:
		q.Clear()
	default:
		q.items, q.head = q.items[:0], 0
	}
	return item
}

// Clear removes all items and frees the memory.
func (q *Queue[T]) Clear() {
	replaceItems(&q.items, nil, q.heapBytes)
	q.head = 0
}
