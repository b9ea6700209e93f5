package store

import (
	"os"
	"slices"
	"testing"
	"testing/fstest"
)

func TestIdentifyHostReadsOnlyPermanentAddressesOfDevices(t *testing.T) {
	files, sysfsPath := fstest.MapFS{}, t.TempDir()
	for path, content := range map[string]string{
		"dmi/id/product_uuid": "uuid",
		"net/eth0/device":     "", "net/eth0/addr_assign_type": "0", "net/eth0/address": "permanent",
		"net/eth1/device": "", "net/eth1/addr_assign_type": "1", "net/eth1/address": "random",
		"net/lo/addr_assign_type": "0", "net/lo/address": "virtual",
	} {
		files["class/"+path] = &fstest.MapFile{Data: []byte(content + "\n")}
	}
	if err := os.CopyFS(sysfsPath, files); err != nil {
		t.Fatal(err)
	}
	if host := IdentifyHost(sysfsPath); host.BootID == "" || host.ProductUUID != "uuid" || !slices.Equal(host.MACAddresses, []string{"permanent"}) {
		t.Errorf("IdentifyHost = %+v, expected a boot ID, the UUID and the address of eth0", host)
	}
}

func TestIdentifyHostRecognizesAHypervisor(t *testing.T) {
	for _, test := range []struct {
		path, content string
		expected      bool
	}{
		{"devices/system/cpu/modalias", "cpu:type:x86,ven0000fam0006mod009F:feature:,0000,009E,009F,00C0", true},
		{"devices/system/cpu/modalias", "cpu:type:x86,ven0000fam0006mod009F:feature:,0000,009E,00C0", false},
		{"hypervisor/type", "xen", true},
		{"class/dmi/id/sys_vendor", "QEMU", true},
		{"class/dmi/id/sys_vendor", "Supermicro", false},
	} {
		sysfsPath := t.TempDir()
		if err := os.CopyFS(sysfsPath, fstest.MapFS{test.path: {Data: []byte(test.content + "\n")}}); err != nil {
			t.Fatal(err)
		}
		if isVirtual := IdentifyHost(sysfsPath).IsVirtual; isVirtual != test.expected {
			t.Errorf("IsVirtual = %t with %q in %s", isVirtual, test.content, test.path)
		}
	}
}

func TestIsOtherMachine(t *testing.T) {
	original := Host{BootID: "1", ProductUUID: "uuid", MACAddresses: []string{"a", "b"}}
	for _, test := range []struct {
		host     Host
		expected bool
	}{
		{Host{BootID: "2", ProductUUID: "uuid", MACAddresses: []string{"c"}}, false},
		{Host{BootID: "2", ProductUUID: "other", MACAddresses: []string{"a", "b"}}, true},
		{Host{BootID: "2", MACAddresses: []string{"b", "c"}}, false},
		{Host{BootID: "2", MACAddresses: []string{"c"}}, true},
		{Host{BootID: "1", MACAddresses: []string{"c"}}, false},
		{Host{BootID: "2"}, false},
		{Host{}, false},
	} {
		if original.IsOtherMachine(test.host) != test.expected || test.host.IsOtherMachine(original) != test.expected {
			t.Errorf("IsOtherMachine of %+v and %+v is not %t in both directions", original, test.host, test.expected)
		}
	}
}
