package test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// lockMany takes count locks with a bounded pipeline.
func lockMany(
	tb testing.TB, client *loftlock.Client, count int, getName func(index int) string, mode loftlock.Mode,
	options ...loftlock.Option,
) []*loftlock.Lock {
	tb.Helper()
	const depth = 2048
	locks, results := make([]*loftlock.Lock, count), make(chan error, depth)
	for index := range count + depth {
		var err error
		if index >= depth {
			err = <-results
		}
		if index < count && err == nil {
			_, err = client.LockAsync(newResource(getName(index)), mode, func(result loftlock.Result) {
				locks[index] = result.Lock
				results <- result.Err
			}, options...)
		}
		if err != nil {
			tb.Fatalf("a request failed after %d of %d were sent: %v", min(index, count), count, err)
		}
	}
	return locks
}

func formatFrameName(index int) string {
	return fmt.Sprintf("/shots/%05d/beauty.%04d.exr", index/1000, index%1000)
}

func TestLocksListsByNodeProcessDirectoryAndWait(t *testing.T) {
	// The paused node must stay a member.
	cluster := startCluster(t, localcluster.Options{NodeCount: 4, FailureTimeout: time.Minute})
	requireListing := func(arguments string, expectedCode int, pattern string) string {
		t.Helper()
		words := append([]string{"locks", "--socket", cluster.GetSocketPath(1)}, strings.Fields(arguments)...)
		output, exitCode := runCommand(t, words...)
		if exitCode != expectedCode || !regexp.MustCompile(pattern).MatchString(output) {
			t.Errorf("locks %s exited with %d, expected %d and %q:\n%s", arguments, exitCode, expectedCode, pattern, output)
		}
		return output
	}
	requireListing("--waiting", 0, "^no matching locks\n$")
	directory, err := filepath.EvalSymlinks(t.TempDir())
	requireNoError(t, err)
	requireNoError(t, os.Symlink(directory+"/shot", directory+"/link"))
	target := newResource(directory + "/shot/comp.nk")
	holder := cluster.startHolder(2, target)
	sequence, pid := holder.waitForGrant(), holder.command.Process.Pid
	first := cluster.enqueue(3, target, loftlock.PW)
	cluster.enqueue(3, target, loftlock.PR)
	cluster.lock(1, newResource(directory+"/shots/\x1b\xff"), loftlock.PR, loftlock.WithRange(loftlock.Range{Last: 9}, 0))
	lockMany(t, cluster.dial(4), 5000, formatFrameName, loftlock.PR)

	requireListing("--waiting", 0, `^STATE.*\nwaiting +\S+ +PW +write +3 .*comp.nk\nwaiting +\S+ +PR .*\n$`)
	requireListing("--directory "+directory+"/link", 0, `^STATE.*\n(waiting.*\n){2}granted +\S+ +EX +write +2 .*\n$`)
	requireListing("--exact --directory /shots/00003/ --limit 2", 0, `^STATE.*\n(.*/00003/.*\n){2}and 998 more\n$`)
	requireListing("--node "+cluster.getNodeStatus(4).Name, 0, "\nand 4,900 more\n$")
	requireListing("--limit 4096", 0, "\nand 908 more\n$")
	requireListing("--node 1", 0, `^STATE.*\ngranted.*shots/\\x1b\\xff"\n$`)
	requireListing("--node 1", 0, ` PR\[0-9\] `)
	requireListing("--node 1 --json", 0, `(?s)"last": 9.*name_base64`)
	requireListing("--node 1 --kind meta", 0, "^no matching")
	requireListing("--node 1 --lockspace other", 0, "^no matching")
	requireListing("--waiting --limit 1 --json", 0, fmt.Sprintf(`(?s)"ticket": %d,.*"omitted_count": 1`, first.ticket))
	requireListing("--node 9", 1, "node 9 is not a member")
	requireListing("--waiting name", 1, "cannot be combined")
	requireListing("--pid 0", 1, "--pid is 0")
	requireListing("--limit 4097", 1, "expected 1 to 4096")
	requireListing("--directory=", 1, "--directory is empty")

	var listing loftlock.LockListing
	requireNoError(t, json.Unmarshal([]byte(requireListing(fmt.Sprint("--json --pid ", pid), 0, "")), &listing))
	if locks := listing.Locks; len(locks) != 1 || locks[0].Name != target.Name || locks[0].Sequence != sequence ||
		int(locks[0].PID) != pid || locks[0].Command == "" || locks[0].Host != cluster.getNodeStatus(2).Name {
		t.Errorf("process %d with sequence number %d has the locks %+v", pid, sequence, locks)
	}

	cluster.require(cluster.PauseNode(4))
	requireListing("--waiting", 1, `(?s)waiting.*the locks of node 4 \(.*\) are missing: it did not answer within 2s`)
	requireListing("--waiting --node 3", 0, `\nwaiting +[1-9]`)
	cluster.require(cluster.ResumeNode(4))
}

// BenchmarkNeighborOfListing measures a light client while its node's million locks are listed
// without a pause. Run it with -benchtime 10x.
func BenchmarkNeighborOfListing(b *testing.B) {
	const lockCount = 1_000_000
	cluster := clustertest.Start(b, localcluster.Options{NodeCount: 4, MemoryCap: 1 << 30})
	lockMany(b, clustertest.Dial(b, cluster, 1), lockCount, formatFrameName, loftlock.PR)
	neighbor, operator := clustertest.Dial(b, cluster, 1), clustertest.Dial(b, cluster, 2)
	var quietWaits, busyWaits, listingTimes []time.Duration
	for b.Loop() {
		ctx, cancel := context.WithCancel(b.Context())
		var listings sync.WaitGroup
		listings.Go(func() {
			for ctx.Err() == nil {
				start := time.Now()
				listing, err := operator.ListLocks(b.Context(), loftlock.LockFilter{Node: 1, Directories: []string{"/shots"}})
				if count := len(listing.Locks) + listing.OmittedCount; count != lockCount {
					b.Errorf("the listing has %d locks and the error %v, expected %d", count, err, lockCount)
				}
				listingTimes = append(listingTimes, time.Since(start))
			}
		})
		busyWaits = append(busyWaits, measureNeighbor(b, neighbor)...)
		cancel()
		listings.Wait()
		quietWaits = append(quietWaits, measureNeighbor(b, neighbor)...)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(reportWaits(b, "busy", busyWaits)/reportWaits(b, "quiet", quietWaits), "p99-ratio")
	reportWaits(b, "listing", listingTimes)
}
