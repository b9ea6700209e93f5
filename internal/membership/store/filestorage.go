package store

import (
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

const (
	// FileName is the name of the database in a node's data directory.
	FileName = "membership.db"
	// damagedSuffix ends the name under which a damaged database is kept once it is replaced.
	damagedSuffix = ".damaged"
	// formatVersion is the version of the stored format that this release writes. It
	// also reads the earlier ones, which have a subset of the fields and longer texts for the tables of shards.
	formatVersion = 6
	// maxFormatLength bounds the digits of a format version. A longer value is damage.
	maxFormatLength = 4

	fileLockTimeout = time.Second
)

var (
	bucketName      = []byte("membership")
	childBucketName = []byte("unused")
	formatKey       = []byte("format")
	stateKey        = []byte("state")
	originKey       = []byte("origin")
	checksumKey     = []byte("checksum")

	// ErrDamaged is wrapped by the error of a Load that found an unreadable file.
	ErrDamaged     = errors.New("the file is damaged")
	errInUse       = errors.New("it is in use by another process")
	errLaterFormat = errors.New("a later release wrote it")
)

// File is the Storage in a data directory, on which it holds a lock.
//
// bbolt trusts its pages, so the file that was found is only read. The first
// Save replaces it with a new one, which also migrates the format.
type File struct {
	path      string
	directory *os.File
	// mutex lets Repair run beside Save and Close.
	mutex sync.Mutex
	// savedData is the encoded state of the last Save, or nil if that failed.
	savedData []byte
	// bootRecordPath goes with savedData.
	bootRecordPath string
	// database is nil before the first Save, and after a failed one.
	database  *bbolt.DB
	isDamaged bool
	// stamp describes the last Save, or is nil if there is none or it failed.
	stamp *stamp
	// version is that of the last state that was loaded or saved.
	version stateVersion
	// credentialCipher is nil without SetClusterKey.
	credentialCipher cipher.AEAD
	otherCiphers     []cipher.AEAD
	// sealedConfigs spares the next Save the encryption for each member that the last one had.
	sealedConfigs convertedConfigs
}

// OpenFile creates dataDirectory if necessary, and locks it.
func OpenFile(dataDirectory string) (*File, error) {
	if err := os.MkdirAll(dataDirectory, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(dataDirectory)
	if err != nil {
		return nil, err
	}
	// Other errors come from a file system that cannot lock directories. bbolt's lock on the file remains.
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return nil, errors.Join(fmt.Errorf("open %s: %w", dataDirectory, errInUse), directory.Close())
	}
	return &File{path: filepath.Join(dataDirectory, FileName), directory: directory}, nil
}

// syncPath makes a file, or the names in a directory, durable. It skips a path that the process may not read.
func syncPath(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func computeChecksum(data []byte) uint32 {
	// MakeTable builds the table once, on first use, so that no other command pays for it.
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}

func encodeChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(nil, computeChecksum(data))
}

// callGuarded turns into an error the panic or memory fault with which bbolt meets a damaged file.
func callGuarded(function func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("it is truncated or has an invalid page (%v)", cause)
		}
	}()
	return function()
}

// Load implements Storage.
func (s *File) Load() (*State, error) {
	var stored *State
	err := callGuarded(func() (err error) {
		stored, err = s.readDatabase()
		return err
	})
	switch {
	case err == nil || errors.Is(err, fs.ErrNotExist):
		stored, _ = s.convertDevices(stored, nil, s.unsealCredentials)
		return stored, nil
	case errors.Is(err, bolterrors.ErrTimeout):
		err = errInUse
	case indicatesDamage(err):
		s.isDamaged = true
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil, fmt.Errorf("read %s: %w", s.path, err)
}

// indicatesDamage reports whether err blames the file's content or its blocks, and not, say, its permissions.
func indicatesDamage(err error) bool {
	if systemError, isSystemError := errors.AsType[unix.Errno](err); isSystemError {
		return systemError == unix.EIO || systemError == unix.EUCLEAN || systemError == unix.EBADMSG
	}
	return !errors.Is(err, errLaterFormat)
}

func (s *File) readDatabase() (stored *State, err error) {
	if info, err := os.Stat(s.path); err == nil && info.Size() == 0 {
		return nil, errors.New("it is empty")
	}
	database, err := bbolt.Open(s.path, 0, &bbolt.Options{ReadOnly: true, Timeout: fileLockTimeout})
	if err != nil {
		return nil, err
	}
	defer database.Close()
	err = database.View(func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(bucketName)
		if bucket == nil && transaction.ID() <= 1 {
			return nil // Format 1 created the file before there was a state to save.
		} else if bucket == nil {
			return errors.New("it has no state")
		}
		data := bucket.Get(stateKey)
		if err := checkFormat(bucket.Get(formatKey)); err != nil {
			return err
		}
		if !bytes.Equal(bucket.Get(checksumKey), encodeChecksum(data)) {
			return errors.New("its checksum does not match")
		}
		if stored, err = codec.DecodeJSON[State](data); err == nil {
			checksum, origin, recordPath := computeChecksum(data), bucket.Get(originKey), getBootRecordPath(s.path, stored)
			provenance, isConfirmed := confirmLastWrite(recordPath, s.path, checksum, origin)
			if !isConfirmed {
				provenance = checkBootRecord(recordPath, s.path, readProvenance(s.path, checksum, origin))
			}
			stored.Provenance, s.version = provenance, stateVersion{checksum, provenance}
		}
		return err
	})
	return stored, err
}

