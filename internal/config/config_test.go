package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/engine/placement"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

const (
	nodeKeys   = "node = 3\naddress = \"render03\"\n"
	fenceTable = "[fence]\nmethod = \"lease\"\n"
)

func loadText(t *testing.T, directory, text string) (*Config, error) {
	t.Helper()
	path := filepath.Join(directory, FileName)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestLoadAcceptsFilesAsPeopleSaveThem(t *testing.T) {
	directory := t.TempDir()
	expected, err := loadText(t, directory, nodeKeys+"memory_cap = \"64MiB\"\n"+fenceTable)
	if err != nil {
		t.Fatal(err)
	}
	if expected.Name != "render03" || expected.Address != "render03:7420" || expected.GetListenAddress() != ":7420" ||
		expected.KeyFile != filepath.Join(directory, KeyFileName) || expected.MemoryCap != 64<<20 {
		t.Fatalf("unexpected defaults: %+v", expected)
	}
	actual, err := loadText(t, directory,
		"\ufeffNode = 3\r\n\r\nADDRESS = \"Render03\"\r\nMemory_Cap = \"64 mib\"\r\n[Fence]\r\nMethod = \"LEASE\"\r\n[log]\r\nlevel = \"Info\"")
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("Load = %+v, %v; expected %+v", actual, err, expected)
	}
}

func TestRoleAndFailureDomainsSurviveWrite(t *testing.T) {
	directory := t.TempDir()
	loaded, err := loadText(t, directory, nodeKeys+"role = \"Worker\"\nrack = \" R1\"\nsite = \"Cloud\"\n"+fenceTable)
	if err != nil || loaded.Role != view.RoleWorker || loaded.Rack != "r1" || loaded.Site != "cloud" {
		t.Fatalf("Load = %+v, %v; expected a worker in rack r1 of site cloud", loaded, err)
	}
	path := filepath.Join(directory, "copy.toml")
	if err := loaded.Write(path); err != nil {
		t.Fatal(err)
	}
	if actual, err := Load(path); err != nil || !reflect.DeepEqual(actual, loaded) {
		t.Fatalf("Load = %+v, %v; expected %+v", actual, err, loaded)
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	for _, test := range []struct{ text, expected string }{
		{nodeKeys + "memory_limit = 5\n" + fenceTable, `unknown key "memory_limit"`},
		{nodeKeys + fenceTable + "[remastering]\nenabled = true\n", `unknown key "remastering.enabled"`},
		{nodeKeys + fenceTable + "[remastering]\nbaseline = \"hashed\"\n", `unknown key "remastering.baseline"`},
		{nodeKeys + "NODE = 4\n" + fenceTable, "differ only in letter case"},
		{nodeKeys, "no fence method"},
		{nodeKeys + "address_overrides = \"a=b\"\n" + fenceTable, "address_overrides is not a table"},
		{
			nodeKeys + "[fence]\nmethod = \"agent\"\n[[fence.device]]\nagent = \"a\"\nParameters = [\"outlet=7\"]\n" +
				"[[fence.device]]\nagent = \"b\"\nParameters = {outlet = \"7\"}\n",
			"fence.device.parameters is not a table",
		},
		{nodeKeys + "[fence]\nmethod = \"agent\"\n", "at least one device"},
		{"address = \"a\"\n" + fenceTable, "node is not set"},
		{"node = -1\n", `"node"`},
		{"node = 1\n" + fenceTable, "address: "},
		{nodeKeys + "seeds = [\"0.0.0.0:1\"]\n" + fenceTable, `seeds: "0.0.0.0:1"`},
		{nodeKeys + "name = \"a\\nb\"\n" + fenceTable, `name "a\nb"`},
		{nodeKeys + "role = \"client\"\n" + fenceTable, `expected "server" or "worker"`},
		{nodeKeys + "rack = \"row 1\"\n" + fenceTable, `rack "row 1"`},
		{nodeKeys + "site = \"" + strings.Repeat("a", 64) + "\"\n" + fenceTable, "at most 63 bytes"},
		{nodeKeys + "memory_cap = \"lots\"\n" + fenceTable, "memory_cap"},
		{nodeKeys + "failure_timeout = 6\n" + fenceTable, "failure_timeout is 6ns"},
		{nodeKeys + "listen = \"7420\"\n" + fenceTable, `listen is "7420"`},
		{nodeKeys + fenceTable + "[socket]\nmode = \"0999\"\n", "socket.mode"},
		{nodeKeys + fenceTable + "[log]\nformat = \"xml\"\n", "log.format"},
		{nodeKeys + "failure_timeout = \"2h\"\n" + fenceTable, "expected at most 1h"},
		{nodeKeys + "drain_timeout = \"2562047h\"\n" + fenceTable, "drain_timeout is 2562047h"},
		{nodeKeys + "listen = \":74200\"\n" + fenceTable, `listen is ":74200"`},
		{nodeKeys + "listen = \"a b:1\"\n" + fenceTable, `listen is "a b:1"`},
		{nodeKeys + "data_directory = \"a\\u0000\"\n" + fenceTable, `data_directory "a\x00"`},
		{nodeKeys + fenceTable + "post_fence_command = [\"a\", \"\\u0000\"]\n", "NUL byte"},
		{nodeKeys + fenceTable + "[metrics]\nlisten = \"127.0.0.1:7420\"\n", "need port 7420"},
		{nodeKeys + fenceTable + "[socket]\npath = \"/run/" + strings.Repeat("s", 195) + "\"\n", "at most 80 bytes"},
		{nodeKeys + fenceTable + "[socket]\npath = \"/run/loftlock/\"\n", "names a file"},
		{nodeKeys + fenceTable + "[socket]\npath = \"/var/lib/loftlock\"\n", "is data_directory"},
		{nodeKeys + fenceTable + "[address_overrides]\na = \"b\"\n\"a:7420\" = \"c\"\n", "two keys name a:7420"},
		{"a = " + strings.Repeat("{a=", 20_000), "line 1: keys or brackets are nested"},
		{nodeKeys + strings.Repeat("a.", 20_000) + "a = 1", "line 3: keys or brackets are nested"},
		{"memory_cap = \"" + strings.Repeat("9", 500_000) + "\"", "more than 100 characters"},
		{nodeKeys + "=\n", "line 3"},
	} {
		if _, err := loadText(t, t.TempDir(), test.text); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("Load(%q) = %v; expected an error with %q", test.text, err, test.expected)
		}
	}
}

