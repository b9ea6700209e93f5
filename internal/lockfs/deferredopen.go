package lockfs

import (
	"sync"

	"golang.org/x/sys/unix"
)

// The kernel serves most reads of a cached file itself, and each open of a network source is a round trip. So a
// handle may open the source only for its first request.

// deferredOpen is the part of a handle that has started without a descriptor.
type deferredOpen struct {
	// mutex guards handle.descriptor and isClosed.
	mutex    sync.Mutex
	isClosed bool
	flags    int
	user     credentials
}

// getDescriptor opens the source if that has been deferred.
func (h *handle) getDescriptor() (descriptor int, err error) {
	open := h.deferred
	if open == nil {
		return h.descriptor, nil
	}
	open.mutex.Lock()
	defer open.mutex.Unlock()
	if h.descriptor == noDescriptor && !open.isClosed {
		finished := make(chan error)
		go func() { // The calling thread may have the credentials of another user.
			finished <- open.user.run(func() (err error) {
				h.descriptor, err = unix.Open(h.node.getPath(), open.flags, 0)
				return err
			})
		}()
		err = <-finished
	}
	return h.descriptor, err
}

// close precedes the end of the handle's reference to its node.
func (h *handle) close() {
	if open := h.deferred; open != nil {
		open.mutex.Lock()
		defer open.mutex.Unlock()
		open.isClosed = true
	}
	closeDescriptor(h.descriptor)
}
