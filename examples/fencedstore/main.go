// Command fencedstore shows storage that rejects a stale writer by sequence number.
//
// A writer can pause after it has checked its lock, lose the lock, and then send
// its write. No check in the writer prevents that; the storage has to compare
// sequence numbers. Run it against any node:
//
//	loftlock cluster up --dir /tmp/locks &
//	LOFTLOCK_SOCKET=/tmp/locks/node-1/loftlock.sock go run ./examples/fencedstore
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/lofthouse-pictures/loftlock"
)

var shot = loftlock.Resource{Lockspace: "example", Name: "/shots/010/comp.nk", Kind: loftlock.Write}

func main() {
	if err := runExample(context.Background(), "", os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "fencedstore:", err)
		os.Exit(1)
	}
}

// connectAndLock returns a new client that holds shot exclusively.
func connectAndLock(ctx context.Context, socketPath string) (*loftlock.Client, *loftlock.Lock, error) {
	client, err := loftlock.Dial(ctx, socketPath)
	if err != nil {
		return nil, nil, err
	}
	lock, err := client.Lock(ctx, shot, loftlock.EX)
	if err != nil {
		return nil, nil, errors.Join(err, client.Close())
	}
	return client, lock, nil
}

func runExample(ctx context.Context, socketPath string, output io.Writer) error {
	storage := newStore()

	firstClient, firstLock, err := connectAndLock(ctx, socketPath)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "writer A holds the lock with sequence %d, and pauses before its write\n", firstLock.Sequence())
	// Closing the connection has the same effect on the lock as the fencing of A's node.
	if err := firstClient.Close(); err != nil {
		return err
	}

	secondClient, secondLock, err := connectAndLock(ctx, socketPath)
	if err != nil {
		return err
	}
	defer secondClient.Close()
	if err := storage.writeObject(shot.Name, "B's version", secondLock.Sequence()); err != nil {
		return err
	}
	fmt.Fprintf(output, "writer A loses the lock; writer B gets it with sequence %d and writes\n",
		secondLock.Sequence())

	err = storage.writeObject(shot.Name, "A's version", firstLock.Sequence())
	if err == nil {
		return errors.New("the store accepted the stale write")
	}
	fmt.Fprintf(output, "writer A resumes, and its write is rejected: %v\n", err)

	content, err := storage.readObject(shot.Name, secondLock.Sequence())
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "the store holds %s\n", content)
	return secondLock.Unlock(ctx)
}
