package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/placement"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// A bucket that splits behind the cursor of scanEntries makes it visit an orphan twice.
// If that orphan then fits nowhere, its directory entry must stay.
func TestUnmasteredGroupsSurviveIndexGrowth(t *testing.T) {
	const groupCount = 2048
	c := newTestCluster(t, 3, 16<<20, placement.Options{Disabled: true})
	directory := c.engines[0]
	formatName := func(index int) []byte { return fmt.Appendf(nil, "%d/x", index) }
	for index := range groupCount {
		directory.Remaster(wire.RemasterMove, nil, formatName(index), 3, func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		})
		c.exchange()
		c.lock(1, 1, formatName(index), resource.EX, 0)
		c.expectEvent(wire.EventGranted)
	}

	next := c.view
	next.Epoch, next.Members = 2, c.view.Members[:2]
	c.stalled, c.engines = c.engines[2], c.engines[:2]
	for _, survivor := range c.engines {
		survivor.ApplyView(&next)
	}
	for len(directory.survey.orphans) == 0 {
		directory.Run()
	}
	for index := range 100 {
		c.lock(0, index, formatName(groupCount+index), resource.EX, 0)
	}
	for _, survivor := range c.engines {
		marks := &survivor.memory.watermarks
		survivor.SetExternalBytes(marks.Rebuild - survivor.getUsedBytes() + (marks.Records-marks.Rebuild)/2)
	}
	c.exchange()
	if directory.directory.unmasteredCount == 0 {
		t.Fatal("no group is unmastered")
	}

	for _, survivor := range c.engines {
		survivor.SetExternalBytes(0)
	}
	c.advanceTime(5 * time.Second)
	for index := range groupCount {
		c.lock(0, groupCount, formatName(index), resource.EX, wire.FlagTry)
		if event := c.exchange()[0]; event.Type != wire.EventFailed || event.Status != wire.StatusWouldBlock {
			t.Fatalf("a try-lock of %s, which node 2 holds in EX, got event type %d with status %d", formatName(index), event.Type, event.Status)
		}
	}
}
