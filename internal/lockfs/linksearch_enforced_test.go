package lockfs

import (
	"os"
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/linksearch"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

func TestLinkSearchReadsEnforcedDirectory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.check(os.MkdirAll(f.mounts[0].getPath("shot/frames"), 0o755))
	lock, err := pathlock.AcquireScope(t.Context(), clustertest.Dial(t, f.cluster, 1), loftlock.File{Path: f.mounts[0].getPath("shot")},
		loftlock.Write, loftlock.EX, pathlock.Scope{Tree: true, Enforce: true})
	f.check(err)
	defer func() { f.check(lock.Unlock(t.Context())) }()
	results := make(chan []string, 1)
	go func() {
		entries, _ := linksearch.ReadEntries(f.mounts[1].getPath("shot"))
		results <- entries
	}()
	clustertest.WaitUntil(t, "the directory is read", func() bool { return len(results) > 0 })
	if entries := <-results; !slices.Equal(entries, []string{"frames"}) {
		t.Errorf("the entries are %q", entries)
	}
}
