package faultydisk

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

func TestMain(m *testing.M) {
	clustertest.EnterMountNamespace()
	m.Run()
}
