package store

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

// Host identifies a machine and its boot. Unlike /etc/machine-id, a clone of the disks does not inherit it.
type Host struct {
	BootID string `json:"boot_id,omitempty"`
	// ProductUUID is empty if the firmware has none, or the daemon may not read it.
	ProductUUID string `json:"product_uuid,omitempty"`
	// MACAddresses has the permanent addresses of the network devices.
	MACAddresses []string `json:"mac_addresses,omitempty"`
	// IsVirtual says that the machine has a hypervisor, which can give a clone the same IDs.
	IsVirtual bool `json:"-"`
}

// hypervisorFeature is X86_FEATURE_HYPERVISOR in the list of a processor's modalias.
const hypervisorFeature = ",009F"

// hypervisorVendors identify virtual machines on other architectures.
var hypervisorVendors = []string{"QEMU", "VMware, Inc.", "Amazon EC2", "Google", "Microsoft Corporation"}

// IdentifyHost describes this machine from the sysfs at sysfsPath.
func IdentifyHost(sysfsPath string) Host {
	const permanentAddressType = "0" // NET_ADDR_PERM
	readValue := func(path ...string) string {
		content, _ := os.ReadFile(filepath.Join(path...)) // A missing value is not compared.
		return strings.TrimSpace(string(content))
	}
	host := Host{BootID: readValue(bootIDPath), ProductUUID: readValue(sysfsPath, "class/dmi/id/product_uuid")}
	host.IsVirtual = strings.Contains(readValue(sysfsPath, "devices/system/cpu/modalias"), hypervisorFeature) ||
		readValue(sysfsPath, "hypervisor/type") != "" || slices.Contains(hypervisorVendors, readValue(sysfsPath, "class/dmi/id/sys_vendor"))
	devicePaths, _ := filepath.Glob(filepath.Join(sysfsPath, "class/net/*/device")) // The pattern is valid.
	for _, devicePath := range devicePaths {
		directory := filepath.Dir(devicePath)
		if address := readValue(directory, "address"); address != "" && readValue(directory, "addr_assign_type") == permanentAddressType {
			host.MACAddresses = append(host.MACAddresses, address)
		}
	}
	return host
}

// GetID returns what the voters record of h.
func (h Host) GetID() replicated.HostID {
	hashValue := func(value string) uint64 {
		if value == "" {
			return 0
		}
		sum := sha256.Sum256([]byte(value))
		return binary.LittleEndian.Uint64(sum[:])
	}
	return replicated.HostID{Boot: hashValue(h.BootID), Product: hashValue(h.ProductUUID)}
}

// IsOtherBoot reports whether h and other are known to be different boots.
func (h Host) IsOtherBoot(other Host) bool {
	return h.BootID != "" && other.BootID != "" && h.BootID != other.BootID
}

// IsOtherMachine reports whether h and other are known to have different hardware.
func (h Host) IsOtherMachine(other Host) bool {
	switch {
	case !h.IsOtherBoot(other):
		return false
	case h.ProductUUID != "" && other.ProductUUID != "":
		return h.ProductUUID != other.ProductUUID
	}
	isShared := func(address string) bool { return slices.Contains(other.MACAddresses, address) }
	return len(h.MACAddresses) > 0 && len(other.MACAddresses) > 0 && !slices.ContainsFunc(h.MACAddresses, isShared)
}
