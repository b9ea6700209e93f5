package registry

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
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
	// Origins is empty unless the locks are held on behalf of path locks in OriginLockspace. Its keys are the values of ClientHandles.
	Origins         map[uint32]SavedOrigin
	OriginLockspace string
}

// SavedOrigin is a name that process PID holds.
type SavedOrigin struct {
	Name []byte
	Kind resource.Kind
	PID  int32
}

// SaveSessions replaces the file beside socketPath. It is not called concurrently.
func SaveSessions(socketPath string, sessions []SavedSession) error {
	return replaceSavedFile(socketPath+savedSuffix, sessions, len(sessions) == 0)
}

// replaceSavedFile only removes the file if isEmpty is set.
func replaceSavedFile(path string, value any, isEmpty bool) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if isEmpty {
		return nil
	}
	var content bytes.Buffer
	if err := gob.NewEncoder(&content).Encode(value); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = content.WriteTo(file)
	return errors.Join(err, file.Close())
}

func decodeSavedFile(path string, value any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return gob.NewDecoder(file).Decode(value)
}

// readSavedSessions returns the current entries by Token. A missing or incomplete file has none.
func readSavedSessions(path string, hasFlagValue map[uint64]bool) map[uint64]*SavedSession {
	var sessions []*SavedSession
	if decodeSavedFile(path, &sessions) != nil {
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
