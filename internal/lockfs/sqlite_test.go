package lockfs

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// database is an SQLite database on all mounts.
type database struct {
	*fixture
	journalMode string
	writerCount int

	mutex        sync.Mutex
	committedIDs []string
}

func newDatabase(t *testing.T, journalMode string) *database {
	if err := exec.Command("python3", "-c", "import sqlite3").Run(); err != nil {
		t.Skip(err)
	}
	return &database{fixture: newFixture(t, localcluster.Options{}), journalMode: journalMode}
}

// startWriter opens a connection in a new process. commitRow returns once that has committed one row.
func (d *database) startWriter(mount *mountProcess) (commitRow func() error, stop func()) {
	d.writerCount++
	command := exec.CommandContext(d.Context(), "python3", "testdata/sqlite_writer.py", mount.getPath("database"),
		d.journalMode, fmt.Sprint(d.writerCount<<32))
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	d.check(errors.Join(inputErr, outputErr, command.Start()))
	stop = sync.OnceFunc(func() { _, _ = input.Close(), command.Wait() }) // commitRow reports the errors.
	d.Cleanup(stop)
	lines := bufio.NewScanner(output)
	return func() error {
		_, _ = io.WriteString(input, "\n") // If the writer has exited, its output has the cause.
		lines.Scan()
		if _, err := strconv.Atoi(lines.Text()); err != nil {
			return fmt.Errorf("the writer printed %q: expected a row ID", lines.Text())
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.committedIDs = append(d.committedIDs, lines.Text())
		return nil
	}, stop
}

// killNode kills the mount first, so that it writes no dirty page.
func (d *database) killNode(index int) {
	d.check(errors.Join(d.mounts[index].command.Process.Kill(), d.cluster.KillNode(index+1)))
	d.waitForExit(d.mounts[index])
}

func (d *database) expectCommittedRows() {
	d.Helper()
	d.runScript(`python3 - "$1/database" ` + strings.Join(d.committedIDs, " ") + ` <<'END'
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1])
stored_ids = {row[0] for row in connection.execute("SELECT id FROM frames")}
lost_ids = set(map(int, sys.argv[2:])) - stored_ids
assert not lost_ids, f"{len(lost_ids)} of {len(sys.argv) - 2} committed rows are lost"
assert connection.execute("SELECT row_count FROM counter").fetchall() == [(len(stored_ids),)]
assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
END`)
}

func TestSQLiteKeepsCommittedRowsAfterNodeDeath(t *testing.T) {
	t.Parallel()
	const victim, progressRowCount = 2, 10
	d := newDatabase(t, "delete")
	var rowCounts [nodeCount]atomic.Int64
	var isStopped atomic.Bool
	var results []<-chan error
	for index, mount := range d.mounts {
		commitRow, _ := d.startWriter(mount)
		results = append(results, startOperation(func() (err error) {
			for err == nil && !isStopped.Load() {
				// SQLite polls, so a writer that is ahead waits for the others.
				if next := &rowCounts[(index+1)%nodeCount]; rowCounts[index].Load() > next.Load()+progressRowCount {
					err = sleepContext(t.Context(), queryRetryInterval)
				} else if err = commitRow(); err == nil {
					rowCounts[index].Add(1)
				}
			}
			rowCounts[index].Store(1 << 62) // Nothing waits for this writer any longer.
			return err
		}))
	}
	waitForProgress := func() {
		for index := range rowCounts {
			expected := min(rowCounts[index].Load()+progressRowCount, 1<<62)
			clustertest.WaitUntil(t, "each writer commits rows",
				func() bool { return rowCounts[index].Load() >= expected })
		}
	}
	waitForProgress()
	d.expectPending("the writer on the victim", results[victim])
	d.killNode(victim)
	knownissue.Logf(t, "%v", d.waitForResult(results[victim]))
	waitForProgress()
	isStopped.Store(true)
	d.check(errors.Join(d.waitForResult(results[0]), d.waitForResult(results[1])))
	d.expectCommittedRows()
}

// A connection on node 1 must not use the index of node 3, whose last changes end with that node.
func TestSQLiteWALIsUsedByOneNodeAtATime(t *testing.T) {
	t.Parallel()
	const victim = 2
	d := newDatabase(t, "wal")
	commitEarlierRow, stop := d.startWriter(d.mounts[1])
	d.check(commitEarlierRow())
	stop()
	commitFirstRow, _ := d.startWriter(d.mounts[victim])
	commitSecondRow, _ := d.startWriter(d.mounts[victim])
	d.check(errors.Join(commitFirstRow(), commitSecondRow()))

	commitRemoteRow, _ := d.startWriter(d.mounts[0])
	if err := commitRemoteRow(); err == nil || !strings.Contains(err.Error(), "locking protocol") {
		t.Errorf("a commit on a second node returned %v: expected SQLITE_PROTOCOL", err)
	}
	for range 10 {
		d.check(errors.Join(commitFirstRow(), commitSecondRow()))
	}
	d.killNode(victim)
	commitLaterRow, _ := d.startWriter(d.mounts[0])
	d.check(commitLaterRow())
	d.expectCommittedRows()
}
