package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// systemd's test mode computes the transaction of a boot, and starts nothing.
func TestDocumentedOrderOfQuorumMountHasNoCycle(t *testing.T) {
	t.Parallel()
	const systemdPath = "/lib/systemd/systemd"
	if _, err := os.Stat(systemdPath); err != nil {
		t.Skip("systemd is not installed")
	}
	checkError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	page, err := os.ReadFile("../docs/voters.md")
	checkError(err)
	dropIn := regexp.MustCompile("# /etc/systemd/system/(.+)\n([^`]+)").FindStringSubmatch(string(page))
	if dropIn == nil {
		t.Fatal("docs/voters.md has no drop-in")
	}
	directory, err := os.MkdirTemp("", "units") //nolint:usetesting // Another user could not search the parent of t.TempDir.
	checkError(err)
	t.Cleanup(func() { checkError(os.RemoveAll(directory)) })
	checkError(os.Chmod(directory, 0o755))
	checkError(os.CopyFS(directory, os.DirFS("../packaging/systemd")))
	for name, content := range map[string]string{
		dropIn[1]:        dropIn[2],
		"mnt-show.mount": "[Mount]\nWhat=server:/show\nWhere=/mnt/show\nType=nfs\n",
		"test.target":    "[Unit]\nWants=loftlock.service mnt-show.mount remote-fs.target\n",
	} {
		checkError(os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o755))
		checkError(os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	command := exec.CommandContext(t.Context(), systemdPath, "--test", "--system", "--no-pager", "--unit=test.target")
	command.Dir = directory
	command.Env = []string{
		"SYSTEMD_UNIT_PATH=" + directory + ":/lib/systemd/system", "SYSTEMD_LOG_TARGET=console",
		"SYSTEMD_GENERATOR_PATH=/nonexistent", "SYSTEMD_ENVIRONMENT_GENERATOR_PATH=/nonexistent",
	}
	if os.Geteuid() == 0 { // Test mode refuses root.
		const nobodyID = 65534
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
	}
	output, err := command.CombinedOutput()
	if !strings.Contains(string(output), "Loaded units") && !strings.Contains(string(output), "By units") {
		t.Skipf("systemd has no test mode here: %v: %.500s", err, output)
	}
	if cycle := regexp.MustCompile(".*ordering cycle.*").Find(output); cycle != nil {
		t.Errorf("systemd reports: %s", cycle)
	}
	for _, expected := range []string{"Action: loftlock.service -> start", "Action: mnt-show.mount -> start", "Before: loftlock.service (origin-file"} {
		if !strings.Contains(string(output), expected) {
			t.Errorf("the transaction lacks %q", expected)
		}
	}
}
