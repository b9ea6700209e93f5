package lockfs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
)

// renderScript writes the first frame of its range, and waits for the file $GATE if that is set.
const renderScript = `#!/bin/sh
cat "$1" > "$(echo "$2" | sed "s/####/${3%-*}/")"
[ -z "${GATE:-}" ] || cat "$GATE"
`

// installRecipes returns a directory that has the scripts of docs/recipes.md, loftlock and render.
func (f *fixture) installRecipes() string {
	directory := f.TempDir()
	page, err := os.ReadFile("../../docs/recipes.md")
	f.check(errors.Join(err, os.Symlink(f.cluster.GetBinary(), filepath.Join(directory, "loftlock"))))
	scripts := map[string]string{"render": renderScript}
	for _, match := range regexp.MustCompile("(?s)\n## [^\n]*\n\n`([a-z-]+) .*?```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		scripts[match[1]] = match[2]
	}
	if expectedCount := strings.Count(string(page), "```sh") + 1; len(scripts) != expectedCount {
		f.Fatalf("found %d scripts: expected %d", len(scripts), expectedCount)
	}
	for name, script := range scripts {
		f.check(os.WriteFile(filepath.Join(directory, name), []byte(script), 0o755))
	}
	return directory
}

func TestRecipes(t *testing.T) {
	f := newFixture(t, localcluster.Options{})
	t.Setenv("PATH", f.installRecipes()+":"+os.Getenv("PATH"))
	runSubtests(t, f, map[string]func(*fixture){
		"Publish": testPublishRecipe, "Archive": testArchiveRecipe, "FrameRange": testFrameRangeRecipe, "FarmJob": testFarmJobRecipe,
		"FailedPublish": testFailedPublishKeepsOldVersion, "ArchiveArguments": testArchiveArguments,
	})
}

// startGatedLine starts line, and returns once that reads the FIFO $GATE. finish ends that read, and waits for line.
func (j *shellJob) startGatedLine(line string) (finish func()) {
	f, gatePath := j.f, filepath.Join(j.f.TempDir(), "gate")
	j.runLine("export GATE=" + gatePath + "; mkfifo $GATE")
	result := j.startLine(line)
	var gate *os.File
	f.waitForResults(startOperation(func() (err error) {
		gate, err = os.OpenFile(gatePath, os.O_WRONLY, 0)
		return err
	}))
	return func() {
		f.check(gate.Close())
		f.waitForResults(result)
		j.runLine("unset GATE")
	}
}

func testPublishRecipe(f *fixture) {
	const frameBytes = 1 << 18
	publisher := f.startJob(1)
	publisher.runLine(fmt.Sprintf(`mkdir publish; cd publish; for v in a b; do mkdir $v; head -c %d /dev/zero | tr '\0' $v | tee $v/1 > $v/2; done
		publish a shot && publish a/1 frame && cp a/1 overwritten`, frameBytes))
	var stopReaders []func()
	for _, mount := range f.mounts[:2] {
		for _, name := range []string{"frame", "overwritten", "shot/1"} {
			stopReaders = append(stopReaders, f.startLoop(func() error {
				content, err := os.ReadFile(mount.getPath("publish/" + name))
				if err == nil && (len(content) != frameBytes || strings.Count(string(content), string(content[:1])) != frameBytes) {
					err = fmt.Errorf("%s has %d bytes, or parts of two versions", name, len(content))
				}
				return err
			}))
		}
	}
	stopReaders = append(stopReaders, f.startLoop(func() error {
		archive, err := exec.Command("tar", "-C", f.mounts[2].getPath("publish"), "-cf", "-", "shot").Output()
		longestRun := strings.Repeat("a", frameBytes)
		if err == nil && strings.Count(string(archive), longestRun) == 1 {
			err = errors.New("the archive has files of two versions")
		}
		return err
	}))
	for _, version := range []string{"b", "a", "b"} {
		publisher.runLine(strings.ReplaceAll("publish V shot && publish V/1 frame && loftlock run --enforce overwritten -- cp V/1 overwritten", "V", version))
	}
	for _, stop := range stopReaders {
		stop()
	}
	publisher.runLine(`cmp b/1 frame && cmp b/1 overwritten && diff -r b shot && [ "$(ls -A | tr -d 0-9 | xargs)" = "a b frame overwritten shot shot. shot. shot." ]`)
	publisher.runLine(`ln -s a latest && publish latest shot/ && diff -r a shot && ! publish b/1 shot && diff -r a shot`)
}

