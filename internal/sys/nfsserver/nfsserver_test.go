package nfsserver

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const sessionVersions = "-2 -3 +4 -4.0 +4.1 +4.2\n"

var fencedAddresses = []netip.Addr{netip.MustParseAddr("::ffff:192.0.2.7"), netip.MustParseAddr("2001:db8::7")}

// createMock returns a directory like the file system nfsd, with one client for each of addresses.
func createMock(t *testing.T, versions string, addresses ...string) string {
	t.Helper()
	directory := t.TempDir()
	err := errors.Join(os.WriteFile(directory+"/versions", []byte(versions), 0o600), os.Mkdir(directory+"/clients", 0o700))
	for index, address := range addresses {
		client := fmt.Sprint(directory, "/clients/", index)
		info := fmt.Sprintf("clientid: 0x%x\naddress: %q\nstatus: confirmed\nname: \"Linux NFSv4.2\"\nminor version: 2\n", index, address)
		err = errors.Join(err, os.Mkdir(client, 0o700), os.WriteFile(client+"/info", []byte(info), 0o600), os.WriteFile(client+"/ctl", nil, 0o600))
	}
	if err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestOnlyTheFencedMachineIsExpired(t *testing.T) {
	directory := createMock(t, sessionVersions, "192.0.2.7:801", "192.0.2.70:801", "[2001:db8::7]:802", "192.0.2.7:803")
	if expiredCount, err := ExpireClients(directory, fencedAddresses); expiredCount != 3 || err != nil {
		t.Errorf("expired %d clients with error %v, expected 3", expiredCount, err)
	}
	for index, expected := range []string{"expire\n", "", "expire\n", "expire\n"} {
		if actual, _ := os.ReadFile(fmt.Sprint(directory, "/clients/", index, "/ctl")); string(actual) != expected {
			t.Errorf("client %d got %q, expected %q", index, actual, expected)
		}
	}
	if expiredCount, err := ExpireClients(createMock(t, sessionVersions), fencedAddresses); expiredCount != 0 || err != nil {
		t.Errorf("a repetition expired %d clients with error %v", expiredCount, err)
	}
}

func TestFenceFailsUnlessItEndsAllRequests(t *testing.T) {
	withoutControl := createMock(t, sessionVersions, "192.0.2.7:801")
	if err := os.Remove(filepath.Join(withoutControl, "clients/0/ctl")); err != nil {
		t.Fatal(err)
	}
	for directory, expected := range map[string]string{
		createMock(t, "-2 +3 +4 -4.0 +4.1 +4.2\n"): "vers3=n",
		createMock(t, "-3 +4 +4.1 +4.2\n"):         "vers4.0=n",
		createMock(t, sessionVersions, "unknown"):  "has the address",
		withoutControl: "ctl",
		t.TempDir():    "not the file system",
	} {
		if _, err := ExpireClients(directory, fencedAddresses); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one with %q", err, expected)
		}
	}
}
