package loftlock_test

import (
	"context"
	"math"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The benchmarks measure the client alone, against a process that grants everything.

const responderVariable = "LOFTLOCK_TEST_RESPONDER"

var benchmarkResource = loftlock.Resource{Name: "/" + strings.Repeat("x", 129)}

func TestMain(m *testing.M) {
	if os.Getenv(responderVariable) != "" {
		grantAllRequests()
		return
	}
	m.Run()
}

// grantAllRequests serves the blocking socket on standard input until it closes.
func grantAllRequests() {
	input, output, handle := make([]byte, 0, 256<<10), []byte(nil), uint32(0)
	for {
		length, _ := syscall.Read(0, input[len(input):cap(input)])
		if length <= 0 {
			return
		}
		rest := input[:len(input)+length]
		for {
			var body []byte
			var request wire.Request
			if body, rest, _ = wire.SplitFrame(rest, wire.MaxRequestFrameLength); request.Decode(body) != nil {
				break
			}
			switch {
			case request.Type == wire.RequestHello:
				output = (&wire.Event{Type: wire.EventWelcome, Version: wire.ReplayVersion, Token: 1, LeaseDeadline: math.MaxInt64}).Append(output)
			case request.Type == wire.RequestLock:
				handle++
				output = (&wire.Event{Type: wire.EventGranted, ID: request.ID, GrantCount: 1, Grants: [3]wire.Grant{{Handle: handle}}}).Append(output)
				if request.Flags&wire.FlagNotify != 0 {
					output = (&wire.Event{Type: wire.EventBlocking, Handle: handle}).Append(output)
				}
			case request.Flags&wire.FlagAcknowledge != 0:
				output = (&wire.Event{Type: wire.EventReleased, Handle: request.Handle}).Append(output)
			}
		}
		if len(output) > 0 {
			_, _ = os.Stdin.Write(output)
		}
		input, output = input[:copy(input[:cap(input)], rest)], output[:0]
	}
}

func startResponder(t testing.TB) net.Conn {
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	requireError(t, err, nil)
	local, remote := os.NewFile(uintptr(pair[0]), "local"), os.NewFile(uintptr(pair[1]), "remote")
	defer local.Close()
	defer remote.Close()
	responder := exec.Command("/proc/self/exe")
	responder.Env, responder.Stdin = append(os.Environ(), responderVariable+"=1"), remote
	requireError(t, responder.Start(), nil)
	connection, err := net.FileConn(local)
	requireError(t, err, nil)
	t.Cleanup(func() {
		_ = connection.Close()
		_ = responder.Wait()
	})
	return connection
}

func newResponderClient(t testing.TB) *loftlock.Client {
	client, err := loftlock.NewResumingClient(t.Context(), startResponder(t), loftlock.Resumption{
		Reconnect: func(context.Context) (net.Conn, error) { return nil, net.ErrClosed },
	})
	requireError(t, err, nil)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func lockAndUnlock(t testing.TB, client *loftlock.Client) {
	lock, err := client.Lock(context.Background(), benchmarkResource, loftlock.EX, loftlock.WithTag(1))
	if err == nil {
		err = lock.Unlock(context.Background())
	}
	if err != nil {
		t.Error(err)
	}
}

func TestConcurrentCallersAllGetAnswers(t *testing.T) {
	client := newResponderClient(t)
	var callers sync.WaitGroup
	for range 64 {
		callers.Go(func() {
			for range 200 {
				lockAndUnlock(t, client)
			}
		})
	}
	callers.Wait()
}

// The responder sends each grant together with its notification, which the caller therefore reads itself.
func TestCallbacksNeverRunOnASynchronousCaller(t *testing.T) {
	client := newResponderClient(t)
	var callerMutex sync.Mutex
	report, notified := newCollector[*loftlock.Lock]()
	onBlocking := loftlock.OnBlocking(func(lock *loftlock.Lock, _ loftlock.Mode) {
		callerMutex.Lock()
		defer callerMutex.Unlock()
		report(lock)
	})
	for range 200 {
		locked := startCall(func() *loftlock.Lock {
			callerMutex.Lock()
			defer callerMutex.Unlock()
			lock, _ := client.Lock(t.Context(), benchmarkResource, loftlock.EX, onBlocking, loftlock.InlineNotifications())
			return lock
		})
		requireEqual(t, "notified lock", receiveValue(t, notified), receiveValue(t, locked))
	}
}

// reportCPUUse returns a function that reports the process's CPU time and
// blocking waits since the call. Both vary less with other load than wall time.
func reportCPUUse(b *testing.B) func() {
	var start, end syscall.Rusage
	requireError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &start), nil)
	return func() {
		requireError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &end), nil)
		cpuTime := end.Utime.Nano() + end.Stime.Nano() - start.Utime.Nano() - start.Stime.Nano()
		b.ReportMetric(float64(cpuTime)/float64(b.N), "cpu-ns/op")
		b.ReportMetric(float64(end.Nvcsw-start.Nvcsw)/float64(b.N), "wakeups/op")
	}
}

// BenchmarkBareRoundTrips is the reference for BenchmarkLockUnlock: the same two
// round trips on a net.Conn, by one goroutine.
func BenchmarkBareRoundTrips(b *testing.B) {
	connection := startResponder(b)
	request, answer := (&wire.Request{Type: wire.RequestLock, Name: []byte(benchmarkResource.Name)}).Append(nil), make([]byte, 64)
	defer reportCPUUse(b)()
	for b.Loop() {
		for range 2 {
			_, _ = connection.Write(request)
			_, err := connection.Read(answer)
			requireError(b, err, nil)
		}
	}
}

func BenchmarkLockUnlock(b *testing.B) {
	client := newResponderClient(b)
	b.ReportAllocs()
	defer reportCPUUse(b)()
	for b.Loop() {
		lockAndUnlock(b, client)
	}
}

func BenchmarkLockUnlock3Goroutines(b *testing.B) { benchmarkConcurrentCallers(b, 3) }

func BenchmarkLockUnlock256Goroutines(b *testing.B) { benchmarkConcurrentCallers(b, 256) }

func benchmarkConcurrentCallers(b *testing.B, callerCount int) {
	client := newResponderClient(b)
	var startedCount atomic.Int64
	var callers sync.WaitGroup
	b.ReportAllocs()
	b.ResetTimer()
	defer reportCPUUse(b)()
	for range callerCount {
		callers.Go(func() {
			for startedCount.Add(1) <= int64(b.N) {
				lockAndUnlock(b, client)
			}
		})
	}
	callers.Wait()
}

func BenchmarkLockUnlockPipelined(b *testing.B) {
	const pipelineDepth = 1024
	client := newResponderClient(b)
	finished, finishedCount := make(chan struct{}), 0
	var onGrant func(loftlock.Result)
	onGrant = func(result loftlock.Result) {
		if finishedCount++; finishedCount == b.N {
			close(finished)
		}
		if result.Err == nil && finishedCount < b.N {
			_ = result.Lock.UnlockAsync()
			_, _ = client.LockAsync(benchmarkResource, loftlock.EX, onGrant, loftlock.WithTag(1))
		}
	}
	b.ReportAllocs()
	b.ResetTimer()
	for range pipelineDepth {
		_, _ = client.LockAsync(benchmarkResource, loftlock.EX, onGrant)
	}
	<-finished
}
