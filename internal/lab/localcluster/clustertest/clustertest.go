// Package clustertest starts local clusters for tests.
package clustertest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/testwait"
)

const (
	// Timeout bounds a wait for something that must happen. It is far above any
	// expected duration, so that a loaded machine fails no test.
	Timeout = testwait.Timeout
	// DefaultMemoryCap is the cap of a node unless the options set one.
	DefaultMemoryCap = 64 << 20

	mainPackage     = "github.com/lofthouse-pictures/loftlock/cmd/loftlock"
	maxLogLineCount = 60
)

// The mounts of a test attach no BPF program to the machine's kernel.
func init() { _ = os.Setenv("LOFTLOCK_KEEP_LOCAL_LOCKS", "1") } // The name is valid.

// crashPattern matches the output of a Go program that crashed or had a data race.
var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// BuildBinary returns the path of a loftlock executable that is built from the
// working tree, once per process, with the race detector if the test has it.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var buildOnce = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(binaryVariable); path != "" {
		return path, nil
	}
	directory, err := createProcessDirectory()
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, "loftlock")
	// Unlike "go build", "go run" caches the executable, so the test packages link it only once.
	build := exec.Command("go", "run", "-buildvcs=false", "-race="+strconv.FormatBool(IsRaceEnabled()),
		"-exec", `install -m 755 -t "`+directory+`"`, mainPackage)
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", mainPackage, err, output)
	}
	// "go test" invalidates a cached result only for files that the test process has opened.
	sources, err := exec.Command("go", "list", "-deps", "-f", "{{if and .Module .Module.Main}}{{.Dir}}{{end}}",
		mainPackage).Output()
	for source := range strings.Lines(string(sources)) {
		_, readErr := os.ReadDir(strings.TrimSuffix(source, "\n"))
		err = errors.Join(err, readErr)
	}
	return path, err
})

// remover is referenced so that its pipe stays open until this process exits.
var remover *exec.Cmd

// createProcessDirectory returns a directory that every user can read and that
// is removed when this process exits in any way, without help from TestMain.
func createProcessDirectory() (string, error) {
	directory, err := os.MkdirTemp("", "loftlock-test-")
	if err != nil {
		return "", err
	}
	remover = exec.Command("sh", "-c", `read -r line; rm -rf "$0"`, directory)
	remover.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err := remover.StdinPipe(); err != nil {
		return "", err
	}
	//nolint:gosec // Tests run the binary as other users.
	return directory, errors.Join(remover.Start(), os.Chmod(directory, 0o755))
}

// IsRaceEnabled reports whether the running program has the race detector.
func IsRaceEnabled() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Start starts a cluster that is closed when the test ends. Directory, Binary
// and MemoryCap have defaults for tests. A daemon's panic or data race fails
// the test, and a failed test prints the daemons' logs.
//
// The test process is the supervisor, so a fence kills its child processes that
// are clients, but never the test process itself.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	if options.Binary == "" {
		options.Binary = BuildBinary(t)
	}
	options.MemoryCap = cmp.Or(options.MemoryCap, DefaultMemoryCap)
	// The race detector otherwise delays every exit by a second.
	options.Environment = append([]string{"GORACE=atexit_sleep_ms=0"}, options.Environment...)
	t.Cleanup(func() { CheckLogs(t, options.Directory) })
	cluster, err := localcluster.Start(NewContext(t), options)
	if err != nil {
		t.Fatalf("start the cluster: %v", err)
	}
	t.Cleanup(func() {
		if err := cluster.Close(); err != nil {
			t.Errorf("close the cluster: %v", err)
		}
	})
	return cluster
}

// Dial returns a client of node number that is closed when the test ends.
func Dial(t testing.TB, cluster *localcluster.Cluster, number int) *loftlock.Client {
	t.Helper()
	client, err := loftlock.Dial(NewContext(t), cluster.GetSocketPath(number))
	if err != nil {
		t.Fatalf("dial node %d: %v", number, err)
	}
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// CheckLogs fails the test if a daemon of the cluster in directory has crashed,
// and prints the end of each log if the test has failed.
func CheckLogs(t testing.TB, directory string) {
	t.Helper()
	entries, _ := os.ReadDir(directory) // The cluster may not have started.
	var tails []string
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name(), "log"))
		if err != nil {
			continue
		}
		if match := crashPattern.FindIndex(content); match != nil {
			lines := strings.Split(string(content[match[0]:]), "\n")
			t.Errorf("%s crashed:\n%s", entry.Name(), strings.Join(lines[:min(len(lines), maxLogLineCount)], "\n"))
			content = content[:match[0]]
		}
		lines := strings.Split(string(content), "\n")
		tails = append(tails,
			"log of "+entry.Name()+":\n"+strings.Join(lines[max(0, len(lines)-maxLogLineCount):], "\n"))
	}
	if t.Failed() {
		_, _ = fmt.Fprintln(t.Output(), strings.Join(tails, "\n"))
	}
}

// NewContext returns a context that ends after Timeout, or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil polls isDone and fails the test if it is still false after Timeout.
// description completes the sentence "timeout while waiting until".
func WaitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	testwait.Until(t, description, isDone)
}
