package config

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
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
func (k Key) Write(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(hex.EncodeToString(k[:]) + "\n")
	return errors.Join(err, file.Close())
}

// ReadKey reads the key at path. It refuses a file that every user can access.
func ReadKey(path string) (Key, error) {
	content, mode, err := readSmallFile(path)
	if err != nil {
		return Key{}, fmt.Errorf("read the cluster key: %w", err)
	}
	if mode.Perm()&0o007 != 0 {
		return Key{}, fmt.Errorf("cluster key %s has mode %04o, which gives every user access: run chmod 600 on it",
			path, mode.Perm())
	}
	decoded, err := hex.DecodeString(strings.Trim(string(content), "\ufeff \t\r\n"))
	if err != nil || len(decoded) != len(Key{}) {
		return Key{}, fmt.Errorf("cluster key %s is invalid: expected %d hexadecimal digits", path, 2*len(Key{}))
	}
	return Key(decoded), nil
}
