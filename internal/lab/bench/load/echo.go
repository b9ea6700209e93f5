package load

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	loftlock "github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/echo"
	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

const (
	// echoWarmup precedes the recorded messages, and echoDrainTimeout bounds the wait for the last replies.
	echoWarmup       = 500 * time.Millisecond
	echoDrainTimeout = 5 * time.Second
	echoStartTimeout = 30 * time.Second
)

// GetLegCount returns the echo path that corresponds to path: 1 within the
// node, 2 to one peer and back, 3 through two peers.
func GetLegCount(path loftlock.Path) int {
	switch {
	case path&loftlock.PathForwarded != 0:
		return 3
	case path&(loftlock.PathRemote|loftlock.PathFirstUse) != 0:
		return 2
	}
	return 1
}

// messageMix counts the messages that a client sent in duration, by leg count.
// The releases of one file count as one message. A conflict's further messages count as releases, which have no reply.
type messageMix struct {
	requests, releases [echo.MaxLegs + 1]int64
	duration           time.Duration
}

func (m *messageMix) countRelease(lock *loftlock.Lock) {
	m.releases[GetLegCount(lock.Path()&loftlock.PathRemote)]++
}

func (m *messageMix) getCount() (count int64) {
	for legCount := range m.requests {
		count += m.requests[legCount] + m.releases[legCount]
	}
	return count
}

// chooseMessage returns the leg count of a random message, and whether it is a release.
func (m *messageMix) chooseMessage(random *rand.Rand) (legCount uint8, isRelease bool) {
	for remainder := random.Int64N(m.getCount()); ; legCount++ {
		if remainder -= m.requests[legCount] + m.releases[legCount]; remainder < 0 {
			return legCount, -remainder <= m.releases[legCount]
		}
	}
}

// EchoDaemon holds the arguments of the echo daemons.
type EchoDaemon struct {
	// Addresses holds the address of the echo daemon of each of Nodes.
	Nodes     []uint32
	Addresses []string
	KeyFile   string
	// SocketDirectory receives the daemon's socket.
	SocketDirectory string
}

type echoProcess struct {
	command    *exec.Cmd
	connection *unixsocket.DirectConn
}

// startEchoProcess starts the echo daemon of node, waits until it has reached its peers, and connects to it.
func startEchoProcess(ctx context.Context, daemon EchoDaemon, node uint32) (*echoProcess, error) {
	index := slices.Index(daemon.Nodes, node)
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	socketPath := filepath.Join(daemon.SocketDirectory, fmt.Sprintf("echo-%d.sock", index))
	command := exec.Command(binary, "echo-serve", "--index", strconv.Itoa(index), "--addresses",
		strings.Join(daemon.Addresses, ","), "--socket", socketPath, "--key-file", daemon.KeyFile)
	var log strings.Builder
	command.Stderr, command.SysProcAttr = &log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, err
	}
	process := &echoProcess{command: command}
	ctx, cancel := context.WithTimeout(ctx, echoStartTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = command.Process.Kill() })() // Kill fails only if it has exited.
	var socket *net.UnixConn
	if _, err = bufio.NewReader(output).ReadString('\n'); err == nil {
		socket, err = unixsocket.Dial(ctx, socketPath)
	}
	if err == nil { // The floor uses the same kind of connection as the client.
		process.connection, err = unixsocket.NewDirectConn(socket)
	}
	if err = errors.Join(err, ctx.Err()); err != nil {
		process.stop()
		return nil, fmt.Errorf("start the echo daemon: %w: %s", err, log.String())
	}
	return process, os.Remove(socketPath)
}

// stop kills the daemon, which has no state, so no error matters.
func (e *echoProcess) stop() {
	if e.connection != nil {
		_ = e.connection.Close()
	}
	_ = e.command.Process.Kill()
	_ = e.command.Wait()
}

// echoClient sends echo messages and records those that have a reply. Its state is guarded by the pacer's mutex.
type echoClient struct {
	*pacer
	recorder *history.Writer
	output   []byte
	// lastID numbers the recorded messages. The others have ID zero.
	lastID, replyCount uint64
}

