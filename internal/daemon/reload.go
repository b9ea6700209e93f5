package daemon

import (
	"cmp"
	"reflect"
	"strings"

	"github.com/lofthouse-pictures/loftlock/internal/config"
	"github.com/lofthouse-pictures/loftlock/internal/config/bytesize"
)

// Reload calls loadSettings, applies what can change while the daemon runs,
// and logs the keys that need a restart. Invalid settings change nothing.
func (d *Daemon) Reload(loadSettings func() (*config.Config, error)) {
	settings, err := loadSettings()
	if err == nil {
		err = CheckConfig(settings)
	}
	if err != nil {
		d.logger.Error("cannot reload the configuration, so the running one stays", "error", err)
		return
	}
	if err := d.changeMemoryCap(int64(settings.MemoryCap)); err != nil {
		d.logger.Warn("the new memory_cap needs a restart, and first a drain if serve --check says so", "memory_cap", settings.MemoryCap.String(), "error", err)
	}
	settings.MemoryCap = d.config.MemoryCap
	if keys := listChangedKeys("", reflect.ValueOf(*d.loadedConfig), reflect.ValueOf(*settings)); len(keys) > 0 {
		d.logger.Warn("changed settings need a restart", "keys", strings.Join(keys, ","))
	}
	d.logger.Info("reloaded the configuration", "memory_cap", bytesize.Size(d.capBytes.Load()).String())
}

// changeMemoryCap applies capBytes to this node at once. The other nodes learn it with the next view.
func (d *Daemon) changeMemoryCap(capBytes int64) error {
	if capBytes == d.capBytes.Load() {
		return nil
	}
	refusal := errNotJoined
	err := d.runInline(func() {
		if d.engine != nil {
			refusal = d.engine.SetCapBytes(capBytes)
		}
		if refusal == nil {
			d.setMemoryCap(capBytes)
		}
	})
	if err := cmp.Or(err, refusal); err != nil {
		return err
	}
	d.runner.SetCapBytes(capBytes)
	return nil
}

// listChangedKeys returns the TOML keys, after prefix, in which two structs of one type differ.
func listChangedKeys(prefix string, running, loaded reflect.Value) (keys []string) {
	for index := range running.NumField() {
		key, _, _ := strings.Cut(running.Type().Field(index).Tag.Get("toml"), ",")
		switch runningField, loadedField := running.Field(index), loaded.Field(index); {
		case key == "" || key == "-":
		case runningField.Kind() == reflect.Struct:
			keys = append(keys, listChangedKeys(prefix+key+".", runningField, loadedField)...)
		case !reflect.DeepEqual(runningField.Interface(), loadedField.Interface()):
			keys = append(keys, prefix+key)
		}
	}
	return keys
}
