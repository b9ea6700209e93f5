package independent

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock/embedded"
)

// embeddedFaultNames are the faults of the scenarios with embedded nodes, in which targets.first is always one.
const embeddedFaultNames = "migrate,kill-daemon,kill-coordinator,kill-two,pause-daemon,stall-daemon,pause-near-timeout,isolate,block-inbound," +
	"block-outbound,partition-two,reset-connections,restart-quickly,restart-cluster,terminate,terminate-without-holders,drain,failing-fence," +
	"memory-pressure,overlapping-faults,close-embedded-node"

var embeddedFaults = []fault{
	// Only the in-process client still runs, and the agent fails. The successor must not take that for a restart proof.
	{"close-embedded-node", false, func(c *cluster, t targets) {
		c.stopClients(listClientProcesses(t.first))
		c.isAgentFailing.Store(true)
		defer c.isAgentFailing.Store(false)
		if !t.first.signalDaemon(syscall.SIGUSR1, "closed").waitForExit(recoveryTimeout) {
			c.t.Fatalf("the program of node %d runs %v after it has closed the node", t.first.number, recoveryTimeout)
		}
	}},
}

func (m *machine) getProgramSocketPath() string { return filepath.Join(m.directory, "program.sock") }

// runEmbeddedRole is a program with an embedded node. Its arguments are the configuration file and a socket. Each
// connection to that socket sends one line of clientSettings, and is then the input and output of an in-process client.
//
// SIGTERM calls Shutdown, and SIGUSR1 calls Close and starts a successor. The program exits only after its
// clients have, so they keep writing for their ExitDelay after the node has stopped.
func runEmbeddedRole(arguments []string) error {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM, syscall.SIGUSR1)
	if err := os.RemoveAll(arguments[1]); err != nil {
		return err
	}
	listener, err := net.Listen("unix", arguments[1])
	if err != nil {
		return err
	}
	options := embedded.Options{ConfigPath: arguments[0]}
	node, err := embedded.Start(options)
	if err != nil {
		return err
	}
	var clients sync.WaitGroup
	clients.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			clients.Go(func() { runInProcessClient(node, connection) })
		}
	})
	select {
	case <-node.Done():
	case received := <-signals:
		if received == syscall.SIGTERM {
			_ = node.Shutdown() // Wait returns the same error.
			break
		}
		node.Close()
		if _, err := embedded.Start(options); err != nil {
			panic(fmt.Sprintf("Start after Close: %v", err))
		}
	}
	listener.Close()
	clients.Wait()
	return node.Wait()
}

func runInProcessClient(node *embedded.Node, connection net.Conn) {
	defer connection.Close()
	input := bufio.NewReader(connection)
	settings, err := input.ReadBytes('\n')
	if err = errors.Join(err, runWorker(settings, input, connection, node.Connect)); err != nil {
		panic(err)
	}
}

// halfCloser ends only the input of an in-process client.
type halfCloser struct{ *net.UnixConn }

func (h halfCloser) Close() error { return h.CloseWrite() }

// startInProgram needs the machine's mutex. If the program does not listen, the client exits at once.
func (client *clientProcess) startInProgram(settings []byte) {
	client.process, client.program = &process{exited: make(chan struct{})}, client.machine.daemon
	// The methods of an unconnected UnixConn return errors.
	connection := &net.UnixConn{}
	if dialed, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: client.machine.getProgramSocketPath()}); err == nil {
		connection = dialed
	}
	client.input = halfCloser{connection}
	fmt.Fprintf(connection, "%s\n", settings)
	go func() {
		client.readReplies(connection)
		connection.Close()
		close(client.exited)
	}()
}

// killProgram keeps an earlier cause of the node's exit.
func (client *clientProcess) killProgram() {
	if cause := "killed"; *client.machine.stopCause.Load() == "" {
		client.machine.stopCause.Store(&cause)
	}
	client.program.sendSignal(syscall.SIGKILL)
	<-client.program.exited
	client.waitForExit(time.Second)
}