func testArchiveRecipe(f *fixture) {
	locker, unmodified, archiver := f.startJob(2), f.startJob(3), f.startJob(1)
	locker.runLine("mkdir -p archive/sq01/sh010")
	finishLocker := locker.startGatedLine(`loftlock run archive/sq01/sh010/1 -c 'cat $GATE; echo 1 > archive/sq01/sh010/1'`)
	finishUnmodified := unmodified.startGatedLine(`sh -c 'cat $GATE; echo 2' > archive/sq01/sh010/2`)
	archived := archiver.startLine("archive archive/sq01 archive/sq01.tar")
	f.expectPending("the archive", archived)
	finishLocker()
	f.expectPending("the archive", archived)
	finishUnmodified()
	f.waitForResults(archived)
	locker.runLine(`[ "$(tar -xOf archive/sq01.tar | sort | xargs)" = "1 2" ]`)
	locker.runLine("! stat archive/sq01")
}

// The script's mv is replaced by one that fails for the name $REFUSED, as it does for a locked link or another user's directory.
func testFailedPublishKeepsOldVersion(f *fixture) {
	publisher, directory := f.startJob(1), f.TempDir()
	f.writeFile(directory+"/script", `for name; do shift; [ "${name##*/}" = "$REFUSED" ] && status=1 || set -- "$@" "$name"; done
		[ $# = 2 ] || /bin/mv "$@"; exit ${status:-0}`)
	publisher.runLine("{ echo '#!/bin/sh'; cat " + directory + "/script; } > " + directory + "/mv; chmod +x " + directory + "/mv")
	publisher.runLine("mkdir failed; cd failed; mkdir old new; echo old | tee old/both old/removed; echo new | tee new/both new/added; cp -r old shot")
	for _, name := range []string{"removed", "added"} {
		publisher.runLine("! REFUSED=" + name + " PATH=" + directory + `:$PATH publish new shot && diff -r old shot && [ "$(ls -A | xargs)" = "new old shot" ]`)
	}
}

func testArchiveArguments(f *fixture) {
	archiver := f.startJob(1)
	archiver.runLine("mkdir arguments; cd arguments; mkdir sq01 sq02; echo 1 > sq01/frame; echo 2 > sq02/frame; ln -s sq01 latest")
	archiver.runLine(`archive latest/ sq01.tar && [ "$(tar -xOf sq01.tar)" = 1 ] && ! stat sq01`)
	for _, tarFile := range []string{"sq02/sq02.tar", "sq01.tar", "."} {
		archiver.runLine("! archive sq02 " + tarFile + ` && [ "$(ls -A sq02)" = frame ] && [ "$(tar -xOf sq01.tar)" = 1 ]`)
	}
}

func testFrameRangeRecipe(f *fixture) {
	first, second := f.startJob(1), f.startJob(2)
	first.runLine("mkdir range; echo scene > range/scene")
	finishFirst := first.startGatedLine("render-range range/scene 'range/beauty.####' 1001-1200")
	second.runLine("render-range range/scene 'range/beauty.####' 1201-1400")
	overlapping := second.startLine("render-range range/scene 'range/beauty.####' 1200-1300")
	f.waitForPathWaiter()
	finishFirst()
	f.waitForResults(overlapping)
	first.runLine(`[ "$(ls range | xargs)" = "beauty.1001 beauty.1200 beauty.1201 scene" ]`)
}

func testFarmJobRecipe(f *fixture) {
	first, second := f.startJob(1), f.startJob(2)
	first.runLine("mkdir -p farm/assets; echo tree > farm/assets/tree")
	finishFirst := first.startGatedLine(`JOB_ID=8812 farm-job farm/assets farm/out1 sh -ec '
		mkdir farm/out1; loftlock run -s farm/assets/tree loftlock run farm/out1/frame cp farm/assets/tree farm/out1/frame; cat $GATE'`)
	second.runLine("farm-job farm/assets farm/out2 cp -R farm/assets farm/out2")
	second.runLine("LOCK_TIMEOUT=0.2 farm-job farm/assets farm/out1 true; [ $? = 75 ]")
	second.runLine("loftlock locks farm/out1 | grep job=8812")
	finishFirst()
	second.runLine("farm-job farm/out1 farm/out3 cmp farm/out1/frame farm/out2/tree")
}
