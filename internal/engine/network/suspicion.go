package network

import (
	"slices"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// A peer answers or acknowledges each Awaited message and each Flush at once. One that does not becomes a suspect, which costs no
// message. Checks are counted in place of time, so that a pause of the node itself makes no peer a suspect.
const (
	silenceCheckInterval = 100 * time.Millisecond
	suspectCheckCount    = 3
)

type suspicion struct {
	// The peer had a request to answer and was at checkedOffset in the last silentCheckCount checks.
	checkedOffset         uint64
	silentCheckCount      int
	isDemoted, isReplaced bool
	// silentSince is when the peer last became a suspect or demoted, having been neither.
	silentSince time.Duration
	// frameEpoch and frameAt describe the peer's last frame.
	frameEpoch uint32
	frameAt    time.Duration
}

// GetNextDeadline returns the earlier of limit and the time at which CheckSilence has work.
func (n *Network) GetNextDeadline(limit time.Duration) time.Duration {
	if n.silenceCheckAt == 0 {
		return limit
	}
	return min(limit, n.silenceCheckAt)
}

// CanCheckSilence reports whether CheckSilence is due.
func (n *Network) CanCheckSilence() bool { return n.silenceCheckAt != 0 && *n.now >= n.silenceCheckAt }

// CheckSilence updates Suspects, and reports whether they have changed.
func (n *Network) CheckSilence() (hasChanged bool) {
	var suspects []view.MemberID
	n.silenceCheckAt = 0
	for _, checked := range n.members {
		if checked.link == nil {
			continue
		}
		offset := checked.link.GetAcknowledgedOffset()
		if offset != checked.checkedOffset {
			checked.checkedOffset, checked.silentCheckCount = offset, 0
		}
		if offset < max(checked.lastRequestOffset, checked.requestedOffset) {
			checked.startSilence()
			checked.silentCheckCount++
			n.scheduleSilenceCheck()
		}
		if checked.silentCheckCount >= suspectCheckCount {
			suspects = append(suspects, checked.id)
		}
	}
	slices.Sort(suspects)
	hasChanged = !slices.Equal(suspects, n.Suspects)
	if hasChanged {
		n.Suspects = suspects
		n.SuspectedServers = slices.DeleteFunc(slices.Clone(suspects), func(id view.MemberID) bool { return !n.IsMember(id) || n.IsWorker(id) })
	}
	return hasChanged
}

func (n *Network) scheduleSilenceCheck() {
	if n.silenceCheckAt == 0 {
		n.silenceCheckAt = *n.now + silenceCheckInterval
	}
}

// IsDemoted reports whether id is a demoted member of the view.
func (n *Network) IsDemoted(id view.MemberID) bool {
	found := n.findMember(id)
	return found != nil && found.isDemoted
}

// IsInService reports whether id is a member of the view that is not demoted.
func (n *Network) IsInService(id view.MemberID) bool {
	found := n.findMember(id)
	return found != nil && !found.isDemoted
}

// HasSilentMembers reports whether IsSilent may hold for any member.
func (n *Network) HasSilentMembers() bool { return len(n.Suspects) > 0 || n.HasDemotedMembers() }

// HasSilentServers is HasSilentMembers without the workers.
func (n *Network) HasSilentServers() bool { return len(n.SuspectedServers)+len(n.Demoted) > 0 }

// HasDemotedMembers reports whether the view has a demoted server or worker.
func (n *Network) HasDemotedMembers() bool { return len(n.Demoted)+n.demotedWorkerCount > 0 }

// IsSilent reports whether id is a peer that is demoted or a suspect.
func (n *Network) IsSilent(id view.MemberID) bool {
	found := n.findPeer(id)
	return found != nil && found.isSilent()
}

// GetSilenceStart returns the time since which IsSilent has held for id.
func (n *Network) GetSilenceStart(id view.MemberID) time.Duration {
	return n.findMember(id).silentSince
}

func (m *member) isSilent() bool { return m.isDemoted || m.silentCheckCount >= suspectCheckCount }

// startSilence precedes each change that may make the member silent.
func (m *member) startSilence() {
	if !m.isSilent() {
		m.silentSince = *m.network.now
	}
}

// GetLongestSilence returns the longest time for which IsSilent has held for a server without a successor.
func (n *Network) GetLongestSilence() (duration time.Duration) {
	for _, checked := range n.members {
		if checked.link != nil && checked.isSilent() && !checked.isReplaced && !checked.isWorker {
			duration = max(duration, *n.now-checked.silentSince)
		}
	}
	return duration
}

// HasReceivedUpTo reports whether the node has processed all that a member sent it before the given epoch.
func (n *Network) HasReceivedUpTo(id view.MemberID, epoch uint32) bool {
	found := n.findMember(id)
	return id == n.self || found != nil && found.frameEpoch >= epoch
}

// HasRecentFrame reports whether id is the node itself, or a peer whose last frame is at most maxAge old.
func (n *Network) HasRecentFrame(id view.MemberID, maxAge time.Duration) bool {
	found := n.findMember(id)
	return id == n.self || found != nil && found.frameEpoch != 0 && *n.now-found.frameAt <= maxAge
}

// Probe is RequestAcknowledgement, unless the member has just sent a frame or has one to answer.
// It returns the argument for HasProcessed.
func (n *Network) Probe(id view.MemberID) (offset uint64) {
	const maxFrameAge = silenceCheckInterval / 2
	switch probed := n.findPeer(id); {
	case probed == nil || *n.now-probed.frameAt <= maxFrameAge:
		return 0
	case probed.requestedOffset > probed.link.GetAcknowledgedOffset():
		return probed.requestedOffset
	}
	return n.RequestAcknowledgement(id)
}
