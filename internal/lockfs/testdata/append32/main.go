// Command append32 appends "new" to descriptor 3 with RWF_APPEND. The test builds it as a 32-bit program.
package main

import (
	"log"

	"golang.org/x/sys/unix"
)

func main() {
	if _, err := unix.Pwritev2(3, [][]byte{[]byte("new")}, 0, unix.RWF_APPEND); err != nil {
		log.Fatal(err)
	}
}
