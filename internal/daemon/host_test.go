package daemon

import (
	"log/slog"
	"net"
	"path/filepath"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestCheckPassesBesideADaemonWithoutSuccessors(t *testing.T) {
	for version, isFailureExpected := range map[uint16]bool{wire.ReplayVersion - 1: false, wire.ReplayVersion: true} {
		settings := createConfigs(t, 1)[0]
		t.Chdir(filepath.Dir(settings.Socket.Path)) // The path may be too long for an address.
		listener, err := net.Listen("unix", filepath.Base(settings.Socket.Path))
		checkError(t, err)
		result := make(chan error)
		go func() { result <- CheckHost(t.Context(), settings, slog.New(slog.DiscardHandler)) }()
		accepted, err := listener.Accept()
		checkError(t, err)
		_, err = accepted.Write((&wire.Event{Type: wire.EventWelcome, Version: version}).Append(nil))
		checkError(t, err)
		if err := <-result; (err != nil) != isFailureExpected {
			t.Errorf("error = %v beside a daemon of version %d that refuses peers; expected one: %t", err, version, isFailureExpected)
		}
		checkError(t, accepted.Close())
		checkError(t, listener.Close())
	}
}
