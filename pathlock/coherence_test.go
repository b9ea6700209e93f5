package pathlock

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/lab/testwait"
)

func TestCoherenceKeepsRecordLock(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "database"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	resolution, probe := Resolution{Path: file.Name(), volume: volume{isCached: true}}, unix.Flock_t{Type: unix.F_WRLCK}
	err = errors.Join(unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}),
		resolution.revalidateCaches(), flushFile(file.Name(), new(recordLockIndex)), unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &probe))
	if err != nil || probe.Type != unix.F_WRLCK {
		t.Errorf("the record lock has type %d, with error %v", probe.Type, err)
	}
}

func TestFlushWaitsForLeaseOrFails(t *testing.T) {
	daemon, sessions := fakedaemon.Listen(t), make(chan *fakedaemon.Session, 1)
	go func() { sessions <- daemon.AcceptWithLease(time.Hour) }()
	client, err := loftlock.Dial(t.Context(), daemon.SocketPath)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	session := <-sessions
	session.SetLease(0)
	testwait.Until(t, "the client is suspended", client.Suspended)
	flushCount := 0
	lock := Lock{client: client, flushers: []flusher{func(*recordLockIndex) error { flushCount++; return nil }}}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if err := lock.flushChanges(canceled); !errors.Is(err, ErrFlush) || flushCount != 0 {
		t.Errorf("during the suspension: error %v after %d flushes, expected ErrFlush and none", err, flushCount)
	}
	session.SetLease(time.Hour)
	if err := lock.flushChanges(t.Context()); err != nil || flushCount != 1 {
		t.Errorf("after the renewal: error %v after %d flushes, expected one", err, flushCount)
	}
}
