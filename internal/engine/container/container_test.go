package container

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// isPush makes a container grow and shrink in phases of 1000 steps.
func isPush(random *rand.Rand, step int) bool { return (random.IntN(4) == 0) == (step/1000%2 == 1) }

func TestQueueMatchesSliceAndChargesItsCapacity(t *testing.T) {
	random, heapBytes := rand.New(rand.NewPCG(1, 1)), 0
	queue := NewQueue[int32](&heapBytes)
	var expected []int32
	for step := range 10_000 {
		if len(expected) == 0 || isPush(random, step) {
			queue.Push(int32(step))
			expected = append(expected, int32(step))
		} else {
			first, last := *queue.GetFirst(), *queue.GetLast()
			if popped := queue.Pop(); popped != expected[0] || first != popped || last != expected[len(expected)-1] {
				t.Fatalf("step %d: first %d, last %d and popped %d, expected the ends of %v", step, first, last, popped, expected)
			}
			expected = expected[1:]
		}
		if queue.Len() != len(expected) || heapBytes != 4*cap(queue.items) {
			t.Fatalf("step %d: %d items and %d bytes, expected %d and %d",
				step, queue.Len(), heapBytes, len(expected), 4*cap(queue.items))
		}
	}
}

func TestQueueMemoryFollowsItsLength(t *testing.T) {
	heapBytes := 0
	queue := NewQueue[byte](&heapBytes)
	queue.Push(0)
	for range 10_000 {
		queue.Push(0)
		queue.Pop()
	}
	if heapBytes > maxRetainedLength {
		t.Errorf("a queue that never had more than two items takes %d bytes", heapBytes)
	}
	for range 10_000 {
		queue.Push(0)
	}
	for queue.Len() > 0 {
		queue.Pop()
	}
	if heapBytes > maxRetainedLength {
		t.Errorf("an empty queue keeps %d bytes", heapBytes)
	}
}

func TestHeapPopsTheLowestKey(t *testing.T) {
	random, heapBytes := rand.New(rand.NewPCG(1, 1)), 0
	heap := NewHeap[uint64](&heapBytes)
	var expected []uint64
	for step := range 9000 {
		if len(expected) == 0 || isPush(random, step) {
			key := random.Uint64N(300)
			heap.Push(key, key)
			index, _ := slices.BinarySearch(expected, key)
			expected = slices.Insert(expected, index, key)
			continue
		}
		if actual := heap.Pop(); actual != expected[0] {
			t.Fatalf("step %d: Pop returned %d, expected %d", step, actual, expected[0])
		}
		expected = expected[1:]
	}
	if heap.Len() != len(expected) || heapBytes < 16*heap.Len() {
		t.Errorf("%d items take %d bytes, expected %d of 16 bytes each", heap.Len(), heapBytes, len(expected))
	}
	if heap.Clear(); heapBytes != 0 {
		t.Errorf("Clear leaves %d bytes", heapBytes)
	}
}
