package lockfs

import (
	"bytes"
	"context"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// messageRetention is how long a message can be read after it was written.
const messageRetention = 10 * time.Second

// mailbox passes a string to other nodes in the value blocks of consecutive resources, ended by a zero byte.
// Delivery is not guaranteed: a message can be lost, and a read during a write can mix two.
type mailbox struct {
	client   *loftlock.Client
	resource loftlock.Resource
}

func (m mailbox) lockBlock(ctx context.Context, offset int, mode loftlock.Mode) (*loftlock.Lock, error) {
	block := m.resource
	if offset > 0 {
		block.Name += "/" + strconv.Itoa(offset)
	}
	return m.client.Lock(ctx, block, mode, loftlock.WithValue(), notifyDaemonOfBlocking, loftlock.InlineNotifications())
}

func (m mailbox) write(ctx context.Context, message string) {
	for offset := 0; offset <= len(message); offset += loftlock.ValueSize {
		lock, err := m.lockBlock(ctx, offset, loftlock.EX)
		if err != nil {
			return
		}
		var value loftlock.Value
		copy(value[:], message[offset:])
		// These calls fail only if the lock is lost. A value block lasts while its resource has a lock.
		_ = lock.SetValue(value)
		_, _ = lock.ConvertAsync(loftlock.NL, nil)
		time.AfterFunc(messageRetention, func() { _ = lock.UnlockAsync() })
	}
}

// read returns an empty string if there is no message.
func (m mailbox) read(ctx context.Context) string {
	for message := []byte(nil); len(message) < 2*unix.PathMax; {
		lock, err := m.lockBlock(ctx, len(message), loftlock.PR)
		if err != nil {
			break
		}
		value, isValid := lock.Value()
		if lock.UnlockAsync() != nil || !isValid {
			break
		}
		part, _, isLast := bytes.Cut(value[:], []byte{0})
		if message = append(message, part...); isLast {
			return string(message)
		}
	}
	return ""
}
