package knownissue

import (
	"fmt"
	"testing"
)

// Logf writes a diagnostic line that is not taken for a failure of a marked test, as that of t.Logf would be.
func Logf(t testing.TB, format string, arguments ...any) {
	_, _ = fmt.Fprintf(t.Output(), format+"\n", arguments...)
}
