package lockfs

import (
	"maps"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/lockfs/callerinfo"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// The meta lock of a directory covers its listing, which the kernel keeps in the directory's pages. A listing does not
// expire, but the kernel needs current attributes before it starts to read one. It also notices the changes of its own node.

// blockedReceiverTimeout bounds the wait for a receiver that is blocked, as on a page that a preempted thread has locked.
const blockedReceiverTimeout = 5 * time.Second

// listingCalls are getdents64, and the older getdents of x86-64 and the two of its 32-bit programs.
var listingCalls = []int{unix.SYS_GETDENTS64, 78, 141, 220}

// cachedListing records that the kernel may have the listing of a directory. fileSystem.mutex guards it.
type cachedListing struct {
	// changeTime is from before the first reply, or zero. It reveals a change that has bypassed the mounts.
	changeTime unix.StatxTimestamp
	// receivers has the threads that may not have added their last reply to the pages.
	receivers map[uint32]struct{}
}

// selectListingFlags returns the FOPEN flags for a new handle of directory. With FOPEN_KEEP_CACHE it may get no READDIR.
func (fs *fileSystem) selectListingFlags(header *fuse.InHeader, directory *node) (openFlags uint32) {
	var stat unix.Statx_t
	if header.NodeId != directory.id || header.Pid == 0 || readStat(directory.descriptor, "", &stat) != nil {
		return 0
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if directory.cache.hasRecentConflict(metaSlot) {
		return 0
	}
	listing := directory.getListing()
	if listing.changeTime == stat.Ctime {
		return fuse.FOPEN_CACHE_DIR | fuse.FOPEN_KEEP_CACHE
	}
	listing.changeTime = stat.Ctime
	return fuse.FOPEN_CACHE_DIR
}

// getListing creates the record if there is none. It needs fileSystem.mutex.
func (n *node) getListing() *cachedListing {
	if n.listing == nil {
		n.listing = new(cachedListing)
	}
	return n.listing
}

// removeListingReceiver is for a request that shows that the thread has processed its earlier replies.
func (fs *fileSystem) removeListingReceiver(directory *node, threadID uint32) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if listing := directory.listing; listing != nil {
		if delete(listing.receivers, threadID); len(listing.receivers) == 0 {
			listing.receivers = nil
		}
	}
}

// addListingReceiver precedes a reply that the kernel caches. The caller has pinned the meta lock of directory.
func (fs *fileSystem) addListingReceiver(directory *node, threadID uint32) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	listing := directory.getListing()
	if listing.receivers == nil {
		listing.receivers = map[uint32]struct{}{}
	}
	listing.receivers[threadID] = struct{}{}
}

// closeListing follows the last close of directory, after which no reply is in transit. It needs fileSystem.mutex.
func (n *node) closeListing() {
	if n.listing != nil {
		n.listing.receivers = nil
	}
}

// dropListing returns once the kernel has no listing of directory, and gets none from an earlier reply.
func (fs *fileSystem) dropListing(directory *node) {
	fs.mutex.Lock()
	listing := directory.listing
	if listing == nil {
		fs.mutex.Unlock()
		return
	}
	listing.changeTime = unix.StatxTimestamp{}
	threadIDs := slices.Collect(maps.Keys(listing.receivers))
	fs.mutex.Unlock()
	for _, threadID := range threadIDs {
		fs.waitForListingReceiver(listing, newThreadCall(caller{threadID: threadID}, fusedev.OpcodeReadDir, directory))
	}
	fs.invalidateInode(directory, 0, 0)
}

func (fs *fileSystem) waitForListingReceiver(listing *cachedListing, call threadCall) {
	isProcessed := func() bool {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		_, isReceiver := listing.receivers[call.request.ThreadID]
		return !isReceiver || fs.lifetime.Err() != nil
	}
	// The handler of an unanswered request needs no lock to reply, or else to remove the receiver.
	for !isProcessed() && fs.hasRequest(call.request) {
		time.Sleep(replyPollInterval)
	}
	threadID := call.request.ThreadID
	_, startTicks := callerinfo.ReadActivity(threadID)
	for deadline := time.Now().Add(blockedReceiverTimeout); !isProcessed(); time.Sleep(replyPollInterval) {
		// A thread that is preempted while it leaves a wait also has the state of a sleeping one. Only this file shows that it runs.
		systemCall := callerinfo.ReadFile(threadID, "syscall")
		switch state, ticks := callerinfo.ReadActivity(threadID); {
		case ticks >= startTicks+callEndTicks:
			return
		case state == "R" || systemCall == "running\n":
		case state != "D" || time.Now().After(deadline) || !fs.mayWaitForListingPage(threadID, systemCall):
			return
		}
	}
}

// mayWaitForListingPage is false if the thread, which is blocked, is known to be in a later call. That may wait for the revocation.
func (fs *fileSystem) mayWaitForListingPage(threadID uint32, systemCall string) bool {
	number, _, isKnown := callerinfo.ParseCallArguments(systemCall)
	function := callerinfo.ReadFile(threadID, "wchan") // iterate_dir takes the kernel's lock of the directory.
	return (!isKnown || slices.Contains(listingCalls, number)) && function != "iterate_dir" &&
		len(fs.server.ListUnanswered(func(request fusedev.Summary) bool { return request.ThreadID == threadID })) == 0
}

// discardDirectoryCaches is for a change of directory that the kernel does not apply to its own inode.
func (fs *fileSystem) discardDirectoryCaches(directory *node) {
	if fs.missing.startFlush(directory) {
		fs.invalidateInode(directory, attributesOnly, 0)
	}
	fs.dropListing(directory)
}
