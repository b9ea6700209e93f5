package wire

import "testing"

func TestConcealKeepsOnlyWhatTheFilterNames(t *testing.T) {
	filter := LockFilter{
		Directories:      [][]byte{[]byte("//v/path/"), []byte("entry/"), []byte("flock/")},
		KnownDirectories: [][]byte{[]byte("//v/path/shows/")},
	}
	secret := DigestComponent("secret")
	for name, expected := range map[string]string{
		"//v/path/secret/secret": "//v/path/" + secret + "/" + secret, "//v/path/shows/secret": "//v/path/shows/" + secret,
		"//v/path/shows": "//v/path/shows", "entry/12/secret": "entry/12/" + secret, "flock/12": "flock/12", "flock/secret": "flock/" + secret,
	} {
		lock := ListedLock{Name: []byte(name)}
		if filter.Conceal(&lock); string(lock.Name) != expected || (lock.ConcealedCount == 0) != (name == expected) {
			t.Errorf("%q became %q with %d digests, expected %q", name, lock.Name, lock.ConcealedCount, expected)
		}
	}
	if filter.Directories[0] = []byte("//v/path/guess/"); filter.SelectsFamilies() || filter.Check() == nil {
		t.Error("a directory below a family passes for one")
	}
}

func TestDigestOfComponent(t *testing.T) {
	// The Python package has the same vectors.
	for component, expected := range map[string]string{"beauty.1001.exr": "37", "beauty.1002.exr": "38", "\xff": "00"} {
		if actual := DigestComponent(component); actual != expected {
			t.Errorf("digest of %q = %s, expected %s", component, actual, expected)
		}
	}
}
