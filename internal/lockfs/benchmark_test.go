package lockfs

import (
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

// benchmarkPrograms are shell commands. prepare runs once in an empty directory of the source.
var benchmarkPrograms = []struct{ name, tool, prepare, command string }{
	{
		"Stat", "python3", `mkdir -p show/shot/render; touch show/shot/render/frame`,
		`python3 -Sc 'import os
for _ in range(100000): os.stat("show/shot/render/frame")'`,
	},
	{"ListLong", "ls", `seq -f beauty.%g.exr 1001 3000 | xargs touch`, `ls -l`},
	{"Read4KiB", "dd", `head -c 256M /dev/urandom > plate`, `dd if=plate of=/dev/null bs=4k`},
	{
		"PythonImport", "python3",
		`library=$(python3 -c 'import os; print(os.path.dirname(os.__file__))')
		for package in asyncio email http json logging unittest xml; do cp -a "$library/$package" .; done`,
		`python3 -c 'import asyncio, email.mime.text, http.server, json, logging.handlers, unittest, xml.dom.minidom'`,
	},
	{
		"GitStatus", "git",
		`cp -r "$(go env GOROOT)/src/crypto" .; sleep 1; git init -q; git add .
		git -c user.name=a -c user.email=a@example.com commit -qm import`,
		`git status --porcelain`,
	},
	{
		"ImageRead", "oiiotool",
		`oiiotool --pattern noise 2048x1080 4 -d half --tile 64 64 --compression none -o beauty.1000.exr
		for frame in $(seq 1001 1023); do cp beauty.1000.exr beauty.$frame.exr; done`,
		`oiiotool --threads 1 --hash beauty.*.exr`,
	},
	{"Write1MiB", "dd", `true`, `dd if=/dev/zero of=render bs=1M count=256 conv=notrunc`},
	{"UnpackAndRemove", "tar", `tar -C "$(go env GOROOT)/src" -cf tree.tar net`, `tar -xf tree.tar; rm -r net`},
}

// BenchmarkPrograms runs each program on the source, through bindfs with its default options, and through the mount.
// An iteration visits all three, so that other load affects them alike. In each it runs the program once to warm the
// caches, and then once timed. Each has its own copy of the files, which are in the source's page cache.
func BenchmarkPrograms(b *testing.B) {
	for _, program := range benchmarkPrograms {
		b.Run(program.name, func(b *testing.B) {
			f, bindfsMountpoint := newFixture(b, localcluster.Options{}), b.TempDir()
			runIn := func(directory, script string) (milliseconds float64) {
				command := f.newScript("exec >/dev/null; "+script, "bindfs", program.tool)
				command.Dir = directory
				start := time.Now()
				if output, err := command.CombinedOutput(); err != nil {
					b.Fatalf("%q failed: %v\n%s", script, err, output)
				}
				return time.Since(start).Seconds() * 1000
			}
			names, roots := []string{"source", "bindfs", "mount"}, []string{f.source, bindfsMountpoint,
				f.mounts[0].mountpoint}
			for _, name := range names {
				runIn(f.source, "mkdir "+name+"; cd "+name+"; "+program.prepare)
			}
			f.check(exec.Command("bindfs", f.source, bindfsMountpoint).Run())
			b.Cleanup(func() { f.check(fusedev.Detach(bindfsMountpoint)) })
			durations := map[string][]float64{}
			for b.Loop() {
				for index, name := range names {
					runIn(roots[index]+"/"+name, program.command)
					durations[name] = append(durations[name], runIn(roots[index]+"/"+name, program.command))
				}
			}
			for name, samples := range durations {
				b.ReportMetric(getMedian(samples), name+"-ms")
			}
			b.ReportMetric(getMedian(durations["mount"])/getMedian(durations["bindfs"]), "mount/bindfs")
			b.ReportMetric(0, "ns/op")
		})
	}
}

func getMedian(samples []float64) float64 {
	slices.Sort(samples)
	return (samples[len(samples)/2] + samples[(len(samples)-1)/2]) / 2
}
