package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestPackagedExecutableHasEveryCommandButNoLabCode(t *testing.T) {
	t.Parallel()
	getOutput := func(program string, arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s %q: %v\n%s", program, arguments, err, output)
		}
		return string(output)
	}
	for dependency := range strings.Lines(getOutput("go", "list", "-tags", "packaged", "-deps", ".")) {
		if strings.Contains(dependency, "/internal/lab/") {
			t.Errorf("the packaged executable links %s", dependency)
		}
	}
	root, complete := t.TempDir(), clustertest.BuildBinary(t)
	packaged := filepath.Join(root, "bin/loftlock")
	getOutput("go", "build", "-buildvcs=false", "-tags", "packaged", "-o", packaged, ".")
	getOutput("install", "-D", complete, filepath.Join(root, "lib/loftlock/loftlock-lab"))
	for _, line := range []string{"--help", "help demo", "cluster up -h", "bench-serve -h", "__complete bench --sc"} {
		actual, expected := getOutput(packaged, strings.Fields(line)...), getOutput(complete, strings.Fields(line)...)
		if actual != expected {
			t.Errorf("`loftlock %s` prints:\n%s\nexpected:\n%s", line, actual, expected)
		}
	}
}