// measureEcho replays the node's measured message rate and mix on the echo daemon, from start on.
func (n *nodeLoad) measureEcho(ctx context.Context, start time.Duration) (err error) {
	mix := &n.measuredMessages
	if n.echo == nil || mix.getCount() == 0 {
		return nil
	}
	client, connection := new(echoClient), n.echo.connection
	if client.recorder, err = history.Create(n.pathPrefix+EchoSuffix, n.describeSession()); err != nil {
		return err
	}
	client.pacer, err = startPacer(n.clock, func(runActions func()) {
		runActions()
		output := client.output
		client.output = output[:0]
		// A full socket must not keep replies from being read. A failed write shows as missing replies.
		client.Unlock()
		_, _ = connection.Write(output)
		client.Lock()
	})
	if err != nil {
		return errors.Join(err, client.recorder.Close(history.Killed))
	}
	readResult := make(chan error, 1)
	go func() { readResult <- client.readReplies(connection) }()
	defer func() {
		err = errors.Join(err, connection.SetDeadline(time.Now()), <-readResult, client.close(),
			client.recorder.Close(history.Closed))
	}()

	measurementStart := start + echoWarmup
	end := measurementStart + n.options.EchoDuration
	random := rand.New(rand.NewPCG(n.options.Seed, ^uint64(n.index)))
	nameLength := len(n.options.Names.AppendName(nil, n.population.GetShotFile(0)))
	client.Lock()
	client.scheduleSeries(max(start, n.clock.Now()), end, func(scheduled time.Duration) time.Duration {
		var message echo.Message
		if message.Legs, message.NoReply = mix.chooseMessage(random); !message.NoReply {
			message.PaddingLength = nameLength
		}
		client.sendMessage(message, scheduled, scheduled >= measurementStart)
		return time.Duration(random.ExpFloat64() * float64(mix.duration) / float64(mix.getCount()))
	})
	client.Unlock()
	if err := n.recordEchoCPU(ctx, measurementStart, end); err != nil {
		return err
	}
	for !client.isAnswered() && n.clock.Now() < end+echoDrainTimeout && err == nil {
		err = Sleep(ctx, pollInterval)
	}
	return err
}

func (n *nodeLoad) recordEchoCPU(ctx context.Context, start, end time.Duration) error {
	pid := n.echo.command.Process.Pid
	err := n.sleepUntil(ctx, start)
	startTime, startCPU := n.clock.Now(), readCPUTime(pid)
	if err = errors.Join(err, n.sleepUntil(ctx, end)); err == nil {
		sample := Sample{Time: n.clock.Now(), Mark: MarkEcho}
		sample.Node, sample.EchoCores = n.client.Node(),
			float64(readCPUTime(pid)-startCPU)/float64(sample.Time-startTime)
		n.samples.Append(sample)
	}
	return err
}

func (c *echoClient) sendMessage(message echo.Message, scheduled time.Duration, isRecorded bool) {
	if isRecorded && !message.NoReply {
		c.lastID++
		message.ID = c.lastID
		now := c.clock.Now()
		c.recorder.Append(now,
			history.Record{Type: history.Request, Lock: message.ID, Tag: message.Legs, Value: uint64(now - scheduled)})
	}
	c.output = message.Append(c.output)
}

func (c *echoClient) isAnswered() bool {
	c.Lock()
	defer c.Unlock()
	return c.replyCount == c.lastID
}

// readReplies records replies until the connection's deadline passes.
func (c *echoClient) readReplies(connection *unixsocket.DirectConn) error {
	scanner := bufio.NewScanner(connection)
	scanner.Buffer(make([]byte, 64<<10), 64<<10)
	scanner.Split(func(data []byte, _ bool) (int, []byte, error) {
		body, rest, err := wire.SplitFrame(data, echo.MaxFrameLength)
		return len(data) - len(rest), body, err
	})
	for scanner.Scan() {
		var message echo.Message
		if err := message.Decode(scanner.Bytes()); err != nil {
			return err
		}
		if message.ID != 0 {
			c.Lock()
			c.replyCount++
			c.recorder.Append(c.clock.Now(), history.Record{Type: history.Granted, Lock: message.ID})
			c.Unlock()
		}
	}
	if err := scanner.Err(); !errors.Is(err, os.ErrDeadlineExceeded) {
		return errors.Join(errors.New("the echo daemon closed its connection"), err)
	}
	return nil
}
