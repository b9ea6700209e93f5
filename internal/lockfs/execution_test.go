package lockfs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// Shells do all writing: a child of this process would inherit a descriptor until its exec, and so cause ETXTBSY.
func TestRunningProgram(t *testing.T) {
	t.Parallel()
	f := newFixture(t, restartOptions)
	runSubtests(t, f, map[string]func(*fixture){
		"IsNotWritable":         testRunningProgramIsNotWritable,
		"WriterDeniesExecution": testWriterDeniesExecution,
		"EndedUseDeniesNothing": testEndedUseDeniesNothing,
		"SlowHolder":            testSlowHolderCausesNoFailure,
	})
	t.Run("Handover", func(t *testing.T) {
		stopProgram := f.startProgram("handover")
		for range 2 {
			f.expectTextBusy(`: >> "$1/handover"`)
			if warnings := f.restartMount(false); warnings != "" {
				t.Error(warnings)
			}
		}
		f.expectTextBusy(`: >> "$2/handover"`)
		stopProgram()
		f.runScript(`: >> "$2/handover"`)
	})
}

// startProgram runs a copy of the shell on node 3 until stop, which checks its exit status.
func (f *fixture) startProgram(name string) (stop func()) {
	f.Helper()
	f.runScript(`cp /bin/sh "$1/` + name + `"`)
	program := exec.Command("sh", "-c", `exec "$0" -c 'echo started; read -r line; exit 0'`, f.mounts[2].getPath(name))
	input, inputErr := program.StdinPipe()
	output, outputErr := program.StdoutPipe()
	f.check(errors.Join(inputErr, outputErr, program.Start()))
	f.Cleanup(func() { _ = program.Process.Kill() }) // It fails after stop.
	f.check(f.waitForResult(startOperation(func() error { _, err := output.Read(make([]byte, 1)); return err })))
	return func() {
		f.Helper()
		f.check(errors.Join(input.Close(), f.waitForResult(startOperation(program.Wait))))
	}
}

func (f *fixture) expectTextBusy(script string) {
	f.Helper()
	f.runScript(fmt.Sprintf(`export LC_ALL=C; message=$( (%s) 2>&1) || :; echo "$message"; echo "$message" | grep -q "Text file busy"`, script))
}

func testRunningProgramIsNotWritable(f *fixture) {
	stopProgram := f.startProgram("running")
	for _, mount := range f.mounts {
		f.expectTextBusy(`cp /bin/true "` + mount.getPath("running") + `"`)
		f.expectError("truncate", unix.Truncate(mount.getPath("running"), 0), unix.ETXTBSY)
	}
	f.runScript(`cmp /bin/sh "$1/running"; "$2/running" -c :; chmod 700 "$1/running"
		cp /bin/sh "$1/running.new"; mv "$1/running.new" "$1/running"; : >> "$2/running"`)
	stopProgram()
}

func testWriterDeniesExecution(f *fixture) {
	f.runScript(`cp /bin/sh "$1/written"`)
	for number := 1; number <= nodeCount; number++ {
		f.expectTextBusy(fmt.Sprintf(`exec 3>> "$1/written"; "$%d/written" -c :`, number))
	}
	f.runScript(`"$2/written" -c :`)
}

// The kernel sends RELEASE after the close or the exit has returned. Each failed call makes the holder take its marker.
func testEndedUseDeniesNothing(f *fixture) {
	f.runScript(`for round in $(seq 15); do
		cp /bin/sh "$1/ended"; "$1/ended" -c :; cp /bin/sh "$2/ended"
		"$3/ended" -c 'if (: >> "$0") 2> /dev/null; then exit 1; fi' "$1/ended"
		exec 3>> "$1/ended"
		if "$2/ended" -c : 2> /dev/null; then exit 1; fi
		exec 3>&-
		"$2/ended" -c :
	done`)
}

// The lock of a client that is no mount looks like a cached lock whose node is slow.
func testSlowHolderCausesNoFailure(f *fixture) {
	f.runScript(`cp /bin/sh "$1/slow"`)
	client, ctx := clustertest.Dial(f, f.cluster, 2), clustertest.NewContext(f)
	target := f.getResource(inodeFamily, "slow", loftlock.Open)
	lock, err := client.Lock(ctx, target, loftlock.PR)
	f.check(err)
	result := startOperation(func() error { return os.Truncate(f.mounts[0].getPath("slow"), 0) })
	f.waitForWaiters(client, target, 1)
	time.Sleep(maxMarkerInterval)
	f.check(errors.Join(lock.Unlock(ctx), f.waitForResult(result)))
}
