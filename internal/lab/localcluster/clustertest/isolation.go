package clustertest

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// binaryVariable is the environment variable with the executable that RunIsolated has built for its child processes.
const binaryVariable = "LOFTLOCK_TEST_BINARY"

var (
	testName = regexp.MustCompile(`(?m)^(Test|Example|Fuzz)\w*$`)
	// summaryLine matches what a test binary prints about its whole run. \x16 frames a line for "go test -json".
	summaryLine = regexp.MustCompile(`(?m)^\x16?(PASS|FAIL|testing: warning: no tests to run)\n`)
)

// RunIsolated replaces m.Run in a package whose tests open files on a mount. It gives each top-level test a process and
// a mount namespace, runs -test.parallel of those processes at once, and returns the exit code.
//
// A child process has copies of all its parent's descriptors until its exec closes them. In a shared process, it would
// prolong the locks of another test, and its start would wait for any mount that another test has frozen.
func RunIsolated(m *testing.M) int {
	flag.Parse()
	names, err := listIsolatedTests()
	if err == nil && len(names) < 2 {
		EnterMountNamespace()
		return m.Run()
	}
	binary := ""
	if err == nil {
		binary, err = buildOnce()
	}
	if err != nil {
		fmt.Println(err)
		return 1
	}
	processCount, _ := strconv.Atoi(getTestFlag("parallel")) // Package flag has parsed it.
	var (
		group     sync.WaitGroup
		mutex     sync.Mutex
		exitCode  int
		semaphore = make(chan struct{}, processCount)
	)
	for _, name := range names {
		semaphore <- struct{}{}
		group.Go(func() {
			output, err := runTestProcess(name, binary)
			<-semaphore
			mutex.Lock()
			defer mutex.Unlock()
			fmt.Print(string(summaryLine.ReplaceAll(output, nil)))
			if err != nil {
				fmt.Printf("the process of %s failed: %v\n", name, err)
				exitCode = 1
			}
		})
	}
	group.Wait()
	if getTestFlag("v") == "test2json" {
		fmt.Print("\x16")
	}
	fmt.Println([]string{"PASS", "FAIL"}[exitCode])
	return exitCode
}

func getTestFlag(name string) string { return flag.Lookup("test." + name).Value.String() }

// listIsolatedTests returns the selected tests, or none if the flags ask for something that needs one process.
func listIsolatedTests() ([]string, error) {
	if os.Getenv(binaryVariable) != "" || strings.Contains(getTestFlag("run"), "/") || testing.CoverMode() != "" ||
		slices.ContainsFunc([]string{"list", "bench", "fuzz", "cpuprofile", "memprofile"}, func(name string) bool { return getTestFlag(name) != "" }) {
		return nil, nil
	}
	output, err := exec.Command(os.Args[0], "-test.list=(?:"+getTestFlag("run")+")").Output()
	if err != nil {
		return nil, fmt.Errorf("list the tests: %w", err)
	}
	return testName.FindAllString(string(output), -1), nil
}

// runTestProcess runs one test. Its subtests run one at a time, since they share the process.
func runTestProcess(name, binary string) ([]byte, error) {
	// A pipe would stay open while any descendant runs.
	outputFile, err := os.CreateTemp("", "loftlock-test-output-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(outputFile.Name())
	defer outputFile.Close()
	// Without a log of the files that the tests read, "go test" does not cache the result.
	command := exec.Command(os.Args[0], slices.Concat(os.Args[1:], []string{"-test.run=^" + name + "$", "-test.parallel=1", "-test.testlogfile="})...)
	command.Env = append(os.Environ(), binaryVariable+"="+binary)
	command.Stdout, command.Stderr = outputFile, outputFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := localcluster.StartFromPermanentThread(command); err != nil {
		return nil, err
	}
	err = command.Wait()
	output, readErr := os.ReadFile(outputFile.Name())
	return output, errors.Join(err, readErr)
}
