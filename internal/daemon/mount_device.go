package daemon

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// maxDeferredUnlockCount bounds the memory for a killed mount that does not exit. Beyond it, /proc shows the closes.
const maxDeferredUnlockCount = 4096

// mountDevice is the daemon's descriptor of a mount's FUSE device. Once the mount's process is killed or has exited, the
// daemon fails the requests and drops the cached pages, which mappings would otherwise show after other nodes write.
type mountDevice struct {
	// takeOver is called when the process has exited. The end of the pipe shows earlier that it is killed.
	takeOver  func()
	hasExited atomic.Bool
	// pagesDropped and aborted are closed after DropPages, and after the connection or the use of the device has ended.
	pagesDropped, aborted chan struct{}
	// reportEmptyCache says that the mount has stopped in order, so that its locks end with its process.
	reportEmptyCache context.CancelFunc
	cacheEmptied     <-chan struct{}
	// release closes the device once the pages are dropped.
	release context.CancelFunc

	mutex sync.Mutex
	// handleUnlock is nil until all messages of the mount are read. deferredUnlocks has the requests until then.
	handleUnlock    func(fusedev.Unlock)
	deferredUnlocks []fusedev.Unlock
}

// receiveMountDevice takes the descriptors of a Device message from link.
func receiveMountDevice(ctx context.Context, link *mountlink.Conn) (*mountDevice, error) {
	descriptors, err := link.TakeDescriptors(3)
	if err != nil {
		return nil, err
	}
	ctx, release := context.WithCancel(ctx)
	// A read from a blocking descriptor would not end when it is closed.
	if err := errors.Join(unix.SetNonblock(descriptors[0], true), unix.SetNonblock(descriptors[2], true)); err != nil {
		release()
	}
	nodeTable, exitPipe := os.NewFile(uintptr(descriptors[1]), "node table"), os.NewFile(uintptr(descriptors[2]), "pipe")
	exited, signalExit := context.WithCancel(context.Background())
	endWait := func() { signalExit(); _ = exitPipe.Close() }
	device := &mountDevice{release: release, pagesDropped: make(chan struct{}), aborted: make(chan struct{})}
	emptied, reportEmptyCache := context.WithCancel(context.Background())
	device.cacheEmptied, device.reportEmptyCache = emptied.Done(), reportEmptyCache
	device.takeOver = func() { device.hasExited.Store(true); endWait() }
	context.AfterFunc(ctx, endWait)
	// Not in Daemon.goroutines: the descriptors come from another process, and calls on them may block.
	go func() {
		defer close(device.aborted)
		defer nodeTable.Close()
		_, _ = exitPipe.Read(make([]byte, 1)) // Nothing is written.
		// The descriptor becomes a file only now, because the runtime's poller would wake for each request of the mount.
		device.serve(ctx, exited, os.NewFile(uintptr(descriptors[0]), "FUSE device"), nodeTable)
	}()
	return device, nil
}

func (d *mountDevice) serve(ctx, exited context.Context, device, nodeTable *os.File) {
	if ctx.Err() != nil && !d.hasExited.Load() { // The mount, or its successor, may be running.
		_ = device.Close()
		close(d.pagesDropped)
		return
	}
	go func() {
		_ = fusedev.DropPages(device, nodeTable, d.cacheEmptied) // It fails only if the mount has sent other descriptors.
		close(d.pagesDropped)
		<-exited.Done()
		fusedev.ResendRequests(device) // A thread may have read one before it ended.
		<-ctx.Done()
		_ = device.SetReadDeadline(time.Now()) // Unlike Close, this lets the last reply be written.
	}()
	_ = fusedev.RejectRequests(device, d.forwardUnlock) // Every error ends the use of the device.
	<-d.pagesDropped
	_ = device.Close()
}

func (d *mountDevice) forwardUnlock(unlock fusedev.Unlock) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case d.handleUnlock != nil:
		d.handleUnlock(unlock)
	case len(d.deferredUnlocks) < maxDeferredUnlockCount:
		d.deferredUnlocks = append(d.deferredUnlocks, unlock)
	default:
		d.release()
	}
}

// watchUnlocks passes each past and future close and unlock to handleUnlock, until the use of the device has ended.
func (d *mountDevice) watchUnlocks(handleUnlock func(fusedev.Unlock)) {
	d.mutex.Lock()
	for _, unlock := range d.deferredUnlocks {
		handleUnlock(unlock)
	}
	d.handleUnlock, d.deferredUnlocks = handleUnlock, nil
	d.mutex.Unlock()
	<-d.aborted
}
