package c

import (
	"debug/elf"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/lab/testprocess"
)

func TestLibrary(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Settings: map[string]any{"deadlock_timeout": "1s"}})
	for name, test := range map[string]func(*fixture){
		"Modes": testModes, "Spellings": testSpellings, "Options": testOptions, "Sets": testSets, "Waits": testWaits,
		"Conversions": testConversions, "Blocking": testBlocking, "PathChange": testPathChange, "Tree": testTree,
		"EnforcedLock": testEnforcedLock, "Python": testPython, "Wrapper": testWrapper, "Examples": testExamples, "Exports": testExports,
		"HostExit": testHostExit, "SignaledHelper": testSignaledHelper, "KilledHelper": testKilledHelper,
		"StoppedHelper": testStoppedHelper, "Eviction": testEviction, "Exec": testExec, "SharedConversionCases": testSharedConversionCases,
	} {
		t.Run(name, func(t *testing.T) { test(newFixture(t, cluster)) })
	}
}

func testSharedConversionCases(f *fixture) {
	script, err := filepath.Abs("../../pathlock/testdata/conversions.sh")
	requireSuccess(f, err)
	requireSuccess(f, runCommand(f.newCommand(script, f.cluster.GetBinary(), f.cluster.GetSocketPath(1), compileProgram(f, "tests/driver.c"))))
}

func TestHosts(t *testing.T) {
	t.Parallel()
	program := compileProgram(t, "tests/host.c")
	scenarios, err := exec.Command(program).Output()
	requireSuccess(t, err)
	cluster := startCluster(t, localcluster.Options{})
	for scenario := range strings.FieldsSeq(string(scenarios)) {
		// ThreadSanitizer supports no thread in the child of a threaded process, and reports the closing of a descriptor in use.
		if *sanitizers == "thread" && (scenario == "connect_after_fork" || scenario == "closed_descriptors") {
			continue
		}
		t.Run(scenario, func(t *testing.T) {
			if scenario == "changed_credentials" && os.Geteuid() != 0 {
				t.Skip("seteuid and chroot need root")
			}
			requireSuccess(t, runCommand(newFixture(t, cluster).newCommand(program, scenario)))
		})
	}
}

func testModes(f *fixture) {
	d := f.startDriver()
	for _, command := range []string{"name", "path", "names", "paths"} {
		for held := loftlock.NL; held <= loftlock.EX; held++ {
			d.expect(statusOK, "%s 0 %v %s", command, held, f.getPath("file"))
			for mode := loftlock.NL; mode <= loftlock.EX; mode++ {
				f.expectConflict("file", mode, held.ConflictsWith(mode))
			}
			d.expect(statusOK, "unlock 0")
		}
	}
}

func testSpellings(f *fixture) {
	requireSuccess(f, os.Mkdir(f.getPath("shot"), 0o755), os.WriteFile(f.getPath("shot/comp"), nil, 0o644),
		os.Symlink("shot", f.getPath("current")), os.Link(f.getPath("shot/comp"), f.getPath("hard")))
	d := f.startDriver()
	descriptor := d.expect(statusOK, "open 0 hard")
	d.expect(statusOK, "chdir 0 shot")
	lastSequence := uint64(0)
	for _, spelling := range []string{
		"comp", "../current/comp", f.getPath("hard"), "/proc/self/cwd/comp",
		fmt.Sprint("/proc/self/fd/", descriptor), fmt.Sprint("/dev/fd/", descriptor), fmt.Sprint("/proc/thread-self/fd/", descriptor),
	} {
		for _, command := range []string{"path", "paths"} {
			lock := f.holdPath("shot/comp", loftlock.PR)
			d.expect(statusWouldBlock, "%s 0 timeout=0 EX %s", command, spelling)
			requireSuccess(f, lock.Unlock(f.ctx))
			sequence := d.expect(statusOK, "%s 0 timeout=0 EX %s", command, spelling)
			if lock.Sequence() <= lastSequence || sequence <= lock.Sequence() {
				f.Fatalf("%s: the sequence numbers %d, %d and %d do not rise", spelling, lastSequence, lock.Sequence(), sequence)
			}
			lastSequence = sequence
			f.expectConflict("current/comp", loftlock.PR, true)
			d.expect(statusOK, "unlock 0")
		}
	}
	// A lock keeps its file when the working directory changes.
	d.expect(statusOK, "path 0 EX comp")
	d.expect(statusOK, "chdir 0 /")
	d.expect(statusOK, "unlock 0")
}

