// Command ring compares a shared-memory ring with a Unix socket as the channel
// between a client and its daemon; see journal/daemon-speed.md. The server is a
// child process that does no work. Neither side spins.
//
//nolint:gosec // The ring is raw memory, and the system calls are raw as in the daemon.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	requestLength, replyLength = 160, 24
	ringLength                 = 1 << 16
	maxDepth                   = 256
)

// channel is one end of a byte stream. receiveBytes blocks in epoll, as a
// daemon that also has peer sockets must.
type channel interface {
	sendBytes(data []byte)
	receiveBytes(buffer []byte) int
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func checkResult[T any](result T, err error) T {
	checkError(err)
	return result
}

func transferBytes(trap uintptr, descriptor int, data []byte) int {
	length, _, errno := unix.RawSyscall(trap, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	if errno != 0 {
		log.Fatal(errno)
	}
	return int(length)
}

type poller int

func newPoller(descriptor int, events uint32) poller {
	epoll := checkResult(unix.EpollCreate1(0))
	checkError(unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events}))
	return poller(epoll)
}

func (p poller) waitForEvent() {
	var event unix.EpollEvent
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p), uintptr(unsafe.Pointer(&event)), 1, ^uintptr(0), 0, 0)
	}
}

type socketChannel struct {
	descriptor int
	poller
}

func (c *socketChannel) sendBytes(data []byte) {
	for len(data) > 0 {
		data = data[transferBytes(unix.SYS_WRITE, c.descriptor, data):]
	}
}

func (c *socketChannel) receiveBytes(buffer []byte) int {
	c.waitForEvent()
	return transferBytes(unix.SYS_READ, c.descriptor, buffer)
}

// ring has one writer and one reader. maxDepth keeps it from filling.
type ring struct {
	writeOffset atomic.Uint64
	_           [56]byte
	isSleeping  atomic.Bool
	_           [60]byte
	data        [ringLength]byte
}

// ringChannel wakes a sleeping reader through an edge-triggered eventfd, which is never read.
type ringChannel struct {
	input, output  *ring
	readOffset     uint64
	wakeDescriptor int
	poller
}

func (c *ringChannel) sendBytes(data []byte) {
	length := copy(c.output.data[c.output.writeOffset.Load()%ringLength:], data)
	copy(c.output.data[:], data[length:])
	c.output.writeOffset.Add(uint64(len(data)))
	if c.output.isSleeping.Swap(false) {
		increment := [8]byte{1}
		transferBytes(unix.SYS_WRITE, c.wakeDescriptor, increment[:])
	}
}

func (c *ringChannel) receiveBytes(buffer []byte) int {
	for c.input.writeOffset.Load() == c.readOffset {
		if c.input.isSleeping.Store(true); c.input.writeOffset.Load() == c.readOffset {
			c.waitForEvent()
		}
	}
	buffer = buffer[:c.input.writeOffset.Load()-c.readOffset]
	copy(buffer[copy(buffer, c.input.data[c.readOffset%ringLength:]):], c.input.data[:])
	c.readOffset += uint64(len(buffer))
	return len(buffer)
}

// openChannel returns end 0 or 1. descriptors holds two sockets, two eventfds and a memfd.
func openChannel(useRing bool, end int, descriptors []int) channel {
	if !useRing {
		return &socketChannel{descriptors[end], newPoller(descriptors[end], unix.EPOLLIN)}
	}
	memory := checkResult(unix.Mmap(descriptors[4], 0, int(unsafe.Sizeof([2]ring{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	rings := (*[2]ring)(unsafe.Pointer(&memory[0]))
	return &ringChannel{
		input: &rings[end], output: &rings[1-end],
		wakeDescriptor: descriptors[3-end], poller: newPoller(descriptors[2+end], unix.EPOLLIN|unix.EPOLLET),
	}
}

func serveRequests(c channel) {
	buffer := make([]byte, ringLength)
	for length := 0; ; length %= requestLength {
		if length += c.receiveBytes(buffer); length >= requestLength {
			c.sendBytes(buffer[:length/requestLength*replyLength])
		}
	}
}

// sendRequests keeps depth requests unanswered, in writes of at most batchLength.
// With a rate it pauses before each write. It returns the times from a write to the next read.
func sendRequests(c channel, rate float64, depth, batchLength int, duration time.Duration) (count int, waits []time.Duration) {
	buffer := make([]byte, ringLength)
	for start, sentCount, receivedLength := time.Now(), 0, 0; time.Since(start) < duration; count = receivedLength / replyLength {
		if rate > 0 {
			pause := unix.NsecToTimespec(int64(rand.ExpFloat64() * 1e9 / rate))
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&pause)), 0, 0)
		}
		sendTime := time.Now()
		for sentCount < count+depth {
			length := min(batchLength, count+depth-sentCount)
			c.sendBytes(buffer[:length*requestLength])
			sentCount += length
		}
		receivedLength += c.receiveBytes(buffer)
		waits = append(waits, time.Since(sendTime))
	}
	return count, waits
}

func main() {
	useRing := flag.Bool("ring", false, "use the ring instead of the socket")
	isServer := flag.Bool("server", false, "be the child process")
	rate := flag.Float64("rate", 0, "inverse of the mean pause between requests, per second; 0 saturates")
	depth := flag.Int("depth", 1, "unanswered requests, at most 256")
	batchLength := flag.Int("batch", maxDepth, "most requests in one write")
	duration := flag.Duration("duration", 2*time.Second, "measured time")
	flag.Parse()
	if *isServer {
		serveRequests(openChannel(*useRing, 1, []int{3, 4, 5, 6, 7}))
	}
	sockets := checkResult(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0))
	descriptors := append(sockets[:], checkResult(unix.Eventfd(0, 0)), checkResult(unix.Eventfd(0, 0)), checkResult(unix.MemfdCreate("ring", 0)))
	checkError(unix.Ftruncate(descriptors[4], int64(unsafe.Sizeof([2]ring{}))))
	server := exec.Command("/proc/self/exe", append(os.Args[1:], "-server")...)
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	for _, descriptor := range descriptors {
		server.ExtraFiles = append(server.ExtraFiles, os.NewFile(uintptr(descriptor), ""))
	}
	checkError(server.Start())
	count, waits := sendRequests(openChannel(*useRing, 0, descriptors), *rate, min(*depth, maxDepth), max(*batchLength, 1), *duration)
	checkError(server.Process.Kill())
	_ = server.Wait() // reports the kill
	slices.Sort(waits)
	serverCPU := server.ProcessState.UserTime() + server.ProcessState.SystemTime()
	fmt.Printf("ring=%v requests/s=%.0f p50=%v p99=%v server_cpu_per_request=%v\n",
		*useRing, float64(count)/duration.Seconds(), waits[len(waits)/2], waits[len(waits)*99/100], serverCPU/time.Duration(count))
}
