package main

import (
	"errors"
	"fmt"
	"sync"
)

var errStaleWriter = errors.New("stale writer")

// object is a stored value with the sequence number of its writer. A durable
// store must save the two in one atomic write.
type object struct {
	content  string
	sequence uint64
}

// store stands for a storage server. It knows nothing about locks: it only
// refuses a sequence number below the highest that it has seen for the name.
type store struct {
	mutex   sync.Mutex
	objects map[string]object
}

func newStore() *store { return &store{objects: map[string]object{}} }

// raiseSequence checks sequence and records it. An equal number is the same
// holder again. The caller holds the mutex.
func (s *store) raiseSequence(name string, sequence uint64) (object, error) {
	current := s.objects[name]
	if sequence < current.sequence {
		return object{}, fmt.Errorf("%w: sequence %d is below %d", errStaleWriter, sequence, current.sequence)
	}
	current.sequence = sequence
	s.objects[name] = current
	return current, nil
}

// readObject is the read of an exclusive holder. It records sequence too, or a
// stale write could arrive between this holder's read and its write.
func (s *store) readObject(name string, sequence uint64) (string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current, err := s.raiseSequence(name, sequence)
	return current.content, err
}

func (s *store) writeObject(name, content string, sequence uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, err := s.raiseSequence(name, sequence); err != nil {
		return err
	}
	s.objects[name] = object{content, sequence}
	return nil
}
