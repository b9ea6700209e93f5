package registry

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io/fs"
	"os"
	"time"
)

// A file beside the socket has the locks of the sessions whose clients may be unable to replay them.

const savedSuffix = ".locks"

// SavedSession is what a daemon knew of a session's locks. Later releases decode it with encoding/gob.
type SavedSession struct {
	// Token is that of the session's record, and ClientToken the one that its client knows. They differ if the client
	// has missed an earlier restart. ClientHandles then has the handles that it knows, by those in Replays.
	Token, ClientToken uint64
	ClientHandles      map[uint32]uint32
	// Replays holds frames of the client protocol.
	Replays []byte
	// Stamp is zero if the daemon had stopped. Otherwise the entry is current only while the session's IdleFlag has it.
	Stamp uint64
	// FailureTimeout bounds the client's last lease. It is zero if this daemon has sent it none.
	FailureTimeout time.Duration
}

// SaveSessions replaces the file beside socketPath. It is not called concurrently.
func SaveSessions(socketPath string, sessions []SavedSession) error {
	path := socketPath + savedSuffix
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(sessions) == 0 {
		return nil
	}
	var content bytes.Buffer
	if err := gob.NewEncoder(&content).Encode(sessions); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = content.WriteTo(file)
	return errors.Join(err, file.Close())
}

// readSavedSessions returns the current entries by Token. A missing or incomplete file has none.
func readSavedSessions(path string, hasFlagValue map[uint64]bool) map[uint64]*SavedSession {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	var sessions []*SavedSession
	if gob.NewDecoder(file).Decode(&sessions) != nil {
		return nil
	}
	current := map[uint64]*SavedSession{}
	for _, session := range sessions {
		if session.Stamp == 0 || hasFlagValue[session.Stamp] {
			current[session.Token] = session
		}
	}
	return current
}

// TakeSavedSessions returns what an earlier daemon has saved, by the tokens of ListInheritedSessions. It follows OpenMirror.
func (r *Registry) TakeSavedSessions() (sessions map[uint64]*SavedSession) {
	sessions, r.saved = r.saved, nil
	return sessions
}