func TestWriteThenLoadKeepsEverySetting(t *testing.T) {
	directory := t.TempDir()
	expected := Default()
	expected.Node, expected.Address, expected.Listen = 7, "[::1]:9000", "[::1]:9001"
	expected.Seeds, expected.AddressOverrides = []string{"a", "b:1"}, map[string]string{"a": "127.0.0.1:2"}
	expected.DeadlockTimeout, expected.Metrics.Listen = 0, ""
	expected.Remastering = placement.Options{Disabled: true}
	expected.Fence = Fence{Method: fence.MethodAgent, PostFenceCommand: []string{"replay", "a b"}, Devices: []FenceDevice{
		{Agent: "bin/agent", Parameters: map[string]string{"ip": `"x"`}, Timeout: time.Second},
		{Agent: "fence_dummy", Action: "reboot"},
	}}
	path := filepath.Join(directory, FileName)
	if err := expected.Write(path); err != nil {
		t.Fatal(err)
	}
	expected.KeyFile, expected.Fence.Devices[0].Agent = filepath.Join(directory, KeyFileName), filepath.Join(directory, "bin/agent")
	if actual, err := Load(path); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("Load = %+v, %v; expected %+v", actual, err, expected)
	}
}

func TestNormalizeAddress(t *testing.T) {
	for address, expected := range map[string]string{
		"Host.Example": "host.example:7420", " 10.0.0.1:80 ": "10.0.0.1:80", "::1": "[::1]:7420", "[::1]": "[::1]:7420",
		"": "", ":80": "", "a:0": "", "a:65536": "", "a:b:c": "", "a b": "", "..": "", "[::]:1": "",
		"[::1": "", "::1]": "", "[[a]]": "", "a..b": "", "-a": "", "10.0.0.256": "", "10.0.1": "", "224.0.0.1": "",
		"255.255.255.255": "", strings.Repeat("a", 64): "", "fe80::1%eth0": "[fe80::1%eth0]:7420", "a_1.b.": "a_1.b.:7420",
	} {
		if actual, err := NormalizeAddress(address); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("NormalizeAddress(%q) = %q, %v; expected %q", address, actual, err, expected)
		}
	}
}

func TestKeyringFile(t *testing.T) {
	path, keys := filepath.Join(t.TempDir(), KeyFileName), Keyring{NewKey(), NewKey()}
	for format, isValid := range map[string]bool{
		"%x\n%x": true, "\ufeff%X\r\n\r\n\ufeff%x\r\n": true, "%x%x\n": false, "%x\n%.20x\n": false, "%x\n%x\n%[1]x\n": false,
	} {
		if err := os.WriteFile(path, fmt.Appendf(nil, format, keys[0][:], keys[1][:]), 0o600); err != nil {
			t.Fatal(err)
		}
		if actual, err := ReadKeyring(path); (err == nil) != isValid || isValid && !slices.Equal(actual, keys) {
			t.Errorf("ReadKeyring of %q returned %d keys and %v", format, len(actual), err)
		}
	}
	if text := fmt.Sprintf("%v", keys); text != "[(cluster key) (cluster key)]" {
		t.Errorf("a formatted keyring is %q", text)
	}
}

func TestKeyFile(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), KeyFileName), NewKey()
	if err := key.Write(path); err != nil {
		t.Fatal(err)
	}
	if NewKey().Write(path) == nil {
		t.Error("Write replaced a key")
	}
	if actual, err := ReadKey(path); err != nil || actual != key {
		t.Errorf("ReadKey returned another key, or %v", err)
	}
	if text := fmt.Sprintf("%v %x", key, key); text != "(cluster key) (cluster key)" {
		t.Errorf("a formatted key is %q", text)
	}
	if err := os.WriteFile(path, fmt.Appendf(nil, "\ufeff%X\r\n", key[:]), 0o600); err != nil {
		t.Fatal(err)
	}
	if actual, err := ReadKey(path); err != nil || actual != key {
		t.Errorf("ReadKey with a BOM and CRLF returned another key, or %v", err)
	}
	if err := os.Truncate(path, 11); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadKey(path); err == nil || !strings.Contains(err.Error(), "64 hexadecimal digits") {
		t.Errorf("ReadKey of a short key = %v", err)
	}
	if err := os.Chmod(path, 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadKey(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("ReadKey of a public file = %v", err)
	}
}

func TestSyntaxErrorQuotesNoPassword(t *testing.T) {
	_, err := loadText(t, t.TempDir(), nodeKeys+"[[fence.device]]\nparameters = { password = SECRET }\n")
	if err == nil || strings.Contains(err.Error(), "SECRET") || !strings.Contains(err.Error(), "line 4") {
		t.Fatalf("error = %v, expected the line without its value", err)
	}
}
