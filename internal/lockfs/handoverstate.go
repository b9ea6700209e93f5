package lockfs

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/accesslock"
	"github.com/lofthouse-pictures/loftlock/internal/lockfs/backing"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// The types of this file are the format in which two releases exchange a mount, in encoding/gob. Each field is a copy
// of the one with its name. Nodes are named by their IDs, of which zero is nil, and times are relative to the freeze.

// handoverVersion changes if a successor would be wrong with a missing field, or with one that it ignores. That
// includes the names and modes of the locks.
const handoverVersion = 1

// savedSlotCount omits executionSlot, which the handles restore.
const savedSlotCount = nameSlot + 1

// formatLevel rises instead if only an older successor would be wrong, so that this release can still replace an older one.
const formatLevel = 5

// descriptorIndex selects one of the descriptors that come with a mountState, or is noDescriptor.
type descriptorIndex int

type mountState struct {
	Device, Link, Listener, ChangeCounter descriptorIndex
	SourceDevice                          uint64
	FileSystemType                        string
	PathInFileSystem                      string
	Incarnation                           uint64
	StaleDevice                           uint64
	InitRequest                           fusedev.Request
	CacheTimeout                          time.Duration
	UsesPassthrough, IsSharedWithNFS      bool
	// Requests have been read from the device, and not begun.
	Requests []fusedev.Request

	// Sessions starts with the I/O session, and Nodes with the root.
	Sessions              []savedSession
	Nodes                 []savedNode
	LastSessionID, LastID uint64
	// Aliases maps the ID of each alias to that of its node.
	Aliases        map[uint64]uint64
	Handles        []savedHandle
	AccessLocks    []accesslock.SavedHandle
	Proxies        []savedProxy
	JobGuards      []savedJobGuard
	AdvisoryLocks  []savedAdvisoryLock
	Calls          []savedCall
	HiddenFiles    []savedHiddenFile
	RetainedInodes map[descriptorIndex]loftlock.Resource
	// SpaceReserves has the ID of the node for each file of a spaceReserve.
	SpaceReserves map[descriptorIndex]uint64
}

type savedSession struct {
	mountlink.Session
	Socket descriptorIndex
	Frozen *loftlock.FrozenSession
}

type savedName struct {
	ParentID uint64
	Name     string
}

type savedNode struct {
	ID         uint64
	Descriptor descriptorIndex
	Inode      uint64
	FileType   uint16
	FileHandle string
	HandleType int32
	BirthTime  unix.StatxTimestamp
	// HasID and HasInode say which of the tables list the node.
	HasID, HasInode        bool
	Name, Location         savedName
	LookupCount            uint64
	WasOpened, WasUnlinked bool
	IsMoving, IsUncertain  bool
	Entry                  savedName
	// Watcher is the user of the directory's watch, if it has one.
	Watcher *savedCredentials

	Modes              [savedSlotCount]loftlock.Mode
	ConflictDeadlines  [savedSlotCount]time.Duration
	HasAttributes      [writeSlot + 1]bool
	HasPages           bool
	HoleBytes          int64
	RecentReads        [][2]int64
	Entries            []savedName
	EntryTimeout       time.Duration
	MissingNames       []string
	MissingNameTimeout time.Duration

	Size      savedSize
	LastWrite *savedWrite
}

type savedSize struct {
	Minimum, Maximum         uint64
	IsReported, IsSubscribed bool
	Mode                     uint32
	Owner                    fuse.Owner
	LastReply                *savedSizeReply
	LastShortRead            *savedThreadCall
}

type savedThreadCall struct {
	Request fusedev.Summary
	Age     time.Duration
	Counter string
	Count   uint64
}

type savedSizeReply struct {
	Call                             savedThreadCall
	Size                             uint64
	IsExtension, IsLatest, IsApplied bool
}

type savedWrite struct {
	Call                        savedThreadCall
	AccountedBytes              uint64
	IsCached, IsAppend, IsLarge bool
}

type savedCredentials struct {
	Owner    fuse.Owner
	GroupIDs []int
}

type savedHandle struct {
	ID, NodeID           uint64
	Descriptor           descriptorIndex
	AccessMode, ThreadID uint32
	IsExecution          bool
	CopiedTime           *unix.StatxTimestamp
	WritebackStatus      fuse.Status
	BackingID            backing.ID
	// OpenFlags are those of a deferred open, if Descriptor is noDescriptor. OpenUser is set on NFS.
	OpenFlags int
	OpenUser  savedCredentials
}

type savedAdvisoryLock struct {
	NodeID, OwnerID, SessionID, HandleID uint64
	RangeOwnerID                         uint32
	UsesWALIndex, IsCloseAnnounced       bool
	// FlockMode is NoMode for an owner of Ranges. FlockHandle orders the locks as loftlock.Inheritance grants them.
	FlockMode   loftlock.Mode
	FlockHandle uint32
	// FlockLockspace is empty if the predecessor takes each flock in the mount's lockspace.
	FlockLockspace string
	Ranges         []savedRange
}

type savedRange struct {
	Bytes loftlock.Range
	Mode  loftlock.Mode
}

type savedCall struct {
	ThreadID             uint32
	Lookups              [2]savedLookup
	Restart              *savedRestart
	StaleAge             time.Duration
	RemainingLookupCount int
}

type savedLookup struct {
	Name    savedName
	ChildID uint64
	IsAlias bool
}

type savedRestart struct {
	Names                                         []savedName
	IsCreation, RemovesLast, HidesLast, IsGuessed bool
	LookupCount                                   int
}

type savedHiddenFile struct {
	Name savedName
	User savedCredentials
}