func testOptions(f *fixture) {
	d := f.startDriver()
	sequence := d.expect(statusOK, "name 0 kind=1 lockspace=comp label=job=8812 PW %s", f.getPath("name"))
	dump, err := f.observer.GetLocks(f.ctx, loftlock.Resource{Lockspace: "comp", Name: f.getPath("name"), Kind: loftlock.Meta})
	requireSuccess(f, err)
	if len(dump.Granted) != 1 {
		f.Fatalf("the holders are %+v, expected one", dump.Granted)
	}
	if holder := dump.Granted[0]; int(holder.PID) != d.pid || !strings.HasPrefix(holder.Command, "driver") || holder.Labels != "job=8812" ||
		holder.Mode != loftlock.PW || holder.Sequence != sequence {
		f.Fatalf("the holder is %+v, expected process %d with sequence %d", holder, d.pid, sequence)
	}
	d.expect(statusOK, "name 1 owner=7 EX %s", f.getPath("owned"))
	d.expect(statusDeadlock, "name 2 owner=7 EX %s", f.getPath("owned"))
}

func listFrames(directory string, count int) (paths []string) {
	for index := range count {
		paths = append(paths, fmt.Sprintf("%s/beauty.%05d.exr", directory, index))
	}
	return paths
}

func testSets(f *fixture) {
	d, frames := f.startDriver(), strings.Join(listFrames(f.directory, 4000), " ") // The request exceeds a socket's buffer.
	for _, command := range []string{"names", "paths"} {
		lock := f.holdPath("beauty.03999.exr", loftlock.PR)
		d.expect(statusWouldBlock, "%s 0 timeout=0 EX %s", command, frames)
		requireSuccess(f, f.holdPath("beauty.00000.exr", loftlock.EX).Unlock(f.ctx))
		d.send("%s 0 EX %s", command, frames)
		f.waitForWaiter("beauty.03999.exr")
		requireSuccess(f, lock.Unlock(f.ctx))
		d.expectOutcome(statusOK)
		f.expectConflict("beauty.02000.exr", loftlock.PR, true)
		d.expect(statusOK, "unlock 0")
		f.expectConflict("beauty.02000.exr", loftlock.EX, false)
	}
}

func testWaits(f *fixture) {
	d, lock := f.startDriver(), f.holdPath("file", loftlock.EX)
	d.expect(statusTimeout, "path 0 timeout=50 EX file")
	clustertest.WaitUntil(f, "the request is withdrawn", func() bool { return len(f.getLocks("file").Waiting) == 0 })
	d.send("path 0 EX file")
	f.waitForWaiter("file")
	requireSuccess(f, lock.Unlock(f.ctx))
	d.expectOutcome(statusOK)
	d.expect(statusOK, "unlock 0 timeout=0")
	f.holdPath("file", loftlock.EX)
}

