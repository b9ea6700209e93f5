package names

import (
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
)

func TestSelectMode(t *testing.T) {
	for _, test := range []struct {
		access                 Access
		heldMode, expectedMode loftlock.Mode
		changeAge              time.Duration
		expectsRelease         bool
	}{
		{Read, loftlock.NoMode, loftlock.CR, 0, false},
		{Read, loftlock.NoMode, loftlock.PR, SharingTimeout, false},
		{Read, loftlock.NoMode, loftlock.PR, -time.Hour, false},
		{Read, loftlock.CR, loftlock.PR, SharingTimeout, false},
		{Read, loftlock.CW, loftlock.CR, 0, false},
		{Read, loftlock.CW, loftlock.PR, SharingTimeout, true},
		{Read, loftlock.PR, loftlock.PR, 0, false},
		{Read, loftlock.EX, loftlock.PR, 0, false},
		{Change, loftlock.NoMode, loftlock.CW, 0, false},
		{Change, loftlock.CR, loftlock.CW, 0, false},
		{Change, loftlock.CW, loftlock.EX, SharingTimeout, false},
		{Change, loftlock.PR, loftlock.CW, 0, true},
		{Change, loftlock.PR, loftlock.EX, SharingTimeout, false},
		{Change, loftlock.EX, loftlock.EX, 0, false},
	} {
		mode, mustRelease := test.access.SelectMode(test.heldMode, func() time.Duration { return test.changeAge })
		if mode != test.expectedMode || mustRelease != test.expectsRelease {
			t.Errorf("%+v: the mode is %v and mustRelease is %v", test, mode, mustRelease)
		}
	}
}
