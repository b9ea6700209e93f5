package lockfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

func testOpenFileFollowsRenamedDirectory(f *fixture) {
	for node, change := range map[int]string{1: "mv draft sq01/moved", 2: "$L run --tree --enforce sq01 mv draft sq01/moved"} {
		directory := f.createJobDirectory("mkdir -p draft/shot sq01")
		writer, mover := f.startJob(node), f.startJob(1)
		writer.runLine("exec 3> " + directory + "/draft/shot/cache")
		mover.runLine("cd " + directory + "; " + change)
		f.expectTreeInUse(directory + "/sq01")
		mover.runLine("mkdir draft; $L run -w60 --tree --enforce draft true")
		writer.finish()
	}
}

func testHolderIsRefusedFileOfUncoveredWriter(f *fixture) {
	for node := 1; node <= 2; node++ {
		directory := f.createJobDirectory("mkdir shot")
		writer := f.startJob(node)
		writer.runLine("cd " + directory + "; exec 3> moved 4> outside; echo closed > shot/closed")
		f.runScript(`cd "$3/` + directory + `"; mv moved shot; ln outside shot/second`)
		job := f.startJob(1, "--enforce", "--tree", directory+"/shot")
		job.runLine(isBusy + "; cd " + directory + "/shot; cat closed; is_busy cat moved && is_busy cat second && is_busy rm moved && is_busy mv closed moved")
		job.runLine("exec 3> ../own; mv ../own .; cat own && rm own")
		writer.finish()
		job.runLine("cat moved second && rm moved")
		job.finish()
	}
}

func TestFormerHolderOfEnforcedTreeOpensAnyFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	lock, err := pathlock.AcquireScope(f.Context(), clustertest.Dial(f, f.cluster, 1), loftlock.File{Path: f.mounts[0].getPath("shot")},
		loftlock.Write, loftlock.EX, pathlock.Scope{Tree: true, Enforce: true})
	f.check(err)
	path := f.mounts[0].getPath("shot/log")
	f.check(errors.Join(os.Mkdir(filepath.Dir(path), 0o755), os.WriteFile(path, nil, 0o644), openAndClose(path, os.O_RDONLY), lock.Unlock(f.Context())))
	f.startJob(2).runLine("exec 3> shot/log")
	f.expectContent(path, "")
}

// A bind mount hides the directories above the source, as an NFS mount of a subdirectory does.
func TestEnforcedTreeCoversMountOfSubdirectory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.runScript(`mkdir -p "$1/show/sq01/shot"`)
	sources := []string{f.source + "/show/sq01/shot"}
	if bound := t.TempDir(); unix.Mount(sources[0], bound, "", unix.MS_BIND, "") == nil {
		t.Cleanup(func() { f.check(unix.Unmount(bound, unix.MNT_DETACH)) })
		sources = append(sources, bound)
	}
	for index, source := range sources {
		name := fmt.Sprint("frame", index)
		path := f.withSource(source).startMount(2, t.TempDir()).getPath(name)
		opened := f.openFile(path, os.O_CREATE|os.O_WRONLY)
		f.expectTreeInUse("show")
		f.check(opened.Close())
		job := f.startJob(1, "--enforce", "--tree", ".")
		job.runLine("printf ne > show/sq01/shot/" + name)
		read := f.startRead(path)
		f.waitForAccessWaiters(1)
		job.runLine("printf w >> show/sq01/shot/" + name)
		job.finish()
		f.waitForResults(read)
	}
}
