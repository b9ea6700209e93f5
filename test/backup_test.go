package test

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

func TestCrashOfMasterKeepsValueBlocks(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 3, Settings: map[string]any{"demotion": false}})
	target := newResource("/mastered/file")
	c.storeKeptValue(target, 2, loftlock.Value{42})
	c.lock(1, target, loftlock.NL) // Its grant follows the backup on the same link.
	c.restartDaemon(2, true)
	if value, isValid := c.lock(3, target, loftlock.PR, loftlock.WithValue()).Value(); !isValid || value[0] != 42 {
		t.Errorf("the value is %d with validity %t, expected a valid 42", value[0], isValid)
	}
}