func testConversions(f *fixture) {
	d := f.startDriver()
	for _, command := range []string{"name", "path"} {
		sequence := d.expect(statusOK, "%s 0 PR %s", command, f.getPath("file"))
		reader := f.holdPath("file", loftlock.PR)
		d.expect(statusWouldBlock, "convert 0 timeout=0 EX")
		d.expect(modePR, "mode 0")
		d.send("convert 0 EX")
		requireSuccess(f, reader.Unlock(f.ctx))
		if converted := d.expectOutcome(statusOK); converted <= sequence {
			f.Fatalf("the sequence number is %d after %d", converted, sequence)
		}
		f.expectConflict("file", loftlock.CR, true)
		d.expect(statusOK, "convert 0 CW")
		d.expect(modeCW, "mode 0")
		f.expectConflict("file", loftlock.CW, false)
		f.expectConflict("file", loftlock.PR, true)
		d.expect(statusOK, "unlock 0")
	}
}

func testBlocking(f *fixture) {
	requireSuccess(f, os.Mkdir(f.getPath("shot"), 0o755))
	d, waiter := f.startDriver(), f.startDriver()
	for _, test := range []struct {
		holder, waiter string
		mode           uint64
	}{
		{"name 3 flags=1 EX %s/comp", "path 0 PR %s/comp", modePR},
		{"path 3 flags=1 EX %s/comp", "path 0 CW %s/comp", modeCW},
		{"paths 3 flags=1 EX %s/comp", "path 0 PR %s/comp", modePR},
		{"path 3 flags=1 PR %s/comp", "path 0 flags=2 EX %s", modeEX},
		{"paths 3 flags=1 EX %s/comp", "path 0 flags=2 PR %s", modePR},
		{"path 3 flags=3 EX %s", "path 0 PR %s/comp", modePR},
		{"paths 3 flags=3 PR %s", "path 0 PW %s/comp", modeEX},
	} {
		d.expect(statusOK, test.holder, f.getPath("shot"))
		waiter.send(test.waiter, f.getPath("shot"))
		if number := d.waitUntil(eventBlocking, "event 0"); number != 30+test.mode {
			f.Fatalf("%q beside %q: the event has the lock and mode %d, expected %d", test.waiter, test.holder, number, 30+test.mode)
		}
		d.expect(statusOK, "unlock 3")
		waiter.expectOutcome(statusOK)
		waiter.expect(statusOK, "unlock 0")
		d.waitUntil(eventNone, "event 0 timeout=0")
	}
}

func testPathChange(f *fixture) {
	requireSuccess(f, os.Mkdir(f.getPath("v1"), 0o755), os.Mkdir(f.getPath("v2"), 0o755), os.Symlink("v1", f.getPath("current")))
	d := f.startDriver()
	d.expect(statusOK, "path 0 PR current/comp")
	d.waitUntil(statusOK, "check-paths 0")
	requireSuccess(f, os.Remove(f.getPath("current")), os.Symlink("v2", f.getPath("current")))
	d.waitUntil(statusPathChanged, "check-paths 0")
	d.expect(statusPathChanged, "unlock 0")
	f.expectConflict("v1/comp", loftlock.EX, false)
}

func testTree(f *fixture) {
	requireSuccess(f, os.Mkdir(f.getPath("shot"), 0o755))
	d := f.startDriver()
	d.expect(statusOK, "path 0 flags=2 EX shot")
	f.expectConflict("shot/comp", loftlock.PR, true)
	d.expect(statusOK, "path 1 timeout=0 EX shot/comp")
}

