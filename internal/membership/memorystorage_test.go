package membership

import (
	"sync/atomic"

	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// memoryStorage is a Storage for simulations and tests. Its zero value is an empty disk.
type memoryStorage struct{ state atomic.Pointer[store.State] }

// Load implements Storage.
func (s *memoryStorage) Load() (*store.State, error) { return s.state.Load(), nil }

// Save implements Storage. Saving nil empties the disk.
func (s *memoryStorage) Save(stored *store.State) error {
	s.state.Store(stored)
	return nil
}

// Close implements Storage. The state stays available.
func (s *memoryStorage) Close() error { return nil }
