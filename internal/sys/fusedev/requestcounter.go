package fusedev

import (
	"cmp"
	"fmt"
	"strings"
	"sync/atomic"
)

// opcodeNames has the names in linux/fuse.h.
var opcodeNames = [...]string{
	1: "LOOKUP", "FORGET", "GETATTR", "SETATTR", "READLINK", "SYMLINK", 8: "MKNOD", "MKDIR", "UNLINK", "RMDIR", "RENAME",
	"LINK", "OPEN", "READ", "WRITE", "STATFS", "RELEASE", 20: "FSYNC", "SETXATTR", "GETXATTR", "LISTXATTR", "REMOVEXATTR",
	"FLUSH", "INIT", "OPENDIR", "READDIR", "RELEASEDIR", "FSYNCDIR", "GETLK", "SETLK", "SETLKW", "ACCESS", "CREATE",
	"INTERRUPT", 42: "BATCH_FORGET", "FALLOCATE", "READDIRPLUS", "RENAME2", "LSEEK", "COPY_FILE_RANGE",
	50: "SYNCFS",
}

// RequestCounter counts requests by their type. It is safe for concurrent use.
type RequestCounter struct {
	// counts is indexed by the opcode. Index zero has the opcodes without a name.
	counts [len(opcodeNames)]atomic.Int64
}

// Add adds delta to the count of opcode.
func (c *RequestCounter) Add(opcode Opcode, delta int64) {
	if int(opcode) >= len(opcodeNames) || opcodeNames[opcode] == "" {
		opcode = 0
	}
	c.counts[opcode].Add(delta)
}

// String returns a line with the name and the count of each type that has occurred.
func (c *RequestCounter) String() string {
	var text strings.Builder
	for opcode, name := range opcodeNames {
		if count := c.counts[opcode].Load(); count != 0 {
			fmt.Fprintln(&text, cmp.Or(name, "OTHER"), count)
		}
	}
	return text.String()
}
