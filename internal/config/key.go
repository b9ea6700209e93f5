package config

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
)

// Key is the secret that all nodes of a cluster share.
type Key [32]byte

// NewKey returns a random key.
func NewKey() (key Key) {
	_, _ = rand.Read(key[:]) // never fails
	return key
}

// GetClusterID returns the public identifier of the cluster that has this key.
func (k Key) GetClusterID() string {
	digest := sha256.Sum256(append([]byte("loftlock cluster ID"), k[:]...))
	return hex.EncodeToString(digest[:8])
}

// Format implements fmt.Formatter, and keeps the key out of logs.
func (Key) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, "(cluster key)") }

// Write stores the key in a new file that only its owner can read.
func (k Key) Write(path string) error { return Keyring{k}.Write(path) }

// maxKeyCount keys are in use during a rotation.
const maxKeyCount = 2

// Keyring is the content of a key file. A node authenticates itself and encrypts with the first key, and accepts all.
type Keyring []Key

// ListOtherKeys returns the keys that the node only accepts.
func (r Keyring) ListOtherKeys() (keys [][]byte) {
	for _, key := range r[1:] {
		keys = append(keys, key[:])
	}
	return keys
}

// ListIDs returns a public prefix of each key's ID.
func (r Keyring) ListIDs() (ids []string) {
	const prefixLength = 8
	for _, key := range r {
		ids = append(ids, key.GetClusterID()[:prefixLength])
	}
	return ids
}

// FormatIDs returns the result of ListIDs, separated by commas. It is empty for a single key.
func (r Keyring) FormatIDs() string {
	if len(r) == 1 {
		return ""
	}
	return strings.Join(r.ListIDs(), ",")
}

// CanConnect reports whether this node and a peer whose ListIDs returns peerIDs accept each other's first key.
func (r Keyring) CanConnect(peerIDs []string) bool {
	ids := r.ListIDs()
	return slices.Contains(peerIDs, ids[0]) && slices.Contains(ids, peerIDs[0])
}

// Write stores the keys in a new file that only its owner can read.
func (r Keyring) Write(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	var content []byte
	for _, key := range r {
		content = append(hex.AppendEncode(content, key[:]), '\n')
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// ReadKey returns the first key of ReadKeyring.
func ReadKey(path string) (Key, error) {
	keys, err := ReadKeyring(path)
	if err != nil {
		return Key{}, err
	}
	return keys[0], nil
}

// ReadKeyring reads the keys at path, one on each line. It refuses a file that every user can access.
func ReadKeyring(path string) (keys Keyring, err error) {
	content, mode, err := readSmallFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster key: %w", err)
	}
	if mode.Perm()&0o007 != 0 {
		return nil, fmt.Errorf("cluster key %s has mode %04o, which gives every user access: run chmod 600 on it",
			path, mode.Perm())
	}
	lines := strings.Fields(strings.ReplaceAll(string(content), "\ufeff", " "))
	for _, line := range lines {
		if decoded, err := hex.DecodeString(line); err == nil && len(decoded) == len(Key{}) {
			keys = append(keys, Key(decoded))
		}
	}
	if len(keys) != len(lines) || len(keys) == 0 || len(keys) > maxKeyCount {
		return nil, fmt.Errorf("cluster key %s is invalid: expected a line of %d hexadecimal digits, or %d such lines during a rotation",
			path, 2*len(Key{}), maxKeyCount)
	}
	return keys, nil
}
