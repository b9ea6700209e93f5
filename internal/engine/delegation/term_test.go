package delegation

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire/peer"
)

func buildFile(index int) resource.File {
	return resource.NewLeafFile(fmt.Appendf(nil, "file%dx", index))
}

func findOrOpen(term *Term, file resource.File, kind resource.Kind) File {
	found := term.FindFile(file)
	if term.Get(found, kind) == nil {
		found = term.Open(file, found, 1<<kind, 1)
	}
	return found
}

func addDelegates(term *Term, count int) []*Delegate {
	for index := range count {
		term.AddDelegate(view.MemberID(index+1), 1, true)
	}
	return slices.Collect(term.ListDelegates())
}

func readResource(term *Term, reader *Delegate, index int, kind resource.Kind) File {
	found := findOrOpen(term, buildFile(index), kind)
	term.AddReader(reader, found, 1<<kind)
	return found
}

func TestRecallVisitsEachHolderAFewTimes(t *testing.T) {
	const delegateCount, demotedCount = 2000, 1600
	var term Term
	var target *Resource
	delegates := addDelegates(&term, delegateCount)
	for _, reader := range delegates {
		target = term.Get(readResource(&term, reader, 0, resource.Write), resource.Write)
	}
	term.Recall(target, Revoked)
	visitCount := 0
	mayGrant := func() bool {
		return term.MayGrant(target, 0, func(id view.MemberID) bool { visitCount++; return id <= demotedCount })
	}
	for index, holder := range delegates[demotedCount:] {
		if !mayGrant() || !term.Return(holder, target) {
			t.Fatalf("holder %d is in service, but is not awaited", index)
		}
	}
	for range 100 {
		if mayGrant() {
			t.Fatal("a demoted holder may grant")
		}
	}
	if visitCount > 3*delegateCount {
		t.Errorf("the recall made %d visits, expected at most %d", visitCount, 3*delegateCount)
	}
	if !term.MayGrant(target, 1, func(id view.MemberID) bool { return id != 7 }) {
		t.Error("a promoted holder is not awaited")
	}
}

func TestReadAheadGrowsAndSkipsUnpopularResources(t *testing.T) {
	const popularCount = 100
	var term Term
	delegates := addDelegates(&term, PopularReaderCount+1)
	for index := range 2 * popularCount {
		for _, reader := range delegates[index%2 : PopularReaderCount] {
			readResource(&term, reader, index, resource.Write)
		}
	}
	reader := delegates[PopularReaderCount]
	var counts []int
	for index := 1; index < 10; index += 2 {
		count := 0
		term.ReadAhead(reader, readResource(&term, reader, index, resource.Write), func(*Resource) bool { count++; return true })
		counts = append(counts, count)
	}
	if expected := []int{0, 3, 15, 63, 19}; !slices.Equal(counts, expected) {
		t.Errorf("the misses got %v further resources, expected %v", counts, expected)
	}
}

func TestTermCountsItsFilesAndLocks(t *testing.T) {
	var term Term
	delegates := addDelegates(&term, 200)
	for index, reader := range delegates {
		readResource(&term, reader, index%10, resource.Write)
		readResource(&term, reader, index%10, resource.Meta)
	}
	if term.CountNamedFiles() != 10 || term.CountWorkerLocks() != len(delegates)*(SpareLockCount+2) {
		t.Errorf("the term has %d files and %d locks, expected 10 and %d", term.CountNamedFiles(), term.CountWorkerLocks(), len(delegates)*(SpareLockCount+2))
	}
	for _, removed := range delegates {
		term.RemoveDelegate(removed)
	}
	if term.CountResources()+term.keyBytes+term.popularCount+term.CountNamedFiles()+term.CountWorkerLocks()+term.CountDelegates() != 0 {
		t.Errorf("the term is %+v, expected an empty one", term)
	}
}

func TestWorkerReservationIsBounded(t *testing.T) {
	var term Term
	reader := addDelegates(&term, 1)[0]
	for index := range 1000 {
		readResource(&term, reader, index, resource.Write)
	}
	if expected := SpareLockCount + maxCountedResources; term.CountWorkerLocks() != expected {
		t.Errorf("the term reserves %d locks, expected %d", term.CountWorkerLocks(), expected)
	}
	if term.RemoveDelegate(reader); term.CountWorkerLocks() != 0 {
		t.Errorf("the term reserves %d locks without a delegate", term.CountWorkerLocks())
	}
}

func TestTermMatchesAMapOfHolders(t *testing.T) {
	var term Term
	random, expected := rand.New(rand.NewPCG(1, 1)), make(map[string][]*Delegate)
	delegates := addDelegates(&term, 1)
	for step := range 20_000 {
		if step%100 == 0 {
			delegates = append(delegates, term.AddDelegate(view.MemberID(len(delegates)+1), 1, false))
		}
		leaf := strings.Repeat("x", 1+random.IntN(40)) // on both sides of the length that is hashed
		file, kind := resource.File{Leaf: []byte(leaf)}, resource.Kind(random.IntN(resource.KindCount))
		key, found := peer.AppendResourceKey(nil, file, kind), findOrOpen(&term, file, kind)
		target, holders := term.Get(found, kind), expected[string(key)]
		if !slices.Equal(slices.Collect(term.ListHolders(target)), holders) || !bytes.Equal(term.GetKey(target), key) {
			t.Fatalf("step %d: %q has the key %q and %d holders, expected %d", step, key, term.GetKey(target), target.CountHolders(), len(holders))
		}
		if reader := delegates[random.IntN(len(delegates))]; len(holders) == 0 || random.IntN(3) == 0 && !slices.Contains(holders, reader) {
			term.AddReader(reader, found, 1<<kind)
			holders = append(holders, reader)
			slices.SortFunc(holders, func(first, second *Delegate) int { return first.index - second.index })
		} else {
			term.Return(holders[0], target)
			holders = holders[1:]
		}
		expected[string(key)] = holders
	}
}