func checkFormat(format []byte) error {
	version, err := strconv.Atoi(string(format[:min(len(format), maxFormatLength)]))
	if err != nil || version < 1 || len(format) > maxFormatLength {
		return errors.New("it has no valid format version")
	}
	if version > formatVersion {
		return fmt.Errorf("%w: it has format version %q, and this release reads 1 to %d",
			errLaterFormat, format, formatVersion)
	}
	return nil
}

// Save implements Storage.
func (s *File) Save(stored *State) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isRetired := stored.Log != nil && replicated.GetAppointmentVersion(stored.Log.VoterID) <= stored.RetiredVersion
	if isRetired {
		s.sealedConfigs = nil
	}
	stored, s.sealedConfigs = s.convertDevices(stored, s.sealedConfigs, func(device fence.Device, aead cipher.AEAD) (fence.Device, bool) {
		sealed, hasChanged := device.SealCredentials(aead)
		if isRetired { // The voters have later logs, so no fence needs these credentials.
			sealed.SealedParameters, hasChanged = nil, true
		}
		return sealed, hasChanged
	})
	if isRetired {
		s.sealedConfigs = nil
	}
	s.savedData, s.bootRecordPath = codec.EncodeJSON(stored), getBootRecordPath(s.path, stored)
	err := s.saveData(s.savedData, stored.Provenance)
	if err != nil {
		s.savedData = nil
	}
	return err
}

// Repair repeats the last Save if another program has changed the file or its attributes since.
func (s *File) Repair() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.savedData == nil || s.isIntact() {
		return nil
	}
	return s.saveData(s.savedData, s.version.provenance)
}

func (s *File) saveData(data []byte, provenance Provenance) error {
	if !s.isIntact() {
		s.abandonDatabase()
	}
	s.stamp = nil
	next := stateVersion{computeChecksum(data), provenance}
	_ = announceWrite(s.path, s.bootRecordPath, s.version, next) // Its failure only lowers the provenance.
	err := callGuarded(func() error {
		if s.database == nil {
			return s.replaceDatabase(data)
		}
		return writeDatabase(s.database, data)
	})
	if err != nil {
		return fmt.Errorf("write %s: %w", s.path, err)
	}
	s.version = next
	if written, err := newStamp(s.path, next.checksum); err == nil {
		writeBootRecord(s.bootRecordPath, written.File)
		written.Provenance, written.HasBootRecord = provenance, true
		s.stamp = &written
		_ = written.write(s.path) // The state is durable without it.
	}
	_ = os.Remove(s.path + markerSuffix)
	return nil
}

// isIntact reports whether the last Save succeeded, and nothing has changed or replaced the file since.
func (s *File) isIntact() bool {
	if s.stamp == nil {
		return false
	}
	actual, err := identifyFile(s.path, s.stamp.File.StateChecksum)
	return err == nil && actual == s.stamp.File
}

// abandonDatabase does not wait for the close, since a panic can leave bbolt's mutexes locked.
func (s *File) abandonDatabase() {
	if s.database != nil {
		go s.database.Close()
		s.database = nil
	}
}

// replaceDatabase atomically replaces the file with a new one that holds data.
func (s *File) replaceDatabase(data []byte) (err error) {
	temporaryPath := s.path + ".new"
	if err := os.RemoveAll(temporaryPath); err != nil {
		return err
	}
	// Only the owner may read the file: a voter's holds the members' fence credentials.
	s.database, err = bbolt.Open(temporaryPath, 0o600, &bbolt.Options{Timeout: fileLockTimeout})
	if err != nil {
		return err
	}
	if err := writeDatabase(s.database, data); err != nil {
		return err
	}
	if s.isDamaged {
		s.isDamaged = false
		_ = os.Rename(s.path, s.path+damagedSuffix) // It is kept only for diagnosis.
	}
	if err := os.Rename(temporaryPath, s.path); err != nil {
		return err
	}
	return errors.Join(s.directory.Sync(), syncPath(filepath.Join(s.directory.Name(), "..")))
}

func writeDatabase(database *bbolt.DB, data []byte) error {
	return database.Update(func(transaction *bbolt.Tx) error {
		bucket, err := transaction.CreateBucketIfNotExists(bucketName)
		if err != nil {
			return err
		}
		// bbolt would copy a small bucket without a child to the Go heap, where callGuarded cannot contain a damaged offset.
		if _, err = bucket.CreateBucketIfNotExists(childBucketName); err != nil {
			return err
		}
		if bucket.Get(originKey) == nil {
			err = bucket.Put(originKey, describeOrigin(database.Path()))
		}
		return errors.Join(err,
			bucket.Put(formatKey, []byte(strconv.Itoa(formatVersion))),
			bucket.Put(stateKey, data),
			bucket.Put(checksumKey, encodeChecksum(data)))
	})
}

// Close implements Storage.
func (s *File) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.savedData = nil
	var err error
	if s.isIntact() {
		s.stamp.IsClosed = true
		_ = s.stamp.write(s.path) // The state is durable without it.
		err = s.database.Close()
	} else {
		s.abandonDatabase()
	}
	// A child process that is between fork and exec shares the descriptor, so a close alone may not unlock.
	_ = unix.Flock(int(s.directory.Fd()), unix.LOCK_UN)
	return errors.Join(err, s.directory.Close())
}
