package transport

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
	"github.com/lofthouse-pictures/loftlock/internal/sys/eventloop"
)

const (
	subjectVariable    = "LOFTLOCK_TRANSPORT_SUBJECT"
	benchmarkPeerCount = 1000
	bulkLength         = 64 << 10
	messageLength      = 64
	messageCount       = 5000
	// messageInterval is one node's share of the studio load.
	messageInterval = 400 * time.Microsecond
	// idleDuration spans one period of Go's default TCP keepalive.
	idleDuration = 17 * time.Second
)

func TestMain(m *testing.M) {
	if os.Getenv(subjectVariable) != "" {
		runSubject()
	}
	m.Run()
}

// countingEndpoint sends zeros, and counts or echoes what it receives.
type countingEndpoint struct {
	isEcho         bool
	unsentLengths  map[view.MemberID]int
	readyPeers     []view.MemberID
	receivedLength *int
}

func newCountingEndpoint(isEcho bool, receivedLength *int) *countingEndpoint {
	return &countingEndpoint{isEcho: isEcho, unsentLengths: map[view.MemberID]int{}, receivedLength: receivedLength}
}

func (e *countingEndpoint) queueOutput(peer view.MemberID, length int) {
	e.unsentLengths[peer] += length
	e.readyPeers = append(e.readyPeers, peer)
}

func (e *countingEndpoint) ResetConnection(view.MemberID)     {}
func (e *countingEndpoint) HasOutput(peer view.MemberID) bool { return e.unsentLengths[peer] > 0 }

func (e *countingEndpoint) Receive(peer view.MemberID, data []byte) error {
	if *e.receivedLength += len(data); e.isEcho {
		e.queueOutput(peer, len(data))
	}
	return nil
}

func (e *countingEndpoint) TakeReadyPeers() []view.MemberID {
	ready := e.readyPeers
	e.readyPeers = ready[:0]
	return ready
}

func (e *countingEndpoint) ReadOutput(peer view.MemberID, buffer []byte) int {
	count := min(len(buffer), e.unsentLengths[peer])
	e.unsentLengths[peer] -= count
	clear(buffer[:count])
	return count
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func listenForBenchmark() *Transport {
	return mustSucceed(Listen(Options{
		ClusterKey: []byte("the key"), ListenAddress: "127.0.0.1:0", AcknowledgeTimeout: 2 * time.Second, Logger: slog.Default(),
	}))
}

// subjectSettings is the subject's first input. Each later line makes it send one byte to every member.
type subjectSettings struct {
	Self view.MemberID
	View *view.View
}

// runSubject is the measured process: the daemon's runtime settings, loop and
// transport, with an echo on the lock and membership channels.
func runSubject() {
	eventloop.DedicateProcess(eventloop.MaxHeapSlackBytes)
	loop, port := mustSucceed(eventloop.New()), listenForBenchmark()
	fmt.Println(port.Addr())
	input := bufio.NewReader(os.Stdin)
	var settings subjectSettings
	mustSucceed(0, json.Unmarshal(mustSucceed(input.ReadBytes('\n')), &settings))
	mesh, endpoint := NewMesh(MeshOptions{Transport: port, Loop: loop, Logger: slog.Default()}), newCountingEndpoint(true, new(int))
	mesh.Start(endpoint, settings.Self, settings.View)
	port.Serve(map[Channel]Handler{ChannelLock: mesh.HandleConnection, ChannelMembership: func(_ context.Context, conn *Conn) {
		_, _ = io.CopyBuffer(conn, conn, make([]byte, 4*messageLength))
	}})
	fmt.Println("ready")
	go func() {
		for _, err := input.ReadByte(); err == nil; _, err = input.ReadByte() {
			loop.Post(func() {
				for _, member := range settings.View.Members {
					endpoint.queueOutput(member.ID, 1)
				}
			})
		}
		os.Exit(0)
	}()
	for {
		loop.Wait(eventloop.NoDeadline)
		loop.Dispatch()
		mesh.SendOutput()
		loop.Flush()
	}
}

// subject controls the process of runSubject.
type subject struct {
	member    view.Member
	directory string // in /proc
	input     io.Writer
	output    *bufio.Reader
}

// startSubject confines the process to one processor.
func startSubject(b *testing.B, id view.MemberID) *subject {
	command := exec.Command(os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), subjectVariable+"=1"), os.Stderr
	input, output := mustSucceed(command.StdinPipe()), bufio.NewReader(mustSucceed(command.StdoutPipe()))
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, single unix.CPUSet
	mustSucceed(0, unix.SchedGetaffinity(0, &allowed))
	for index := 0; single.Count() == 0; index++ {
		if allowed.IsSet(index) {
			single.Set(index)
		}
	}
	mustSucceed(0, unix.SchedSetaffinity(0, &single))
	mustSucceed(0, command.Start())
	mustSucceed(0, unix.SchedSetaffinity(0, &allowed))
	b.Cleanup(func() { _, _ = input.Close(), command.Wait() })
	member := view.Member{ID: id, Address: strings.TrimSpace(mustSucceed(output.ReadString('\n')))}
	return &subject{member: member, directory: fmt.Sprint("/proc/", command.Process.Pid), input: input, output: output}
}

