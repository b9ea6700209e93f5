package provision

import (
	"fmt"
	"os"
	"regexp"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/config"
)

// The template's key "node" is the highest number that has been given out, since the nodes' directories need not be kept.

var nodeNumberPattern = regexp.MustCompile(`(?im)^[ \t]*node[ \t]*=[ \t]*\w+|^[ \t]*\[`)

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
	line, match := fmt.Appendf(nil, "node = %d", lastNumber), nodeNumberPattern.FindIndex(content)
	switch {
	case match == nil:
		content = fmt.Appendf(content, "\n%s\n", line)
	case content[match[1]-1] == '[': // The first table ends the keys of the top level.
		content = slices.Insert(content, match[0], append(line, '\n')...)
	default:
		content = slices.Replace(content, match[0], match[1], line...)
	}
	if err := os.WriteFile(path+".new", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
