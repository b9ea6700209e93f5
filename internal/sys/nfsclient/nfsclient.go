// Package nfsclient identifies the volumes of the kernel's NFS client, and waits for its requests, which can outlive the
// process that made them.
package nfsclient

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// clientDirectory has a directory for each RPC client, whose file "tasks" has a line for each unfinished request.
	clientDirectory = "/sys/kernel/debug/sunrpc/rpc_clnt"
	// maxConnectionCount is the limit of the mount option nconnect. The client uses its connections in turn.
	maxConnectionCount = 16
	// passCount covers the requests that the end of another starts: a write, its commit and its repetition.
	passCount    = 3
	pollInterval = 50 * time.Millisecond
)

// WaitForRequests returns once the client has finished every request that was made before the call, and the server
// of descriptor has answered a later one on each connection. It blocks, even after the end of ctx, while that server
// does not answer. It needs root and debugfs.
func WaitForRequests(ctx context.Context, descriptor int) error {
	for range passCount {
		if err := waitForTasks(ctx, clientDirectory); err != nil {
			return fmt.Errorf("list the requests of the NFS client: %w", err)
		}
		// A killed caller's synchronous request has no task, but can still be in the send queue of a socket.
		for range maxConnectionCount {
			if err := unix.Fstatfs(descriptor, new(unix.Statfs_t)); err != nil {
				return os.NewSyscallError("fstatfs", err)
			}
		}
	}
	return nil
}

// waitForTasks ignores the tasks that start after the call.
func waitForTasks(ctx context.Context, directory string) error {
	remaining, err := listTasks(directory)
	for err == nil && len(remaining) > 0 {
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
		var current map[taskID]bool
		current, err = listTasks(directory)
		maps.DeleteFunc(remaining, func(task taskID, _ bool) bool { return !current[task] })
	}
	return err
}

type taskID struct{ client, task string }

func listTasks(directory string) (map[taskID]bool, error) {
	clients, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	tasks := map[taskID]bool{}
	for _, client := range clients {
		content, err := os.ReadFile(filepath.Join(directory, client.Name(), "tasks"))
		// A client that is being removed gives these errors, and has no task.
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EIO) {
			return nil, err
		}
		for line := range strings.Lines(string(content)) {
			number, _, _ := strings.Cut(strings.TrimSpace(line), " ")
			tasks[taskID{client.Name(), number}] = true
		}
	}
	return tasks, nil
}
