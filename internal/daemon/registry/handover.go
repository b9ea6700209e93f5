package registry

import (
	"errors"
	"slices"
	"time"
)

// If a daemon exits during the handover of a mount, its confirmation decides which of the two processes continues.
// No record can be written atomically with that message. So both are recorded, and the one that does not continue exits.

const (
	// handoverExitTimeout bounds the wait for that exit.
	handoverExitTimeout  = 2 * time.Second
	handoverPollInterval = 5 * time.Millisecond
)

// HandOverMount assigns the records of AddMount, whose tokens are given by slot, from previous to successor, and then calls
// confirm. It must not run concurrently with Add or Remove.
func (r *Registry) HandOverMount(tokens map[int]uint64, previous, successor Process, confirm func() error) (err error) {
	for slot, token := range tokens {
		// On a full disk the handover continues without the second record.
		if temporarySlot, addErr := r.AddMount(previous, token); addErr == nil {
			defer func() { err = errors.Join(err, r.Remove(temporarySlot)) }()
		}
		if err := r.ReplaceMount(slot, successor, token); err != nil {
			return err
		}
	}
	return confirm()
}

// resolveHandovers returns records with one record for each session of a mount, if one of its processes runs.
func resolveHandovers(records []Session) []Session {
	deadline := time.Now().Add(handoverExitTimeout)
	byToken := map[uint64]Session{}
	var obsolete []Session
	for _, second := range records {
		if !second.IsMount || second.Token == 0 || uint32(second.Token) == revokedToken {
			continue
		}
		first, isFound := byToken[second.Token]
		if byToken[second.Token] = second; !isFound || first == second {
			continue
		}
		for first.Process.IsRunning() && second.Process.IsRunning() && time.Now().Before(deadline) {
			time.Sleep(handoverPollInterval)
		}
		if !first.Process.IsRunning() {
			obsolete = append(obsolete, first)
		} else if !second.Process.IsRunning() {
			obsolete = append(obsolete, second)
		}
	}
	isListed := map[Session]bool{}
	return slices.DeleteFunc(records, func(record Session) bool {
		isRepeated := record.IsMount && isListed[record]
		isListed[record] = true
		return isRepeated || slices.Contains(obsolete, record)
	})
}
