package nfsclient

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitEndsWithTheEarlierTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		writeTasks := func(content string) {
			path := filepath.Join(directory, "1f", "tasks")
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		writeTasks("   71 4281 0 nfsv4 RENAME a:call_status q:xprt_pending\n")
		result := make(chan error, 1)
		go func() { result <- waitForTasks(t.Context(), directory) }()
		synctest.Wait()
		writeTasks("   71 4281 0 nfsv4 RENAME a:rpc_prepare_task q:delayq\n")
		time.Sleep(time.Second)
		synctest.Wait()
		if len(result) > 0 {
			t.Fatalf("the wait returned %v while task 71 existed", <-result)
		}
		writeTasks("   72 4281 0 nfsv4 WRITE a:call_status q:xprt_pending\n")
		if err := <-result; err != nil {
			t.Error(err)
		}
		if err := waitForTasks(t.Context(), directory+"/missing"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the wait without debugfs returned %v: expected %v", err, fs.ErrNotExist)
		}
	})
}
