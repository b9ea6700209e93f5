package fence

import (
	"encoding/json"
	"fmt"
)

// MaxConfigLength bounds the encoding of a Config, since each voter keeps that of every member in memory and on disk.
const MaxConfigLength = 8 << 10

// CheckLength returns an error if c is too large for a member that joins.
func (c Config) CheckLength() error {
	encoded, err := json.Marshal(c)
	if len(encoded) > MaxConfigLength {
		return fmt.Errorf("the devices and post_fence_command take %d bytes as JSON, and the limit is %d: "+
			"move long values to a file that the agent reads", len(encoded), MaxConfigLength)
	}
	return err
}
