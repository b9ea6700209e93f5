package faultmatrix

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// namespaceVariable is set once the test runs in its own network namespace.
const namespaceVariable = "LOFTLOCK_MATRIX_NAMESPACE"

var (
	runsAllCells      = flag.Bool("all", false, "run every cell that -run selects, instead of the sample")
	parallelCellCount = flag.Int("cells", 16, "number of cells that run at a time")
	defaultNodeCount  = flag.Int("nodes", 9, "cluster size, from 9 to 250")
	voterCount        = flag.Int("voters", 5, "number of voters, 3 or 5")
	seed              = flag.Uint64("seed", 1, "seed of each cell's targets, timing and load")
	binaryFlag        = flag.String("binary", "", "absolute path of the loftlock executable; by default it is built")
	resultsPath       = flag.String("results", "", "file to which each cell appends its result as a line of JSON")

	testExecutable string
)

// programs are what the test executable runs as, by the name under which it was started.
var programs = map[string]func() (exitCode int, err error){
	clientProgramName: runClient,
	agentProgramName:  runFenceAgent,
}

func TestMain(m *testing.M) {
	clustertest.EnterMountNamespace()
	exitCode, err := runMain(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		exitCode = 1
	}
	os.Exit(exitCode)
}

func runMain(m *testing.M) (exitCode int, err error) {
	if program := programs[filepath.Base(os.Args[0])]; program != nil {
		return program()
	}
	if testExecutable, err = os.Executable(); err != nil {
		return 0, err
	}
	flag.Parse()
	if os.Getenv(namespaceVariable) != "" || *nodeDirectory != "" {
		return m.Run(), nil
	}
	// From its own network namespace, no packet of the test can leave the machine.
	child := exec.Command(testExecutable, os.Args[1:]...)
	child.Env = append(os.Environ(), namespaceVariable+"=1")
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if err := child.Start(); errors.Is(err, os.ErrPermission) {
		return m.Run(), nil // skipWithoutNamespaces skips the tests that need them.
	} else if err != nil {
		return 0, err
	}
	if err := child.Wait(); !child.ProcessState.Exited() {
		return 0, err
	}
	return child.ProcessState.ExitCode(), nil
}

func skipWithoutNamespaces(t *testing.T) {
	t.Helper()
	if os.Getenv(namespaceVariable) == "" {
		t.Skip("the test needs root, to create network namespaces")
	}
	for _, tool := range []string{"ip", "nft", "nsenter"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("the test needs iproute2, nftables and util-linux: %v", err)
		}
	}
}

func getBinaryPath(t *testing.T) string {
	t.Helper()
	if *binaryFlag != "" {
		return *binaryFlag
	}
	return clustertest.BuildBinary(t)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// reportError is requireNoError for any goroutine.
func reportError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Error(err)
	}
}
