package lockfs

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
)

// An NFS server may refuse root's lookups, and no single user need have access to the whole new path of a moved directory. So
// the mount looks each component up as the first user whom the server admits.

// maxNFSGroupCount is the number of supplementary groups that a request to an NFS server can carry.
const maxNFSGroupCount = 16

func (t *moveTracker) getMoverMailbox(directory *node) mailbox {
	return mailbox{t.fs.client, t.fs.locks.getResource(locationFamily, directory, loftlock.Write)}
}

// publishMover precedes publishLocation for a rename by user, who has access to the new parent of directory.
func (t *moveTracker) publishMover(directory *node, user fuse.Caller) {
	if !t.fs.source.isSharedWithNFS() {
		return
	}
	groupIDs := t.fs.readCredentials(user).groupIDs
	if t.fs.owner.Uid != 0 {
		groupIDs, _ = unix.Getgroups() // It fails only if the groups change meanwhile.
	}
	t.getMoverMailbox(directory).write(t.fs.lifetime, credentials{user.Owner, groupIDs}.encode())
}

func (c credentials) encode() string {
	text := fmt.Sprint(c.Uid, c.Gid)
	for _, groupID := range c.groupIDs[:min(len(c.groupIDs), maxNFSGroupCount)] {
		text += " " + strconv.Itoa(groupID)
	}
	return text
}

// decodeCredentials returns the mount's own credentials unless text is from encode.
func decodeCredentials(text string) credentials {
	var ids []int
	for field := range strings.FieldsSeq(text) {
		id, err := strconv.ParseUint(field, 10, 32)
		if err != nil {
			return credentials{}
		}
		ids = append(ids, int(id))
	}
	if len(ids) < 2 {
		return credentials{}
	}
	return credentials{fuse.Owner{Uid: uint32(ids[0]), Gid: uint32(ids[1])}, ids[2:]}
}

// findChild is nodeTable.findChild for a lookup by from, which may be in lookUpPath.
func (t *moveTracker) findChild(from caller, name entryName, stat *unix.Statx_t) (child *node, err error) {
	fs := t.fs
	own := t.findOwnLookup(from.threadID)
	if own == nil || !fs.source.isNFS || fs.owner.Uid != 0 {
		return fs.nodes.findChild(name.parent, name.name, stat)
	}
	find := func() (err error) {
		child, err = fs.nodes.findChild(name.parent, name.name, stat)
		return err
	}
	err = own.watcher.runOnOwnThread(func() error { return fs.retryAsOwner(name.parent, find) })
	if isDenial(err) {
		ctx, cancel := context.WithTimeout(fs.lifetime, messageRetention)
		defer cancel()
		err = decodeCredentials(t.getMoverMailbox(own.moved).read(ctx)).runOnOwnThread(find)
	}
	return child, err
}
