package replicated

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// Validate returns an error if a decoded value is inconsistent.
func (h *Header) Validate() error {
	switch {
	case h.Epoch > view.MaxEpoch:
		return fmt.Errorf("epoch %d is above %d", h.Epoch, view.MaxEpoch)
	case h.GroupDigits < 0 || h.GroupDigits > resource.MaxGroupDigits:
		return fmt.Errorf("group digit count %d is outside 0 to %d", h.GroupDigits, resource.MaxGroupDigits)
	case h.VoterCount != 1 && h.VoterCount != 3 && h.VoterCount != 5:
		return fmt.Errorf("voter count %d is not 1, 3 or 5", h.VoterCount)
	case len(h.Voters) == 0 || len(h.Voters) > maxVoterCount:
		return fmt.Errorf("%d voters are outside 1 to %d", len(h.Voters), maxVoterCount)
	}
	for index, v := range h.Voters {
		earlier := h.Voters[:index]
		if v.ID == 0 || v.Node == 0 || v.Address == "" || FindVoter(earlier, v.ID) != nil ||
			FindVoterOfNode(earlier, v.Node) != nil {
			return fmt.Errorf("voter with node number %d and address %q is incomplete or listed twice",
				v.Node, v.Address)
		}
	}
	return nil
}

func validateRecords(records []Record) error {
	var previousID view.MemberID
	for _, r := range records {
		if r.ID <= previousID || r.Node == 0 || r.Stage > StageFenced {
			return fmt.Errorf("member with ID %d, node number %d and stage %d is invalid or out of order",
				r.ID, r.Node, r.Stage)
		}
		previousID = r.ID
	}
	return nil
}

// CheckShardCount returns an error unless a cluster can have count shards.
func CheckShardCount(count int) error {
	if count <= 0 || count > maxShardCount || count&(count-1) != 0 {
		return fmt.Errorf("shard count %d is not a power of two up to %d", count, maxShardCount)
	}
	return nil
}

// Validate returns an error if a decoded value is inconsistent.
func (s *State) Validate() error {
	if err := errors.Join(s.Header.Validate(), validateRecords(s.Members), validateRecords(s.Workers),
		CheckShardCount(len(s.Shards))); err != nil {
		return err
	}
	if slices.ContainsFunc(s.Members, func(r Record) bool { return r.IsWorker() }) ||
		slices.ContainsFunc(s.Workers, func(r Record) bool { return !r.IsWorker() }) {
		return errors.New("a member is listed under the other role")
	}
	if len(s.Backups) != 0 && len(s.Backups) != len(s.Shards) {
		return fmt.Errorf("%d shards have %d backups", len(s.Shards), len(s.Backups))
	}
	for index, shard := range s.Shards {
		if _, isServer := SearchMember(s.Members, shard.Owner); len(s.Members) > 0 && !isServer {
			return fmt.Errorf("owner %d of shard %d is not a member", shard.Owner, index)
		}
	}
	return nil
}

// Validate returns an error if a decoded value is inconsistent.
func (c *Change) Validate() error {
	return errors.Join(c.Header.Validate(), validateRecords(c.Members))
}
