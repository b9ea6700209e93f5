package boottime

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Alarm is a timer on CLOCK_BOOTTIME. Unlike a time.Timer it fires as soon as
// the machine resumes from a suspend that covered its deadline.
type Alarm struct {
	// C receives a value after each expiry. A value may stem from an earlier
	// Reset, so the receiver checks its condition again.
	C          <-chan struct{}
	descriptor int
	file       *os.File
}

// NewAlarm returns an Alarm that is not set.
func NewAlarm() (*Alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	expiries := make(chan struct{}, 1)
	alarm := &Alarm{C: expiries, descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}
	go func() {
		var expiryCount [8]byte
		for {
			if _, err := alarm.file.Read(expiryCount[:]); errors.Is(err, os.ErrClosed) {
				return
			}
			select {
			case expiries <- struct{}{}:
			default:
			}
		}
	}()
	return alarm, nil
}

// Reset makes the alarm fire once, after delay. It must not follow Close.
func (a *Alarm) Reset(delay time.Duration) {
	// A zero value would disarm the timer.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(delay), 1))}
	if err := unix.TimerfdSettime(a.descriptor, 0, &setting, nil); err != nil {
		panic(os.NewSyscallError("timerfd_settime", err))
	}
}

// Close releases the alarm's descriptor and goroutine.
func (a *Alarm) Close() { _ = a.file.Close() }
