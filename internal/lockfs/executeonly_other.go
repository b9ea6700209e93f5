//go:build !amd64

package lockfs

import (
	"errors"
	"os"
)

func callInTracee(int, *os.File, uint64, [4]uint64) (uint64, error) { return 0, errors.ErrUnsupported }
