package session

import (
	"context"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// compareClocks sets the offset from the daemon's clock, which differs in another time namespace.
func (c *Client) compareClocks(daemonClock boottime.Sample) {
	if daemonClock.Time != 0 {
		c.clockOffset = boottime.ComputeOffset(c.helloClock, daemonClock, boottime.TakeSample())
	}
}

// setLeaseDeadline stores deadline, which is zero or on the daemon's clock, and wakes
// the callers of Lease. The caller holds the mutex.
func (c *Client) setLeaseDeadline(deadline int64) {
	if deadline != 0 {
		deadline += int64(c.clockOffset)
		c.session.lastLeaseDeadline = time.Duration(deadline)
	}
	c.leaseDeadline.Store(deadline)
	if c.sharedLeaseDeadline != nil {
		c.sharedLeaseDeadline.Store(deadline)
	}
	if c.leaseChanged != nil {
		close(c.leaseChanged)
		c.leaseChanged = nil
	}
}

func (c *Client) getRemainingLease() time.Duration {
	return max(time.Duration(c.leaseDeadline.Load())-boottime.Now(), 0)
}

// Suspended reports whether the node's lease has expired or the connection has ended.
func (c *Client) Suspended() bool { return c.getRemainingLease() == 0 }

// Lease returns the time for which the locks stay valid without a renewal, and a channel that is closed on the next
// renewal or when the connection ends.
func (c *Client) Lease() (remaining time.Duration, changed <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return 0, c.done
	}
	if c.leaseChanged == nil {
		c.leaseChanged = make(chan struct{})
	}
	return c.getRemainingLease(), c.leaseChanged
}

// WaitUntilActive returns nil once the node is not suspended, at once and without locking if it is not.
func (c *Client) WaitUntilActive(ctx context.Context) error {
	for c.Suspended() {
		remaining, changed := c.Lease()
		if remaining > 0 {
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := c.Err(); err != nil {
			return err
		}
	}
	return nil
}

// WatchSuspension returns a channel that receives true when the node is suspended, also if it is already, and false when
// it has resumed.
func (c *Client) WatchSuspension(ctx context.Context) (<-chan bool, error) {
	alarm, err := boottime.NewAlarm()
	if err != nil {
		return nil, err
	}
	changes := make(chan bool)
	go func() {
		defer close(changes)
		defer alarm.Close()
		for wasSuspended := false; ctx.Err() == nil && c.Err() == nil; {
			remaining, changed := c.Lease()
			isSuspended := remaining == 0
			if !isSuspended {
				alarm.Reset(remaining)
			}
			var output chan<- bool
			if isSuspended != wasSuspended {
				output = changes
			}
			select {
			case output <- isSuspended:
				wasSuspended = isSuspended
			case <-changed:
			case <-alarm.C:
			case <-ctx.Done():
			}
		}
	}()
	return changes, nil
}
