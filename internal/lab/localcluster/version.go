package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/BurntSushi/toml"
)

// adaptToOtherVersion replaces the files of a new cluster with those that the
// `init` of Options.Binary writes, since that version may not read this one's.
func (c *Cluster) adaptToOtherVersion(ctx context.Context) error {
	settings, err := c.buildConfiguration(c.nodes[0])
	if err != nil {
		return err
	}
	output, voterCount := layout(filepath.Join(c.GetDirectory(), "init")), len(c.voters)
	arguments := []string{
		"init", "--in-place", "--fence", "lease", "--dir", string(output),
		"--voters", strconv.Itoa(voterCount), "--group-digits", strconv.Itoa(settings.GroupDigits),
	}
	for _, node := range c.nodes {
		arguments = append(arguments, formatNodeName(node.number)+"="+node.advertisedAddress.String())
	}
	if text, err := exec.CommandContext(ctx, c.options.Binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s init: %w: %s", c.options.Binary, err, text)
	}
	hasRoles, err := c.probeRoleSupport(ctx, output.getPath("probe.toml"))
	errs := []error{err, os.Rename(output.GetKeyPath(), c.GetKeyPath())}
	for number := 1; number <= len(c.nodes); number++ {
		errs = append(errs, c.removeUnknownKeys(number, output.GetConfigPath(number), hasRoles))
		if data := c.GetDataDirectory(number); number <= voterCount {
			errs = append(errs, os.RemoveAll(data), os.Rename(output.GetDataDirectory(number), data))
		}
	}
	return errors.Join(append(errs, os.RemoveAll(string(output)))...)
}

// probeRoleSupport reports whether Options.Binary knows the keys role and rack. It writes a configuration to path.
func (c *Cluster) probeRoleSupport(ctx context.Context, path string) (hasRoles bool, err error) {
	if err := os.WriteFile(path, []byte(`role = "server"`), 0o600); err != nil {
		return false, err
	}
	// The check always fails, because the file lacks the required keys.
	output, _ := exec.CommandContext(ctx, c.options.Binary, "serve", "--check", "--config", path).CombinedOutput()
	return !bytes.Contains(output, []byte(`unknown key`)), ctx.Err()
}

// removeUnknownKeys keeps those keys of a node's configuration that the file at
// examplePath has too, and those that the cluster sets beyond the defaults of `init`.
func (c *Cluster) removeUnknownKeys(number int, examplePath string, hasRoles bool) error {
	var document, example map[string]any
	_, documentErr := toml.DecodeFile(c.GetConfigPath(number), &document)
	_, exampleErr := toml.DecodeFile(examplePath, &example)
	if err := cmp.Or(documentErr, exampleErr); err != nil {
		return err
	}
	filterTable(document, example, "", func(key string) bool {
		return key == "listen" || key == "fence.device" || hasRoles && (key == "role" || key == "rack") ||
			c.options.Settings[key] != nil || c.options.NodeSettings[number][key] != nil
	})
	content, err := toml.Marshal(document)
	if err != nil {
		return err
	}
	return os.WriteFile(c.GetConfigPath(number), content, 0o600)
}

// filterTable deletes the keys that example lacks, unless isRequired holds for their dotted name.
func filterTable(table, example map[string]any, prefix string, isRequired func(key string) bool) {
	for key, value := range table {
		subtable, isTable := value.(map[string]any)
		if isTable {
			exampleSubtable, _ := example[key].(map[string]any)
			filterTable(subtable, exampleSubtable, prefix+key+".", isRequired)
		}
		if len(subtable) == 0 && example[key] == nil && !isRequired(prefix+key) {
			delete(table, key)
		}
	}
}
