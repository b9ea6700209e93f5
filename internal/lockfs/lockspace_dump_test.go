package lockfs

import (
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/fakedaemon"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestDeclarationIsNotJudgedByADumpOfADemotedMaster(t *testing.T) {
	t.Parallel()
	const incomplete, held, free = `{"master_node": 2, "demoted_node": 2, "omitted_count": 1}`, `{"granted": [{"node": 3}]}`, `{}`
	for expectsMismatch, dumps := range map[bool][]string{false: {held, incomplete, held}, true: {incomplete, held, free}} {
		daemon, fs := fakedaemon.Listen(t), new(fileSystem).connectComponents()
		fs.daemon = &daemonLink{querySlots: make(chan struct{}, 1)}
		result := startOperation(func() (err error) {
			if fs.client, err = loftlock.Dial(t.Context(), daemon.SocketPath); err != nil {
				return err
			}
			defer fs.client.Close()
			return fs.checkDeclaration(t.Context(), declaration{name: "volume", value: "1"})
		})
		session := daemon.AcceptWithLease(time.Hour)
		for _, dump := range dumps {
			session.SendEvents(wire.Event{Type: wire.EventAdmin, ID: session.ExpectRequest(wire.RequestAdmin).ID, Payload: []byte(dump)})
		}
		if err := <-result; isMismatch(err) != expectsMismatch || !expectsMismatch && err != nil {
			t.Errorf("dumps %q: error %v, expected a mismatch: %t", dumps, err, expectsMismatch)
		}
	}
}
