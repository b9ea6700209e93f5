package lockfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// callInTracee makes the stopped process pid run one system call, and returns its raw result. It overwrites the next
// instruction, so the process cannot continue.
func callInTracee(pid int, memory *os.File, number uint64, arguments [4]uint64) (result uint64, err error) {
	var registers unix.PtraceRegs
	if err := unix.PtraceGetRegs(pid, &registers); err != nil {
		return 0, err
	}
	registers.Rax = number
	registers.Rdi, registers.Rsi, registers.Rdx, registers.R10 = arguments[0], arguments[1], arguments[2], arguments[3]
	syscallInstruction := []byte{0x0f, 0x05}
	_, err = memory.WriteAt(syscallInstruction, int64(registers.Rip))
	if err := errors.Join(err, unix.PtraceSetRegs(pid, &registers)); err != nil {
		return 0, err
	}
	err = errors.Join(unix.PtraceSingleStep(pid), waitForTrap(pid), unix.PtraceGetRegs(pid, &registers))
	return registers.Rax, err
}
