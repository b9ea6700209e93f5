package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestUnsuitableFilesAreRefusedWithoutReadingThemWhole(t *testing.T) {
	fifoPath, largePath := filepath.Join(t.TempDir(), "fifo"), filepath.Join(t.TempDir(), "large")
	err := errors.Join(syscall.Mkfifo(fifoPath, 0o600), os.WriteFile(largePath, nil, 0o600), os.Truncate(largePath, 8<<30))
	if err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[string]string{
		fifoPath: "not a regular file", largePath: "limit of 1MiB", "/dev/zero": "limit of 1MiB", t.TempDir(): "is a directory",
	} {
		_, configError := Load(path)
		_, keyError := ReadKey(path)
		if !strings.Contains(fmt.Sprint(configError), expected) || !strings.Contains(fmt.Sprint(keyError), expected) {
			t.Errorf("%s: errors are %v and %v, expected %q in both", path, configError, keyError, expected)
		}
	}
}

func TestLoadReadsAPipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	go func() {
		defer writer.Close()
		fmt.Fprint(writer, nodeKeys+fenceTable)
	}()
	if _, err := Load(fmt.Sprint("/dev/fd/", reader.Fd())); err != nil {
		t.Error(err)
	}
}

func TestCheckPaths(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.WriteFile("file", nil, 0o600), os.Symlink("absent", "link")); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ dataDirectory, socketPath, expected string }{
		{"new/data", "new/socket", "<nil>"},
		{"file", "socket", `data_directory "file" exists and is not a directory`},
		{"file/data", "socket", "data_directory: stat file/data: not a directory"},
		{"link", "socket", "data_directory: stat link: no such file or directory"},
		{".", "file", `socket.path "file" exists and is not a socket`},
		{".", "file/socket", "socket.path: lstat file/socket: not a directory"},
	} {
		settings := Config{DataDirectory: test.dataDirectory, Socket: Socket{Path: test.socketPath}}
		if actual := fmt.Sprint(settings.CheckPaths()); actual != test.expected {
			t.Errorf("CheckPaths = %s, expected %s", actual, test.expected)
		}
	}
}