func (s *subject) sendView(members []view.Member) {
	mustSucceed(0, json.NewEncoder(s.input).Encode(subjectSettings{Self: s.member.ID, View: &view.View{Epoch: 1, Members: members}}))
	mustSucceed(s.output.ReadString('\n'))
}

// usage is the subject's resource use up to one moment.
type usage struct {
	time                                         time.Time
	cpuMicroseconds, residentBytes, segmentCount float64
}

func (s *subject) readUsage() usage {
	result := usage{time: time.Now()}
	for _, path := range mustSucceed(filepath.Glob(s.directory + "/task/*/schedstat")) {
		var nanoseconds float64
		mustSucceed(fmt.Sscan(string(mustSucceed(os.ReadFile(path))), &nanoseconds))
		result.cpuMicroseconds += nanoseconds / 1e3
	}
	_, field, _ := strings.Cut(string(mustSucceed(os.ReadFile(s.directory+"/status"))), "RssAnon:")
	mustSucceed(fmt.Sscan(field, &result.residentBytes))
	result.residentBytes *= 1024
	// This process has the other end of each of the subject's connections.
	for descriptor := range 4 * benchmarkPeerCount {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			result.segmentCount += float64(info.Segs_in + info.Segs_out)
		}
	}
	return result
}

// measureConnections reports the cost of connect, and then that of traffic and of silence.
// exchange sends length bytes from each of the peers first to end-1 and waits for their echo.
func (s *subject) measureConnections(b *testing.B, connect func(), exchange func(first, end, length int)) {
	start := s.readUsage()
	start.time = time.Now()
	connect()
	connected := s.readUsage()
	exchange(0, benchmarkPeerCount, bulkLength)
	loaded := s.readUsage()
	for range messageCount {
		index := rand.N(benchmarkPeerCount)
		exchange(index, index+1, messageLength)
		_ = unix.Nanosleep(&unix.Timespec{Nsec: int64(messageInterval)}, nil)
	}
	end := s.readUsage()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(connected.time.Sub(start.time).Seconds()*1e3, "connect-ms")
	b.ReportMetric((connected.cpuMicroseconds-start.cpuMicroseconds)/benchmarkPeerCount, "connect-cpu-µs/peer")
	b.ReportMetric((connected.segmentCount-start.segmentCount)/benchmarkPeerCount, "connect-segments/peer")
	b.ReportMetric((connected.residentBytes-start.residentBytes)/benchmarkPeerCount, "connected-B/peer")
	b.ReportMetric((loaded.cpuMicroseconds-connected.cpuMicroseconds)/benchmarkPeerCount, "bulk-cpu-µs/peer")
	b.ReportMetric((end.residentBytes-start.residentBytes)/benchmarkPeerCount, "final-B/peer")
	b.ReportMetric((end.cpuMicroseconds-loaded.cpuMicroseconds)/messageCount, "cpu-µs/message")
	if !testing.Short() {
		time.Sleep(idleDuration)
		idle := s.readUsage()
		b.ReportMetric((idle.segmentCount-end.segmentCount)/idleDuration.Seconds(), "idle-segments/s")
		b.ReportMetric((idle.residentBytes-start.residentBytes)/benchmarkPeerCount, "idle-B/peer")
	}
}

