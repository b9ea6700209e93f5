package pathlock_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/lab/testprocess"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// driverArgument makes the test program call runDriver.
const driverArgument = "driver"

func TestSharedConversionCases(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 2})
	script, scriptErr := filepath.Abs("testdata/conversions.sh")
	_, statErr := os.Stat(script) // It invalidates a cached result.
	driver, driverErr := os.Executable()
	if err := errors.Join(scriptErr, statErr, driverErr); err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	command := exec.CommandContext(t.Context(), script, cluster.GetBinary(), cluster.GetSocketPath(2), driver, driverArgument)
	command.Env = append(os.Environ(), loftlock.SocketVariable+"="+cluster.GetSocketPath(1), "GORACE=atexit_sleep_ms=0")
	command.Dir, command.Stdout, command.Stderr, command.WaitDelay = t.TempDir(), &output, &output, time.Second
	if <-testprocess.Start(t, command); !command.ProcessState.Success() {
		t.Errorf("%v with output:\n%s", command.ProcessState, &output)
	}
}

// runDriver executes the commands of testdata/conversions.sh, and prints the C library's status of each.
func runDriver() {
	ctx := context.Background()
	var client *loftlock.Client
	var lock *pathlock.Lock
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var err error
		switch words := strings.Fields(lines.Text()); words[0] {
		case "connect":
			client, err = loftlock.Dial(ctx, "")
		case "path":
			mode, _ := loftlock.ParseMode(words[2])
			lock, err = pathlock.Acquire(ctx, client, loftlock.File{Path: words[3]}, loftlock.Write, mode)
		case "convert":
			var options []loftlock.Option
			if slices.Contains(words, "timeout=0") {
				options = append(options, loftlock.NoWait())
			}
			mode, _ := loftlock.ParseMode(words[len(words)-1])
			err = lock.Convert(ctx, mode, options...)
		case "unlock":
			err = lock.Unlock(ctx)
		}
		status := -1
		for number, cause := range map[int]error{0: nil, 1: loftlock.ErrWouldBlock, 4: loftlock.ErrDeadlock, 7: pathlock.ErrPathChanged} {
			if errors.Is(err, cause) {
				status = number
			}
		}
		fmt.Println(status, err)
	}
}
