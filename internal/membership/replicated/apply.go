package replicated

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
)

// ApplyChange returns the state that follows s after changes. It shares the slices that they leave unchanged,
// and copies each other one once.
func (s *State) ApplyChange(changes ...*Change) (*State, error) {
	next := *s
	next.WorkerDepartures = slices.Clip(s.WorkerDepartures)
	if err := next.applyAllButWorkers(changes); err != nil {
		return nil, err
	}
	next.Workers = listRecordEdits(changes, view.RoleWorker).applyToCopy(s.Workers)
	return &next, nil
}

// applyAllButWorkers appends to s.WorkerDepartures, and modifies no other slice.
func (s *State) applyAllButWorkers(changes []*Change) error {
	for _, c := range changes {
		if c.Version != s.Version+1 || c.Epoch < s.Epoch {
			return fmt.Errorf("change to version %d, epoch %d does not follow version %d, epoch %d",
				c.Version, c.Epoch, s.Version, s.Epoch)
		}
		s.Header = c.Header
		s.updateRetiredIDs(c)
		s.Departures = applyDepartures(slices.Clip(s.Departures), c, view.RoleServer)
		s.WorkerDepartures = applyDepartures(s.WorkerDepartures, c, view.RoleWorker)
		if err := s.applyMoves(c); err != nil {
			return err
		}
	}
	s.Members = listRecordEdits(changes, view.RoleServer).applyToCopy(s.Members)
	return nil
}

// recordEdits has the final record of each member that some changes name, or nil for one that has left.
type recordEdits map[view.MemberID]*Record

func listRecordEdits(changes []*Change, role view.Role) recordEdits {
	edits := recordEdits{}
	for _, c := range changes {
		for index := range c.Departures {
			if c.Departures[index].Role == role {
				edits[c.Departures[index].ID] = nil
			}
		}
		for index := range c.Members {
			if member := &c.Members[index]; member.Role == role {
				edits[member.Predecessor.ID], edits[member.ID] = nil, member
			}
		}
	}
	return edits
}

func (e recordEdits) applyToCopy(records []Record) []Record {
	if len(e) == 0 {
		return records
	}
	return e.applyInPlace(append(make([]Record, 0, len(records)+len(e)), records...))
}

// applyInPlace moves each record once for all removals. New IDs are the highest ones, except after their cycle restarts.
func (e recordEdits) applyInPlace(records []Record) []Record {
	var added []*Record
	keptCount, nextIndex := 0, 0
	keepUpTo := func(end int) {
		if keptCount != nextIndex {
			copy(records[keptCount:], records[nextIndex:end])
		}
		keptCount, nextIndex = keptCount+end-nextIndex, end
	}
	for _, id := range slices.Sorted(maps.Keys(e)) {
		offset, found := SearchMember(records[nextIndex:], id)
		switch {
		case found && e[id] != nil:
			records[nextIndex+offset] = *e[id]
		case found:
			keepUpTo(nextIndex + offset)
			nextIndex++
		case e[id] != nil:
			added = append(added, e[id])
		}
	}
	keepUpTo(len(records))
	records = slices.Delete(records, keptCount, len(records))
	for _, record := range added {
		index, _ := SearchMember(records, record.ID)
		records = slices.Insert(records, index, *record)
	}
	return records
}

// selectRecords returns copies of those records that the edits name.
func (e recordEdits) selectRecords(records []Record) (selected []Record) {
	for _, id := range slices.Sorted(maps.Keys(e)) {
		if index, found := SearchMember(records, id); found {
			selected = append(selected, records[index])
		}
	}
	return selected
}
