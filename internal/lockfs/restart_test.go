package lockfs

import "testing"

func TestCallIsRestartedOnlyOnce(t *testing.T) {
	first, other := new(node), new(node)
	for description, test := range map[string]struct {
		names              []entryName
		expectedCanRestart bool
	}{
		"the same names":               {[]entryName{{first, "a"}, {first, "b"}}, false},
		"a replaced old directory":     {[]entryName{{other, "a"}, {first, "b"}}, false},
		"a replaced new directory":     {[]entryName{{first, "a"}, {other, "b"}}, false},
		"a call with another new name": {[]entryName{{first, "a"}, {first, "c"}}, true},
	} {
		var call systemCall
		_ = call.startRestart(restart{names: []entryName{{first, "a"}, {first, "b"}}}) // It always returns ESTALE.
		for _, name := range test.names {
			call.recordLookup(lookupResult{entryName: name})
		}
		if actual := call.getState().canRestart(test.names...); actual != test.expectedCanRestart {
			t.Errorf("canRestart for %s is %v: expected %v", description, actual, test.expectedCanRestart)
		}
	}
}
