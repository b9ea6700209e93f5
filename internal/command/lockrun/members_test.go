package lockrun_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/command/lockrun"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestInvalidSetIsUsageError(t *testing.T) {
	listPath := filepath.Join(t.TempDir(), "list")
	requireSuccess(t, os.WriteFile(listPath, []byte("a\n\nb \n"), 0o644))
	createList := func(line string) string {
		path := filepath.Join(t.TempDir(), "list")
		requireSuccess(t, os.WriteFile(path, []byte(line+"\r\n"), 0o644))
		return "--from-file " + path
	}
	for arguments, message := range map[string]string{
		"--write f.#### --frames 9-1":                            "expected FIRST <= LAST",
		"--write f.#### --frames 1..9":                           `element "1..9"`,
		"--write f.#### --frames 0-100000":                       "more than 100000 frames",
		"--write f.#### --read g.#### --frames 1-60000":          "more than 100000 names",
		"--write f.####":                                         "needs --frames",
		"--write f --frames 1-9":                                 "needs a name with ####",
		"--from-file /dev/null":                                  "the set is empty",
		"--from-file /missing":                                   "no such file",
		"--from-file " + listPath:                                `line 3: "b " starts or ends with white space`,
		"--from-file /dev/zero":                                  "line 1: it has more than 4096 bytes",
		"--write f.#### --frames 1-2000000000":                   "more than 100000 frames",
		"--write take#1.mov --frames 1-9":                        "needs a name with ####",
		"--read p.#### --write f.%04d.exr --frames 1-9":          `the frame pattern "%04d"`,
		"--read p.#### --write f.$F4.exr --frames 1-9":           `the frame pattern "$F4"`,
		"--write f.@@@@.exr":                                     `the frame pattern "@@@@"`,
		createList("f.####.exr") + " --read p.#### --frames 1-9": "--frames expands no line of a list",
		createList("/shots/caf\xe9/a.exr"):                       "is not valid UTF-8",
		createList(`"/shots/a.exr"`):                             "without quotation marks",
		createList(`S:\shots\a.exr`):                             "plain Linux path",
		"--write=":                                               "name",
	} {
		newRunJob(t, "/missing", append(strings.Fields(arguments), "--", "true")...).start().expectExit(lockrun.ExitUsage, message)
	}
}

func TestRunHoldsSetThroughRestart(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3})
	directory := t.TempDir()
	startRun := func(node int, arguments ...string) *job {
		for index := range arguments {
			arguments[index] = strings.ReplaceAll(arguments[index], "DIRECTORY", directory)
		}
		return newRunJob(t, cluster.GetSocketPath(node), arguments...).start()
	}
	// These names would be ambiguous if they did not exist.
	requireSuccess(t, os.WriteFile(directory+"/literal.##", nil, 0o644))
	requireSuccess(t, os.Mkdir(directory+"/caf\xe9", 0o755))
	lines := "\uFEFF" + directory + "/listed one\r\n\r\n" + directory + "/literal.##\r\n" + directory + "/caf\xe9/new\r\n"
	requireSuccess(t, os.WriteFile(directory+"/list", []byte(lines), 0o644))
	requireSuccess(t, os.WriteFile(directory+"/literal-list", []byte(directory+"/literal.##"), 0o644))
	holder := startRun(1, "--read", "DIRECTORY/a.usd", "--write", "DIRECTORY/take#2.####.exr", "--from-file", "DIRECTORY/list",
		"--write", "DIRECTORY/a#/take#1.mov", "--write", "DIRECTORY/depth.#", "--frames", "-1", "--frames", "1001-1600x2",
		"-c", "echo $LOFTLOCK_SEQUENCE. >started; until [ -e finish ]; do sleep 0.02; done")
	holder.waitForText("started", ".")
	requireSuccess(t, cluster.TerminateNode(1))
	requireSuccess(t, cluster.RestartNode(clustertest.NewContext(t), 1))
	for name, expectedCode := range map[string]int{
		"a.usd": 0, "take#2.1599.exr": 1, "take#2.1600.exr": 0, "take#2.-001.exr": 1, "listed one": 1, "depth.1001": 1,
		"depth.#": 1, "a#/take#1.mov": 1, "literal.1001": 0, "caf\xe9/new": 1, "a%20document": 0,
	} {
		startRun(2, "-n", "--read", "DIRECTORY/"+name, "--read", "DIRECTORY/free", "true").expectExit(expectedCode, "")
	}
	startRun(2, "-n", "--from-file", "DIRECTORY/literal-list", "true").expectExit(1, "")
	startRun(2, "-w", "0.2", "-E", "9", "--exact", "--write", "other", "DIRECTORY/a.usd", "--", "true").expectExit(9, "")
	waiter := startRun(3, "DIRECTORY/take#2.####.exr", "--frames", "1500-1700", "--", "true")
	holder.createFile("finish")
	holder.expectExit(0, "")
	waiter.expectExit(0, "")
}
