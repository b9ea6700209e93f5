package fence

import (
	"context"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/knownissue"
)

func TestHungDeviceDoesNotDelayTheNext(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "expected success within")
	const timeout = 24 * time.Second // The detection of the failure takes the rest of the promised 30 s.
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	if err := runDevices(ctx, newScriptDevice(t.TempDir(), "hung", "sleep 600"), Device{Agent: "true"}); err != nil {
		t.Errorf("the fence has the result %v, expected success within %v", err, timeout)
	}
}
