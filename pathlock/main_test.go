package pathlock_test

import (
	"os"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] == driverArgument {
		runDriver()
		return
	}
	clustertest.EnterMountNamespace()
	m.Run()
}
