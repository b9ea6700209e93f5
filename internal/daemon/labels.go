package daemon

import (
	"os/user"
	"strconv"
	"sync"

	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/engine/requester"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// labelEntryBytes is the memory of one entry of a labelTable, apart from its text.
const labelEntryBytes = 48

// labelTable holds the labels of one client's locks. Those that have the labels of its first request take no memory.
type labelTable struct {
	hasRequest bool
	common     wire.Labels
	// other is nil until a request has other labels.
	other *otherLabels
}

type otherLabels struct {
	// requests is indexed by request ID, and locks by handle.
	requests, locks map[uint32]*sharedLabels
	byText          map[wire.Labels]*sharedLabels
	textBytes       int
}

type sharedLabels struct {
	text      wire.Labels
	userCount int
}

// addRequest records the labels of a RequestLock.
func (t *labelTable) addRequest(id uint32, text []byte) {
	if !t.hasRequest {
		t.hasRequest, t.common = true, wire.Labels(text)
	} else if string(text) != string(t.common) {
		if t.other == nil {
			t.other = &otherLabels{requests: map[uint32]*sharedLabels{}, locks: map[uint32]*sharedLabels{}, byText: map[wire.Labels]*sharedLabels{}}
		}
		t.other.addRequest(id, text)
	}
}

func (o *otherLabels) addRequest(id uint32, text []byte) {
	shared := o.byText[wire.Labels(text)]
	if shared == nil {
		shared = &sharedLabels{text: wire.Labels(text)}
		o.byText[shared.text], o.textBytes = shared, o.textBytes+len(text)+labelEntryBytes
	}
	shared.userCount++
	o.requests[id] = shared
}

// applyAnswer moves the labels of a request to its locks.
func (t *labelTable) applyAnswer(event *wire.Event) {
	if t.other == nil || event.Type != wire.EventGranted && event.Type != wire.EventFailed {
		return
	}
	if shared := t.other.requests[event.ID]; shared != nil && event.Type == wire.EventGranted {
		for _, grant := range event.Grants[:event.GrantCount] {
			t.other.locks[grant.Handle] = shared
			shared.userCount++
		}
	}
	t.removeEntry(t.other.requests, event.ID)
}

func (t *labelTable) removeLock(handle uint32) {
	if t.other != nil {
		t.removeEntry(t.other.locks, handle)
	}
}

func (t *labelTable) removeEntry(entries map[uint32]*sharedLabels, key uint32) {
	shared := entries[key]
	if shared == nil {
		return
	}
	delete(entries, key)
	if shared.userCount--; shared.userCount == 0 {
		delete(t.other.byText, shared.text)
		t.other.textBytes -= len(shared.text) + labelEntryBytes
	}
	if len(t.other.byText) == 0 { // A map never shrinks.
		t.other = nil
	}
}

func (t *labelTable) findLabels(lock requester.LockReference) wire.Labels {
	if t.other == nil {
		return t.common
	}
	shared := t.other.locks[lock.Handle]
	if shared == nil && lock.HasRequest {
		shared = t.other.requests[lock.RequestID]
	}
	if shared == nil {
		return t.common
	}
	return shared.text
}

func (t *labelTable) countBytes() int64 {
	if t.other == nil {
		return 0
	}
	return int64((len(t.other.requests)+len(t.other.locks))*labelEntryBytes + t.other.textBytes)
}

// DescribeHolder implements requester.HolderDescriber.
func (o *engineOutput) DescribeHolder(session engine.SessionID, lock requester.LockReference) wire.Holder {
	c := o.sessions[session]
	if c == nil {
		return wire.Holder{}
	}
	return wire.Holder{User: formatUserID(c.displayUserID), Labels: c.labels.findLabels(lock)}
}

func formatUserID(userID uint32) string { return strconv.FormatUint(uint64(userID), 10) }

// userNames maps the number of a user, as text, to its name or else to that number. A user is rarely renamed.
var userNames sync.Map

// holderViewer presents holders to one user, outside the loop. The zero value is an operator.
type holderViewer struct{ user string }

func (c *client) getViewer() holderViewer {
	if c.isOperator {
		return holderViewer{}
	}
	return holderViewer{formatUserID(c.userID)}
}

// presentHolder removes what the viewer may not know, and replaces the user's number by its name.
func (v holderViewer) presentHolder(holder *wire.Holder) {
	if holder.User == "" || v.user != "" && v.user != holder.User {
		*holder = wire.Holder{}
		return
	}
	name, isKnown := userNames.Load(holder.User)
	if !isKnown {
		name = holder.User
		if found, err := user.LookupId(holder.User); err == nil {
			name = found.Username
		}
		userNames.Store(holder.User, name)
	}
	holder.User, _ = name.(string)
}

func (v holderViewer) presentEntries(lists ...[]wire.LockEntry) {
	for _, entries := range lists {
		for index := range entries {
			v.presentHolder(&entries[index].Holder)
		}
	}
}

func (v holderViewer) presentLocks(locks []*wire.ListedLock) {
	for _, lock := range locks {
		if v.presentHolder(&lock.Holder); lock.User == "" {
			lock.Path = ""
		}
		v.presentEntries(lock.Blockers)
	}
}
