package membership

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

const (
	// FileName is the name of the database in a node's data directory.
	FileName = "membership.db"
	// formatVersion is the version of the stored format that this release reads and writes.
	formatVersion = 1

	fileLockTimeout = time.Second
)

var (
	bucketName  = []byte("membership")
	formatKey   = []byte("format")
	stateKey    = []byte("state")
	checksumKey = []byte("checksum")
)

// StoredState is everything that a node keeps on disk. It is immutable and is always replaced as a whole.
type StoredState struct {
	ClusterID  string `json:"cluster_id"`
	Node       uint32 `json:"node"`
	Generation uint32 `json:"generation"`
	// Epoch is the highest epoch that the node has seen.
	Epoch uint32 `json:"epoch"`
	// Voters are the last known voters, which the node contacts beside the seeds.
	Voters []Peer `json:"voters"`
	// RetiredVersion is the latest state version known to have no use for the node as a voter.
	RetiredVersion uint64 `json:"retired_version,omitempty"`
	// Witness lets an only voter check its disk against this one.
	Witness witnessRecord `json:"witness,omitzero"`
	// Log is nil on a node that is not a voter and has not recently been one.
	Log *raftLog `json:"log,omitempty"`
}

func (s *StoredState) validate() error {
	if s.Log == nil {
		return nil
	}
	return s.Log.validate()
}

func (s *StoredState) checkOwner(clusterID string, node uint32) error {
	if s.ClusterID != clusterID || s.Node != node {
		return fmt.Errorf("the data directory belongs to node %d of cluster %q, not to node %d of cluster %q",
			s.Node, s.ClusterID, node, clusterID)
	}
	return nil
}

// Storage holds one StoredState.
type Storage interface {
	// Load returns nil if nothing has been saved.
	Load() (*StoredState, error)
	// Save replaces the state atomically, and returns once it is durable.
	Save(*StoredState) error
	Close() error
}

// fileStorage is the Storage in a data directory. It holds a lock on its file.
type fileStorage struct{ database *bbolt.DB }

func openFileStorage(dataDirectory string) (*fileStorage, error) {
	if err := os.MkdirAll(dataDirectory, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(dataDirectory, FileName)
	// Only the owner may read the file: a voter's holds the members' fence credentials.
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: fileLockTimeout})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("%s is in use by another process", path)
	} else if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	if err := errors.Join(syncDirectory(dataDirectory), syncDirectory(filepath.Join(dataDirectory, ".."))); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &fileStorage{database: database}, nil
}

// syncDirectory makes the names in path durable. It skips a directory that the process may not read.
func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if errors.Is(err, os.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func computeChecksum(data []byte) []byte {
	// MakeTable builds the table once, on first use, so that no other command pays for it.
	return binary.BigEndian.AppendUint32(nil, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))
}

func (s *fileStorage) Load() (stored *StoredState, err error) {
	err = s.database.View(func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(bucketName)
		if bucket == nil {
			return nil
		}
		if format := string(bucket.Get(formatKey)); format != strconv.Itoa(formatVersion) {
			return fmt.Errorf("it has format version %q, and this release reads version %d", format, formatVersion)
		}
		data := bucket.Get(stateKey)
		if !bytes.Equal(bucket.Get(checksumKey), computeChecksum(data)) {
			return errors.New("its checksum does not match; delete the file, and the node catches up from the others")
		}
		stored, err = decodeJSON[StoredState](data)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", s.database.Path(), err)
	}
	return stored, nil
}

func (s *fileStorage) Save(stored *StoredState) error {
	data := encodeJSON(stored)
	return s.database.Update(func(transaction *bbolt.Tx) error {
		bucket, err := transaction.CreateBucketIfNotExists(bucketName)
		if err != nil {
			return err
		}
		return errors.Join(
			bucket.Put(formatKey, []byte(strconv.Itoa(formatVersion))),
			bucket.Put(stateKey, data),
			bucket.Put(checksumKey, computeChecksum(data)))
	})
}

func (s *fileStorage) Close() error { return s.database.Close() }
