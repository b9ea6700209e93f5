package resource

import "testing"

func TestRemoveMountRoot(t *testing.T) {
	for name, expected := range map[string]string{
		"path/.loftlock-root/shot/frame":            "path/shot/frame",
		"path/.loftlock-root":                       "path/",
		"source/./.loftlock-root":                   "source/./",
		"source/./shows/.loftlock-root":             "source/./shows",
		"source/./shows/.loftlock-root/shot":        "source/./shows/shot",
		"//loftlock-shows/path/.loftlock-root":      "//loftlock-shows/path/",
		"//loftlock-shows/path/.loftlock-root/path": "//loftlock-shows/path/path",
		"path/.loftlock-root/.loftlock-root/shot":   "path/shot",
		"path/.loftlock-rooted/shot":                "path/.loftlock-rooted/shot",
		"/shows/.loftlock-root/shot":                "/shows/.loftlock-root/shot",
	} {
		input := []byte(name)
		if actual := string(RemoveMountRoot(input)); actual != expected || string(input) != name {
			t.Errorf("%q became %q and left the input %q: expected %q and no change", name, actual, input, expected)
		}
	}
}
