package provision

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/BurntSushi/toml"
	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/config"
)

// The template's key "node" is the highest number that has been given out, since the nodes' directories need not be kept.

// lockFileName serializes the commands that add nodes. On NFS, a lock on the directory would exclude only this machine.
const lockFileName = ".lock"

const byteOrderMark = "\ufeff"

// lockDirectory waits for the exclusive use of directory, which lasts until the result is closed.
func lockDirectory(directory string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Flock(int(file.Fd()), unix.LOCK_EX)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", file.Name(), err), file.Close())
	}
	return file, nil
}

// findLastNumber returns the highest node number in use. A template of an earlier release does not have it.
func findLastNumber(template *config.Config, existing []*config.Config) (uint32, error) {
	lastNumber := template.Node
	for _, settings := range existing {
		lastNumber = max(lastNumber, settings.Node)
	}
	if template.Node == 0 && len(existing) < max(1, len(template.Seeds), int(lastNumber)) {
		return 0, fmt.Errorf("the node numbers in use are unknown, because some nodes' directories are missing: "+
			"set `node` in %s to the highest number that any node has had", TemplateFileName)
	}
	return lastNumber, nil
}

// recordLastNumber sets the key "node" of the template at path, and keeps the rest of its text.
func recordLastNumber(path string, lastNumber uint32) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(setNodeKey(string(content), lastNumber))
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// setNodeKey returns template, which is valid TOML, with number as the value of the top-level key "node".
// The line of that key is the first after which the parser knows it.
func setNodeKey(template string, number uint32) string {
	offset := len(template) - len(strings.TrimPrefix(template, byteOrderMark))
	withNewKey := fmt.Sprintf("%snode = %d\n%s", template[:offset], number, template[offset:])
	for line := range strings.Lines(template[offset:]) {
		var keys struct{ Node *uint32 }
		if _, err := toml.Decode(template[:offset+len(line)], &keys); err == nil && keys.Node != nil {
			assignment, _, _ := strings.Cut(line, "#")
			endOffset := offset + len(strings.TrimRight(assignment, " \t\r\n"))
			return fmt.Sprintf("%snode = %d%s", template[:offset], number, template[endOffset:])
		}
		offset += len(line)
	}
	return withNewKey
}
