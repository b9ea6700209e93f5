package loftlock_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

// The examples need a running daemon, so they are compiled and not run.

var (
	exampleClient *loftlock.Client
	exampleFrame  = loftlock.Resource{Name: "/shots/010/beauty.1001.exr", Kind: loftlock.Write}
)

func Example() {
	ctx := context.Background()
	client, err := loftlock.Dial(ctx, "") // $LOFTLOCK_SOCKET, or the default socket
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	frame := loftlock.Resource{Name: "/shots/010/beauty.1001.exr", Kind: loftlock.Write}
	lock, err := client.Lock(ctx, frame, loftlock.EX)
	if err != nil {
		log.Print(err)
		return
	}
	fmt.Println("writing with fencing token", lock.Sequence())
	if err := lock.Unlock(ctx); err != nil {
		log.Print(err) // ErrLockLost: the lock ended before the work did
	}
}

func ExampleClient_TryLock() {
	lock, err := exampleClient.TryLock(context.Background(), exampleFrame, loftlock.EX)
	var refusal *loftlock.MemoryLimitError
	switch {
	case errors.Is(err, loftlock.ErrWouldBlock):
		fmt.Println("another process has the frame")
	case errors.As(err, &refusal):
		fmt.Println("try again after", refusal.RetryAfter)
	case err != nil:
		log.Fatal(err)
	default:
		_ = lock.UnlockAsync()
	}
}

func ExampleClient_LockFile() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	modes := loftlock.FileModes{loftlock.Meta: loftlock.PR, loftlock.Write: loftlock.EX, loftlock.Open: loftlock.NoMode}
	locks, err := exampleClient.LockFile(ctx, loftlock.File{Path: "/shots/010/comp.nk"}, modes)
	if err != nil {
		log.Print(err) // no lock is held
		return
	}
	fmt.Println(locks[loftlock.Write].Sequence())
	_ = locks.UnlockAsync()
}

// One system call carries the requests for a whole shot.
func ExampleClient_LockAsync() {
	var answered sync.WaitGroup
	results := make([]loftlock.Result, 100)
	storeResult := func(result loftlock.Result) {
		results[result.Tag] = result
		answered.Done()
	}
	answered.Add(len(results))
	exampleClient.BeginBatch()
	for index := range uint64(len(results)) {
		frame := loftlock.Resource{Name: fmt.Sprintf("/shots/010/beauty.%d.exr", 1000+index), Kind: loftlock.Write}
		if _, err := exampleClient.LockAsync(frame, loftlock.PR, storeResult, loftlock.WithTag(index)); err != nil {
			storeResult(loftlock.Result{Tag: index, Err: err})
		}
	}
	exampleClient.EndBatch()
	answered.Wait()
}

// A cache keeps its lock until another process needs the resource.
func ExampleOnBlocking() {
	var cache sync.Map
	_, err := exampleClient.Lock(context.Background(), exampleFrame, loftlock.PR, loftlock.OnBlocking(func(lock *loftlock.Lock, _ loftlock.Mode) {
		cache.Clear()
		_ = lock.UnlockAsync()
	}))
	if err != nil {
		log.Fatal(err)
	}
}

// The value block holds a version counter, which an NL lock keeps in existence.
func ExampleLock_Convert() {
	ctx := context.Background()
	lock, err := exampleClient.Lock(ctx, exampleFrame, loftlock.NL, loftlock.WithValue())
	if err == nil {
		err = lock.Convert(ctx, loftlock.EX)
	}
	if err != nil {
		log.Fatal(err)
	}
	value, isValid := lock.Value()
	if !isValid {
		fmt.Println("this is the first writer, or the last one died")
	}
	value[0]++
	if err := errors.Join(lock.SetValue(value), lock.Convert(ctx, loftlock.NL)); err != nil {
		log.Fatal(err)
	}
}

func ExampleClient_WatchSuspension() {
	changes, err := exampleClient.WatchSuspension(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	for isSuspended := range changes {
		fmt.Println("pause I/O:", isSuspended)
	}
	fmt.Println("all locks are lost:", exampleClient.Err())
}
