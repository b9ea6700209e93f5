package loftlock

import (
	"path"
	"strings"

	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// The size limits in bytes.
const (
	MaxNameLength      = 4096
	MaxLockspaceLength = 64
	ValueSize          = 64
)

// Value is the content of a value block.
type Value = [ValueSize]byte

// Path is a set of flags that says how a grant was served. Zero is an immediate
// grant by the connected node.
type Path uint8

// The flags of a [Path].
const (
	PathRemote    Path = 1 << iota // another node is the master
	PathFirstUse                   // the master was looked up in the directory
	PathQueued                     // the request waited for a conflicting lock
	PathForwarded                  // the lookup passed through two other nodes
)

// Kind selects one of the three independent resources that share a name.
type Kind uint8

// The resource kinds. Write is the zero value, so that every client has the same default.
const (
	Write Kind = Kind(session.Write) + iota // a file's content
	Meta                                    // a file's attributes, or a directory's entries
	Open                                    // held while a file is open
)

// KindCount is the number of kinds.
const KindCount = session.KindCount

// IsValid reports whether k is Meta, Write or Open.
func (k Kind) IsValid() bool { return k <= Open }

func (k Kind) toProtocol() resource.Kind { return session.Kind(k).ToProtocol() }

func (k Kind) String() string { return k.toProtocol().String() }

// MarshalText implements [encoding.TextMarshaler].
func (k Kind) MarshalText() ([]byte, error) { return k.toProtocol().MarshalText() }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (k *Kind) UnmarshalText(text []byte) (err error) {
	*k, err = ParseKind(string(text))
	return err
}

// ParseKind returns the kind that text names, in any letter case.
func ParseKind(text string) (Kind, error) {
	kind, err := resource.ParseKind(text)
	if err != nil {
		return 0, err
	}
	return Kind(session.DecodeKind(kind)), nil
}

// Resource names what a lock protects. Two locks interact only if all three
// fields are equal. The client keeps no reference to the strings.
type Resource struct {
	// Lockspace is a namespace. The empty string selects "default".
	Lockspace string
	// Name is 1 to MaxNameLength opaque bytes.
	Name string
	// Kind is Write if it is not set, as for `loftlock run` and Python.
	Kind Kind
}

// File names the three resources of one file. Path is cleaned lexically, so
// "/a//b" and "/a/./b" are one file; it is not resolved on the file system.
type File struct {
	Lockspace string
	Path      string
}

// Resource returns the file's resource of the given kind.
func (f File) Resource(kind Kind) Resource {
	return Resource{Lockspace: f.Lockspace, Name: cleanPath(f.Path), Kind: kind}
}

// FileModes holds one mode per kind, as in
//
//	FileModes{Meta: PR, Write: EX}
//
// A kind that is omitted, or [NoMode], is not locked. A request without any kind
// fails with [ErrInvalid]. Name the kinds: the array is indexed by [Kind], which
// is not the order in which the locks are taken.
type FileModes [KindCount]Mode

func (m FileModes) toSession() session.FileModes {
	return session.FileModes{session.Mode(m[0]), session.Mode(m[1]), session.Mode(m[2])}
}

// cleanPath is path.Clean, except that an empty name stays empty and so invalid.
// The vectorized searches skip Clean's byte loop for most paths.
func cleanPath(name string) string {
	if name == "" ||
		name[0] != '.' && name[len(name)-1] != '/' && !strings.Contains(name, "//") && !strings.Contains(name, "/.") {
		return name
	}
	return path.Clean(name)
}
