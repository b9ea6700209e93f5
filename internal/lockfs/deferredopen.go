package lockfs

import "sync"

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

// getHandleDescriptor opens the source for opened if that has been deferred.
func (fs *fileSystem) getHandleDescriptor(opened *handle) (descriptor int, err error) {
	open := opened.deferred
	if open == nil {
		return opened.descriptor, nil
	}
	open.mutex.Lock()
	defer open.mutex.Unlock()
	if opened.descriptor == noDescriptor && !open.isClosed {
		err = open.user.runOnOwnThread(func() (err error) {
			opened.descriptor, err = fs.openDescriptor(opened.node, uint32(open.flags))
			return err
		})
	}
	return opened.descriptor, err
}

// closeHandle precedes the end of the reference of opened to its node.
func (fs *fileSystem) closeHandle(opened *handle) {
	if open := opened.deferred; open != nil {
		open.mutex.Lock()
		defer open.mutex.Unlock()
		open.isClosed = true
	}
	fs.closeOpenDescriptor(opened.node, opened.descriptor)
}
