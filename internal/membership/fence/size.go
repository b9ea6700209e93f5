package fence

import (
	"fmt"

	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
)

// MaxConfigLength bounds the encoding of a Config, since each voter keeps that of every member in memory and on disk.
const MaxConfigLength = 8 << 10

// CheckLength returns an error if c is too large for a member that joins.
func (c Config) CheckLength() error {
	if length := len(codec.EncodeJSON(c)); length > MaxConfigLength {
		return fmt.Errorf("the devices and post_fence_command take %d bytes as JSON, and the limit is %d: "+
			"move long values to a file that the agent reads", length, MaxConfigLength)
	}
	return nil
}
