package lockfs

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// The kernel reports a close late, and gives the next open file the same lock owner.
func TestReopenedFileKeepsItsLock(t *testing.T) {
	testLock := func(prefix string, setLock func(*os.File) error, options ...loftlock.Option) func(*fixture) {
		return func(f *fixture) {
			var group sync.WaitGroup
			for index := range 16 { // Concurrent requests delay the mount's handling of a close.
				name := fmt.Sprint(prefix, index)
				path := f.mounts[0].getPath(name)
				f.writeFile(path, "")
				client, target := clustertest.Dial(f, f.cluster, 2), f.getResource(prefix, name, loftlock.Write)
				group.Go(func() {
					for round := range 1000 {
						file, err := os.OpenFile(path, os.O_RDWR, 0)
						if err == nil {
							if err = setLock(file); err == nil {
								_, err = client.TryLock(f.Context(), target, loftlock.EX, options...)
							}
							file.Close()
						}
						if !errors.Is(err, loftlock.ErrWouldBlock) {
							f.Errorf("round %d on %s: error %v, expected ErrWouldBlock from a try-lock on another node", round, name, err)
							return
						}
					}
				})
			}
			group.Wait()
		}
	}
	runSubtests(t, newFixture(t, localcluster.Options{}), map[string]func(*fixture){
		"Flock": testLock("flock", func(file *os.File) error { return setFlock(file, unix.LOCK_EX) }),
		"OpenFileLock": testLock("fcntl",
			func(file *os.File) error { return setRecordLock(file, unix.F_OFD_SETLKW, unix.F_WRLCK) },
			loftlock.WithRange(wholeFile, 0)),
	})
}
