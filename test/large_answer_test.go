package test

import (
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestListingStaysWithinASmallCap(t *testing.T) {
	const lockCount = 4096
	c := startCluster(t, localcluster.Options{MemoryCap: 1 << 20})
	client := c.dial(1)
	var lock *loftlock.Lock
	for index := range lockCount {
		var err error
		lock, err = client.Lock(c.newContext(), newResource(formatFrameName(index)), loftlock.EX)
		c.require(err)
	}
	_, err := client.ListLocks(c.newContext(), loftlock.LockFilter{Limit: lockCount})
	requireErrorIs(t, err, loftlock.ErrUnavailable)
	_, err = client.ListLocks(c.newContext(), loftlock.LockFilter{Limit: 1000})
	c.require(err)
	c.unlock(lock)
}

func TestUnreadAnswersDoNotBlockAnotherClientsListing(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	client := c.dial(1)
	lockMany(t, client, 4096, formatFrameName, loftlock.EX)
	request := wire.Request{Type: wire.RequestAdmin, Payload: []byte(`{"command": "list", "filter": {"limit": 4096}}`)}
	c.dialRaw(helloFrame, slices.Repeat(request.Append(nil), 8))
	time.Sleep(observationTime)
	for range 3 {
		_, err := client.ListLocks(c.newContext(), loftlock.LockFilter{Limit: 4096})
		c.require(err)
	}
}
