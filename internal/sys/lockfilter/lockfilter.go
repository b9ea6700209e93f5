// Package lockfilter makes the kernel refuse the locks that it would grant on a FUSE file system without a request: locks
// on directories and FIFOs, and file leases. It uses two programs of the BPF security module (journal/mount-local-locks.md).
package lockfilter

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

const (
	activeModulesPath = "/sys/kernel/security/lsm"
	// programLicense must be compatible with the GPL, or the kernel refuses a security program.
	programLicense = "Dual MIT/GPL"
	// minorBits is the width of the minor number in the kernel's dev_t.
	minorBits     = 20
	argumentBytes = 8
	permitLabel   = "permit"
)

// Filter is attached until Close, or the end of the process. The garbage collector closes one that is unreachable.
type Filter struct{ links []io.Closer }

// Attach refuses, on the file system with st_dev device, each lock on anything but a regular file with ENOLCK, and each
// F_SETLEASE with EINVAL. It needs root.
func Attach(device uint64) (*Filter, error) {
	modules, err := os.ReadFile(activeModulesPath)
	if err != nil {
		return nil, err
	}
	// The kernel would accept the programs, and never run them.
	if active := strings.TrimSpace(string(modules)); !slices.Contains(strings.Split(active, ","), "bpf") {
		return nil, fmt.Errorf("the active security modules are %q: add bpf with the kernel parameter lsm", active)
	}
	types, err := btf.LoadKernelSpec()
	if err != nil {
		return nil, err
	}
	offsets, err := findOffsets(types)
	if err != nil {
		return nil, err
	}
	// Only kernels before 5.11 need it, and the load reports that. The library's package rlimit would probe at each program's start.
	_ = unix.Setrlimit(unix.RLIMIT_MEMLOCK, &unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY})
	filter := &Filter{}
	for hook, instructions := range buildPrograms(offsets, device) {
		attached, err := attachProgram(hook, instructions)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("security hook %s: %w", hook, err), filter.Close())
		}
		filter.links = append(filter.links, attached)
	}
	return filter, nil
}

// Close detaches the programs.
func (f *Filter) Close() (err error) {
	for _, attached := range f.links {
		err = errors.Join(err, attached.Close())
	}
	return err
}

func attachProgram(hook string, instructions asm.Instructions) (link.Link, error) {
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "loftlock", Type: ebpf.LSM, AttachType: ebpf.AttachLSMMac, AttachTo: hook,
		Instructions: instructions, License: programLicense,
	})
	if err != nil {
		return nil, err
	}
	defer program.Close()
	return link.AttachLSM(link.LSMOptions{Program: program})
}

// fieldOffsets are the byte offsets of the fields that the programs read.
type fieldOffsets struct{ fileInode, inodeMode, inodeSuperBlock, superBlockDevice int16 }

func findOffsets(types *btf.Spec) (offsets fieldOffsets, err error) {
	for _, field := range []struct {
		structName, name string
		offset           *int16
	}{
		{"file", "f_inode", &offsets.fileInode}, {"inode", "i_mode", &offsets.inodeMode},
		{"inode", "i_sb", &offsets.inodeSuperBlock}, {"super_block", "s_dev", &offsets.superBlockDevice},
	} {
		var structure *btf.Struct
		if err := types.TypeByName(field.structName, &structure); err != nil {
			return offsets, fmt.Errorf("the kernel's struct %s: %w", field.structName, err)
		}
		index := slices.IndexFunc(structure.Members, func(member btf.Member) bool { return member.Name == field.name })
		if index < 0 {
			return offsets, fmt.Errorf("the kernel's struct %s has no field %s", field.structName, field.name)
		}
		*field.offset = int16(structure.Members[index].Offset.Bytes())
	}
	return offsets, nil
}

// buildPrograms returns the program of each hook. R1 points to the hook's arguments, of which the first is the file.
func buildPrograms(offsets fieldOffsets, device uint64) map[string]asm.Instructions {
	loadArgument := func(register asm.Register, index int16) asm.Instruction {
		return asm.LoadMem(register, asm.R1, index*argumentBytes, asm.DWord)
	}
	loadInode := asm.Instructions{loadArgument(asm.R2, 0), asm.LoadMem(asm.R2, asm.R2, offsets.fileInode, asm.DWord)}
	// It follows loadInode.
	refuseOnDevice := func(errno unix.Errno) asm.Instructions {
		return asm.Instructions{
			asm.LoadMem(asm.R2, asm.R2, offsets.inodeSuperBlock, asm.DWord),
			asm.LoadMem(asm.R2, asm.R2, offsets.superBlockDevice, asm.Word),
			asm.JNE.Imm32(asm.R2, int32(unix.Major(device)<<minorBits|unix.Minor(device)), permitLabel),
			asm.Mov.Imm(asm.R0, -int32(errno)),
			asm.Return(),
			asm.Mov.Imm(asm.R0, 0).WithSymbol(permitLabel),
			asm.Return(),
		}
	}
	return map[string]asm.Instructions{
		// The second argument is the type of the lock.
		"file_lock": slices.Concat(asm.Instructions{
			loadArgument(asm.R3, 1),
			asm.JEq.Imm32(asm.R3, unix.F_UNLCK, permitLabel),
		}, loadInode, asm.Instructions{
			asm.LoadMem(asm.R3, asm.R2, offsets.inodeMode, asm.Half),
			asm.And.Imm(asm.R3, unix.S_IFMT),
			asm.JEq.Imm(asm.R3, unix.S_IFREG, permitLabel),
		}, refuseOnDevice(unix.ENOLCK)),
		// The others are those of fcntl.
		"file_fcntl": slices.Concat(asm.Instructions{
			loadArgument(asm.R3, 1),
			asm.JNE.Imm32(asm.R3, unix.F_SETLEASE, permitLabel),
			loadArgument(asm.R3, 2),
			asm.JEq.Imm32(asm.R3, unix.F_UNLCK, permitLabel),
		}, loadInode, refuseOnDevice(unix.EINVAL)),
	}
}
