package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const (
	automaticKeys = "node = \"Auto\"\naddress = \"AUTO\"\nrole = \"worker\"\nseeds = [\"127.0.0.1\"]\n"
	machineFence  = "[fence]\nmethod = \"agent\"\nmachine_id_file = \"id\"\nbatch_size = 50\n" +
		"[[fence.device]]\nagent = \"stop\"\narguments = [\"{machine_id}\"]\n"
)

func TestOneFileServesEveryWorker(t *testing.T) {
	directory := t.TempDir()
	loaded, err := loadText(t, directory, automaticKeys+machineFence)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(directory, "copy.toml")
	if err := loaded.Write(path); err != nil {
		t.Fatal(err)
	}
	if actual, err := Load(path); err != nil || !reflect.DeepEqual(actual, loaded) || !actual.IsNodeAutomatic {
		t.Fatalf("Load = %+v, %v; expected %+v", actual, err, loaded)
	}

	for _, test := range []struct{ content, expected string }{{"\n", "is empty"}, {"a b", `machine ID "a b" is invalid`}, {"i-0abc\r\n", ""}} {
		if err := os.WriteFile(filepath.Join(directory, "id"), []byte(test.content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := loaded.ResolveHost(t.Context()); (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("ResolveHost with the machine ID %q = %v, expected %q", test.content, err, test.expected)
		}
	}
	hostName, _ := os.Hostname() // ResolveHost fails if this does.
	for listen, expected := range map[string]string{"": "127.0.0.1:7420", ":9000": "127.0.0.1:9000", "127.0.0.9:9000": "127.0.0.9:9000"} {
		loaded.Listen = listen
		resolved, err := loaded.ResolveHost(t.Context())
		if err != nil || resolved.Address != expected || resolved.Name != hostName || resolved.GetFenceTarget().MachineID != "i-0abc" {
			t.Errorf("ResolveHost with listen %q = %+v, %v; expected the address %s", listen, resolved, err, expected)
		}
	}
}

func TestAutomaticValuesAreChecked(t *testing.T) {
	for expected, text := range map[string]string{
		`needs role = "worker"`:         strings.Replace(automaticKeys, "worker", "server", 1) + fenceTable,
		"needs seeds":                   strings.Replace(automaticKeys, `"127.0.0.1"`, "", 1) + fenceTable,
		`node is "7": expected`:         strings.Replace(automaticKeys, "Auto", "7", 1) + fenceTable,
		"uses {node}":                   automaticKeys + strings.Replace(machineFence, `id}"`, `id}", "{node}"`, 1),
		"machine_id_file is not set":    automaticKeys + "[fence]\nmethod = \"agent\"\n[[fence.device]]\nagent = \"a\"\narguments = [\"{machine_id}\"]\n",
		`unknown key "fence.machineid"`: automaticKeys + fenceTable + "machineid = \"a\"\n",
	} {
		if _, err := loadText(t, t.TempDir(), text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
	}
}

func TestPreviousAddressIsUsedOnlyIfTheMachineHasIt(t *testing.T) {
	settings := Config{Socket: Socket{Path: filepath.Join(t.TempDir(), "socket")}}
	for content, expected := range map[string]string{"127.0.0.1:7420": "127.0.0.1", "224.0.0.1:7420": "", "damaged": ""} {
		if err := os.WriteFile(settings.Socket.Path+AddressFileSuffix, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if actual := settings.readPreviousHost(); actual != expected {
			t.Errorf("the host of %q is %q, expected %q", content, actual, expected)
		}
	}
}
