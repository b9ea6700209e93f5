package c

import (
	"context"
	"fmt"
	"strconv"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// runInGo is the counterpart of one iteration of tests/benchmark.c.
func (f *fixture) runInGo(operation string, client *loftlock.Client, names []string, held *loftlock.Lock) (err error) {
	ctx := context.Background()
	var lock interface{ Unlock(context.Context) error }
	switch operation {
	case "check":
		if !held.Valid() {
			return loftlock.ErrLockLost
		}
		return nil
	case "connect":
		if client, err = loftlock.Dial(ctx, f.cluster.GetSocketPath(hostNode)); err != nil {
			return err
		}
		return client.Close()
	case "name":
		lock, err = client.Lock(ctx, loftlock.Resource{Name: names[0]}, loftlock.EX)
	case "path":
		lock, err = pathlock.Acquire(ctx, client, loftlock.File{Path: names[0]}, loftlock.Write, loftlock.EX)
	case "names":
		members := make([]loftlock.SetMember, len(names))
		for index, name := range names {
			members[index] = loftlock.SetMember{Resource: loftlock.Resource{Name: name}, Mode: loftlock.EX}
		}
		lock, err = client.LockAll(ctx, members)
	case "paths":
		members := make([]pathlock.Member, len(names))
		for index, name := range names {
			members[index] = pathlock.Member{File: loftlock.File{Path: name}, Mode: loftlock.EX}
		}
		lock, err = pathlock.LockAll(ctx, client, members)
	}
	if err != nil {
		return err
	}
	return lock.Unlock(ctx)
}

// BenchmarkLockAndUnlock times each operation in C and in Go.
func BenchmarkLockAndUnlock(b *testing.B) {
	program, cluster := compileProgram(b, "tests/benchmark.c"), startCluster(b, localcluster.Options{})
	for _, scenario := range []struct {
		title, operation        string
		memberCount, masterNode int
	}{
		{"local", "name", 1, hostNode}, {"remote", "name", 1, 1}, {"path", "path", 1, hostNode}, {"2000-names", "names", 2000, hostNode},
		{"2000-paths", "paths", 2000, hostNode}, {"check", "check", 1, hostNode}, {"connect", "connect", 1, hostNode},
	} {
		f, client := newFixture(b, cluster), clustertest.Dial(b, cluster, hostNode)
		names := listFrames(f.directory, scenario.memberCount)
		held, err := client.Lock(f.ctx, loftlock.Resource{Name: names[0]}, loftlock.NL)
		requireSuccess(b, err, client.PinGroup(f.ctx, loftlock.Resource{Name: names[0]}, uint32(scenario.masterNode)))
		b.Run(scenario.title+"/C", func(b *testing.B) {
			output, err := f.newCommand(program, append([]string{scenario.operation, strconv.Itoa(b.N)}, names...)...).CombinedOutput()
			var nanoseconds float64
			if _, scanErr := fmt.Sscan(string(output), &nanoseconds); err != nil || scanErr != nil {
				b.Fatalf("the program has printed %q: %v", output, err)
			}
			b.ReportMetric(nanoseconds/float64(b.N), "ns/op")
		})
		b.Run(scenario.title+"/Go", func(b *testing.B) {
			for b.Loop() {
				if err := f.runInGo(scenario.operation, client, names, held); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