// The helper is no descendant of the holder, and must neither wait for the host's enforced lock nor take its exemption.
func testEnforcedLock(f *fixture) {
	if os.Geteuid() != 0 || unix.Access("/dev/fuse", unix.W_OK) != nil {
		f.Skip("the mount needs root and /dev/fuse")
	}
	mountpoint := f.getPath("mount")
	requireSuccess(f, os.MkdirAll(f.getPath("source/shot"), 0o755), os.Mkdir(mountpoint, 0o755), os.WriteFile(f.getPath("source/shot/comp"), nil, 0o644))
	mount := f.newCommand(f.cluster.GetBinary(), "mount", f.getPath("source"), mountpoint)
	exited := testprocess.Start(f, mount)
	f.Cleanup(func() {
		_ = mount.Process.Signal(unix.SIGINT)
		<-exited
		_ = unix.Unmount(mountpoint, unix.MNT_DETACH)
	})
	clustertest.WaitUntil(f, "the mount serves", func() bool { return unix.Access(mountpoint+"/shot", unix.F_OK) == nil })
	d, other := f.startDriver(), f.startDriver()
	d.expect(statusOK, "path 0 flags=7 EX mount/shot")
	other.send("open 0 mount/shot/comp")
	d.waitUntil(eventBlocking, "event 0")
	d.expect(statusOK, "open 1 mount/shot/new")
	d.expect(statusOK, "paths 1 EX mount/shot/comp mount/shot/new %s", strings.Join(listFrames("mount/shot", 20), " "))
	d.expect(statusOK, "path 2 EX mount/shot/missing/frame")
	d.expect(statusOK, "unlock 2")
	d.expect(statusOK, "unlock 1")
	if len(other.lines) > 0 {
		f.Fatal("another process has opened a file of the enforced tree")
	}
	d.expect(statusOK, "unlock 0")
	other.expectOutcome(statusOK)
}

func testPython(f *fixture) {
	requirePrograms(f, "python3")
	module, err := filepath.Abs("../python")
	requireSuccess(f, err, os.Symlink("file", f.getPath("link")))
	d := f.startDriver()
	d.expect(statusOK, "path 0 EX file")
	python := f.newCommand("python3", "-B", "-c", `from loftlock import FileLock
with FileLock("link") as lock: print(lock.sequence)`)
	var output strings.Builder
	python.Env, python.Stdout, python.Stderr = append(python.Env, "PYTHONPATH="+module), &output, os.Stderr
	exited := testprocess.Start(f, python)
	f.waitForWaiter("file")
	sequence := d.waitUntil(statusOK, "check 0")
	d.expect(statusOK, "unlock 0")
	<-exited
	var next uint64
	if _, err := fmt.Sscan(output.String(), &next); err != nil || next <= sequence {
		f.Fatalf("Python has printed %q, expected a sequence number above %d", output.String(), sequence)
	}
}

func testWrapper(f *fixture) {
	requireSuccess(f, runCommand(f.newCommand(compileProgram(f, "tests/wrapper.cpp"))))
}

func testExamples(f *fixture) {
	page, err := os.ReadFile("../../docs/c.md")
	requireSuccess(f, err)
	examples := regexp.MustCompile("(?s)```(c|cpp)\n(.*?)```").FindAllSubmatch(page, -1)
	if len(examples) < 3 {
		f.Fatalf("docs/c.md has %d examples, expected at least 3", len(examples))
	}
	for index, example := range examples {
		source := f.getPath(fmt.Sprintf("example%d.%s", index, example[1]))
		requireSuccess(f, os.WriteFile(source, example[2], 0o644))
		requireSuccess(f, runCommand(f.newCommand(compileProgram(f, source))))
	}
}

func testExports(f *fixture) {
	requireSuccess(f, installLibrary())
	library, err := elf.Open(prefix + "/lib/libloftlock.so")
	requireSuccess(f, err)
	defer library.Close()
	symbols, err := library.DynamicSymbols()
	header, headerErr := os.ReadFile("include/loftlock.h")
	requireSuccess(f, err, headerErr)
	var exported, declared []string
	for _, symbol := range symbols {
		if symbol.Section != elf.SHN_UNDEF && elf.ST_TYPE(symbol.Info) == elf.STT_FUNC {
			exported = append(exported, symbol.Name)
		}
	}
	for _, match := range regexp.MustCompile(`(?m)^\w.*\b(loftlock_\w+)\(`).FindAllSubmatch(header, -1) {
		declared = append(declared, string(match[1]))
	}
	slices.Sort(exported)
	if slices.Sort(declared); !slices.Equal(exported, declared) {
		f.Fatalf("the library exports %v, expected %v", exported, declared)
	}
}