// BenchmarkPeers measures a process on one processor that 1,000 peers connect to
// at once, or that connects to them. Run it with -benchtime 1x.
func BenchmarkPeers(b *testing.B) {
	b.Run("accept", func(b *testing.B) { benchmarkMesh(b, 1) })
	b.Run("dial", func(b *testing.B) { benchmarkMesh(b, benchmarkPeerCount+1) })
	b.Run("membership", benchmarkMembership)
}

// benchmarkMesh gives each peer a view of two members, in which the higher ID dials.
func benchmarkMesh(b *testing.B, subjectID view.MemberID) {
	subject, loop := startSubject(b, subjectID), mustSucceed(eventloop.New())
	defer loop.Close()
	var members []view.Member
	var meshes []*Mesh
	var endpoints []*countingEndpoint
	var receivedLength int
	for id := view.MemberID(1); id <= benchmarkPeerCount+1; id++ {
		if id == subjectID {
			members = append(members, subject.member)
			continue
		}
		port := listenForBenchmark()
		defer port.Close()
		mesh := NewMesh(MeshOptions{Transport: port, Loop: loop, Logger: slog.Default()})
		defer mesh.Close()
		port.Serve(map[Channel]Handler{ChannelLock: mesh.HandleConnection})
		members = append(members, view.Member{ID: id, Address: port.Addr().String()})
		meshes, endpoints = append(meshes, mesh), append(endpoints, newCountingEndpoint(false, &receivedLength))
	}
	subject.sendView(members)
	exchange := func(first, end, length int) {
		for _, endpoint := range endpoints[first:end] {
			endpoint.queueOutput(subjectID, length)
		}
		for receivedLength = 0; receivedLength < (end-first)*length; loop.Dispatch() {
			for _, mesh := range meshes[first:end] {
				mesh.SendOutput()
			}
			loop.Flush()
			loop.Wait(boottime.Now() + time.Second)
		}
	}
	connect := func() {
		for index, mesh := range meshes {
			pair := []view.Member{members[index], subject.member}
			self := pair[0].ID
			if subjectID == 1 {
				pair = []view.Member{subject.member, members[index+1]}
				self = pair[1].ID
			}
			mesh.Start(endpoints[index], self, &view.View{Epoch: 1, Members: pair})
		}
		if subjectID == 1 {
			exchange(0, benchmarkPeerCount, 1)
			return
		}
		mustSucceed(io.WriteString(subject.input, "\n"))
		for ; receivedLength < benchmarkPeerCount; loop.Flush() {
			loop.Wait(eventloop.NoDeadline)
			loop.Dispatch()
		}
	}
	subject.measureConnections(b, connect, exchange)
}

func benchmarkMembership(b *testing.B) {
	subject, conns := startSubject(b, 1), make([]*Conn, benchmarkPeerCount)
	subject.sendView([]view.Member{subject.member})
	ports := make([]*Transport, benchmarkPeerCount)
	for index := range ports {
		ports[index] = listenForBenchmark()
		defer ports[index].Close()
	}
	exchange := func(first, end, length int) {
		var group sync.WaitGroup
		for index := first; index < end; index++ {
			group.Go(func() {
				if conns[index] == nil {
					conns[index] = mustSucceed(ports[index].Dial(b.Context(), subject.member.Address, ChannelMembership))
				}
				data := make([]byte, length)
				mustSucceed(conns[index].Write(data))
				mustSucceed(io.ReadFull(conns[index], data))
			})
		}
		group.Wait()
	}
	subject.measureConnections(b, func() { exchange(0, benchmarkPeerCount, 1) }, exchange)
	for _, conn := range conns {
		_ = conn.Close()
	}
}
