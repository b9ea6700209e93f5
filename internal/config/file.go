package config

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
)

const (
	// maxFileSize has room for the address overrides of the largest cluster.
	maxFileSize = bytesize.MiB
	// maxNestingDepth bounds the parser's memory, which grows with the square of the depth.
	maxNestingDepth = 100
	// pipeTimeout bounds the wait for a file that is a pipe or a terminal.
	pipeTimeout = 5 * time.Second
)

// readSmallFile returns the content and the mode of the file at path, in bounded time and memory.
func readSmallFile(path string) (content []byte, mode fs.FileMode, err error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	_ = file.SetReadDeadline(time.Now().Add(pipeTimeout)) // A regular file has no deadline.
	content, err = io.ReadAll(io.LimitReader(file, int64(maxFileSize)+1))
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = fmt.Errorf("%s is not a regular file, and has not ended within %v", path, pipeTimeout)
	case err == nil && len(content) == 0 && !info.Mode().IsRegular():
		err = fmt.Errorf("%s is not a regular file, and has no content", path)
	case len(content) > int(maxFileSize):
		err = fmt.Errorf("%s is larger than the limit of %v", path, maxFileSize)
	}
	return content, info.Mode(), err
}

// checkNesting counts open brackets, and the dots of a key. It also counts those in strings and
// comments, which the limit leaves room for.
func checkNesting(content string) error {
	lineNumber, bracketCount, dotCount := 1, 0, 0
	for index, character := range content {
		switch character {
		case '[', '{':
			bracketCount++
		case ']', '}':
			bracketCount = max(0, bracketCount-1)
		case '.':
			if index > 0 && content[index-1] != '.' {
				dotCount++
			}
		case ',':
			dotCount = 0
		case '\n':
			lineNumber, dotCount = lineNumber+1, 0
		}
		if bracketCount+dotCount > maxNestingDepth {
			return fmt.Errorf("line %d: keys or brackets are nested more than %d deep", lineNumber, maxNestingDepth)
		}
	}
	return nil
}

// CheckPaths returns an error if files on this machine are in the way of the data directory or the socket.
func (c *Config) CheckPaths() error {
	return errors.Join(
		checkFileType("data_directory", c.DataDirectory, os.Stat, fs.ModeDir, "directory"),
		checkFileType("socket.path", c.Socket.Path, os.Lstat, fs.ModeSocket, "socket"))
}

// checkFileType accepts a path that does not exist yet.
func checkFileType(
	key, path string, stat func(string) (fs.FileInfo, error), expected fs.FileMode, typeName string,
) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	info, err := stat(path)
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	} else if info.Mode().Type() != expected {
		return fmt.Errorf("%s %q exists and is not a %s", key, path, typeName)
	}
	return nil
}
