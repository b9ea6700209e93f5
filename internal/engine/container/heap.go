package container

type heapItem[T any] struct {
	key   uint64
	value T
}

// Heap is a binary min-heap. It sorts in steps of bounded length, and container/heap would allocate for each.
type Heap[T any] struct {
	items     []heapItem[T]
	heapBytes *int
}

// NewHeap returns an empty heap that adds its size to heapBytes.
func NewHeap[T any](heapBytes *int) Heap[T] { return Heap[T]{heapBytes: heapBytes} }

// Len returns the number of items.
func (h *Heap[T]) Len() int { return len(h.items) }

// Push adds value with the given key.
func (h *Heap[T]) Push(key uint64, value T) {
	replaceItems(&h.items, append(h.items, heapItem[T]{key, value}), h.heapBytes)
	items := h.items
	for index := len(items) - 1; index > 0 && items[(index-1)/2].key > key; index = (index - 1) / 2 {
		items[index], items[(index-1)/2] = items[(index-1)/2], items[index]
	}
}

// GetLowestKey returns the key of the value that Pop returns next.
func (h *Heap[T]) GetLowestKey() uint64 { return h.items[0].key }

// Pop removes and returns the value with the lowest key.
func (h *Heap[T]) Pop() T {
	first, last := h.items[0], len(h.items)-1
	h.items[0] = h.items[last]
	h.items = h.items[:last]
	items := h.items
	for index, child := 0, 1; child < last; index, child = child, 2*child+1 {
		if child+1 < last && items[child+1].key < items[child].key {
			child++
		}
		if items[index].key <= items[child].key {
			break
		}
		items[index], items[child] = items[child], items[index]
	}
	return first.value
}

// Clear removes all items and frees the memory.
func (h *Heap[T]) Clear() { replaceItems(&h.items, nil, h.heapBytes) }
