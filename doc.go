// Package loftlock is the Go client of the Loftlock distributed lock manager.
//
// A [Client] is one connection to the daemon on the same machine. It is safe for
// concurrent use, and closing it releases all its locks.
//
// # Using a lock safely
//
// A [Lock] protects its resource while [Lock.Valid] returns true. Valid is false
// while the node is suspended, which the client detects by its own clock, and
// forever once the lock is released or lost. A process can pause between the
// check and its write, so pass [Lock.Sequence] to storage that can reject a
// stale writer.
//
// # Callbacks
//
// The completion callbacks of the asynchronous methods and [OnQueued] callbacks
// run one at a time, in order of arrival, on a goroutine of the
// client. They may call any method that takes no context, and must not
// block: no other answer is delivered until they return. [OnBlocking], [OnContended] and
// [OnReclaim] callbacks run on a new goroutine and may block, unless the lock
// has the [InlineNotifications] option.
package loftlock
