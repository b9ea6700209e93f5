package localcluster

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/sys/boottime"
)

// stopTimeout is the time from SIGTERM to SIGKILL.
const stopTimeout = 5 * time.Second

var errAlreadyRunning = errors.New("its daemon is already running")

// node supervises the successive daemon processes of one node.
type node struct {
	cluster *Cluster
	number  int
	// The addresses differ if a proxy listens on the advertised one.
	listenAddress, advertisedAddress netip.AddrPort
	// cgroup is nil without Options.LimitMemory.
	cgroup *cgroup

	mutex sync.Mutex
	// process is the latest daemon, or nil before the first start.
	process  *daemonProcess
	isClosed bool
}

// daemonProcess is one run of a daemon.
type daemonProcess struct {
	command *exec.Cmd
	// logOffset is the position in the node's log at which this run's output starts.
	logOffset int64
	// startTime is on the boot clock.
	startTime       time.Duration
	isExitRequested atomic.Bool
	// command.ProcessState is valid once exited is closed.
	exited chan struct{}
}

func (p *daemonProcess) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// sendSignal ignores a process that has already exited.
func (p *daemonProcess) sendSignal(signal syscall.Signal) error {
	if p == nil {
		return nil
	}
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// terminate sends signal, then SIGKILL after stopTimeout, and waits for the exit.
func (p *daemonProcess) terminate(signal syscall.Signal) error {
	if !p.isRunning() {
		return nil
	}
	p.isExitRequested.Store(true)
	if err := errors.Join(p.sendSignal(signal), p.sendSignal(syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		if err := p.sendSignal(syscall.SIGKILL); err != nil {
			return err
		}
		<-p.exited
	}
	return nil
}

func (n *node) getProcess() *daemonProcess {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// start starts a daemon and does not wait until it serves.
func (n *node) start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var err error
	switch {
	case !n.cluster.IsLocal(n.number):
		err = errors.New("it is on another host")
	case n.isClosed:
		err = errors.New("the cluster is stopping")
	case n.process.isRunning():
		err = errAlreadyRunning
	default:
		err = n.startProcess()
	}
	if err != nil {
		return fmt.Errorf("start node %d: %w", n.number, err)
	}
	return nil
}

func (n *node) startProcess() error {
	cluster := n.cluster
	log, err := os.OpenFile(cluster.GetLogPath(n.number), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	logInfo, err := log.Stat()
	if err != nil {
		return err
	}
	arguments := cluster.options.ServeArguments
	if arguments == nil {
		arguments = []string{"serve"}
	}
	command := exec.Command(cluster.options.Binary,
		slices.Concat(arguments, []string{"--config", cluster.GetConfigPath(n.number)})...)
	command.Stdout, command.Stderr = log, log
	// A daemon must not report readiness to the supervisor's service manager.
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, "NOTIFY_SOCKET=")
	})
	command.Env = append(command.Env, cluster.options.Environment...)
	// Its own process group keeps a terminal's signals from the daemon.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := StartFromPermanentThread(command); err != nil {
		return err
	}
	process := &daemonProcess{command: command, logOffset: logInfo.Size(), startTime: boottime.Now(), exited: make(chan struct{})}
	n.process = process
	pid := command.Process.Pid
	err = errors.Join(n.cgroup.addProcess(pid), cluster.network.openProxy(n),
		replaceFile(cluster.getPIDPath(n.number), []byte(strconv.Itoa(pid)+"\n")))
	go n.waitForExit(process)
	if err != nil {
		return errors.Join(err, process.terminate(syscall.SIGKILL))
	}
	return nil
}

func (n *node) waitForExit(process *daemonProcess) {
	_ = process.command.Wait() // ProcessState holds the result.
	n.cluster.network.closeProxy(n)
	_ = os.Remove(n.cluster.getPIDPath(n.number)) // The next start replaces a file that remains.
	close(process.exited)
	if onExit := n.cluster.options.OnExit; onExit != nil {
		onExit(Exit{
			Node: n.number, PID: process.command.Process.Pid, Status: process.command.ProcessState,
			IsRequested: process.isExitRequested.Load(),
		})
	}
}

// close stops the daemon and prevents further starts.
func (n *node) close() error {
	n.mutex.Lock()
	n.isClosed = true
	n.mutex.Unlock()
	return n.getProcess().terminate(syscall.SIGINT)
}

// describeExit returns an error with the exit status and last output of process.
func (n *node) describeExit(process *daemonProcess) error {
	const maxLineCount = 10
	path := n.cluster.GetLogPath(n.number)
	content, err := os.ReadFile(path)
	output := strings.TrimSpace(string(content[min(process.logOffset, int64(len(content))):]))
	lines := strings.Split(output, "\n")
	lastLines := strings.Join(lines[max(0, len(lines)-maxLineCount):], "\n")
	return errors.Join(fmt.Errorf("node %d exited (%s); %s ends with:\n%s",
		n.number, process.command.ProcessState, path, lastLines), err)
}

// getStarterQueue returns the queue of a thread that lives as long as the process.
var getStarterQueue = sync.OnceValue(func() chan<- func() {
	queue := make(chan func())
	go func() {
		runtime.LockOSThread()
		for start := range queue {
			start()
		}
	}()
	return queue
})

// StartFromPermanentThread starts command. The kernel sends Pdeathsig when the
// parent thread exits, and the Go runtime may end any ordinary thread.
func StartFromPermanentThread(command *exec.Cmd) error {
	result := make(chan error)
	getStarterQueue() <- func() { result <- command.Start() }
	return <-result
}
