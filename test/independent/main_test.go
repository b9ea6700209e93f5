package independent

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

var (
	seed         = flag.Uint64("seed", 0, "seed of the faults and the workload; 0 draws a fresh one")
	isLong       = flag.Bool("long", false, "run every scenario with all its faults and the default failure_timeout")
	faultNames   = flag.String("faults", "", "comma-separated faults to inject instead, in this order")
	soakDuration = flag.Duration("soak", 0, "run TestSoak for this long")
	binaryPath   = flag.String("binary", "", "absolute path of the loftlock executable; by default it is built")

	testExecutable string
)

// roles are the programs that the test binary runs as a child process, by first argument.
var roles = map[string]func(arguments []string) error{
	"role=client": runClientRole, "role=command": runCommandRole, "role=fence": runFenceRole, "role=embedded": runEmbeddedRole,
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
	if testExecutable, err = os.Executable(); err != nil {
		return 0, err
	}
	if len(os.Args) > 1 && roles[os.Args[1]] != nil {
		return 0, roles[os.Args[1]](os.Args[2:])
	}
	flag.Parse()
	// The race detector's delay at exit would extend each command's hold by a second.
	if err := os.Setenv("GORACE", "atexit_sleep_ms=0"); err != nil {
		return 0, err
	}
	if *seed == 0 {
		*seed = 1 + rand.Uint64N(1e9)
	}
	fmt.Printf("-seed %d\n", *seed)
	if *binaryPath == "" {
		directory, err := os.MkdirTemp("", "independent-binary-")
		if err != nil {
			return 0, err
		}
		defer os.RemoveAll(directory)
		*binaryPath = filepath.Join(directory, "loftlock")
		if output, err := exec.Command("go", "build", "-o", *binaryPath, "../../cmd/loftlock").CombinedOutput(); err != nil {
			return 0, fmt.Errorf("go build: %w: %s", err, output)
		}
	}
	return m.Run(), nil
}
