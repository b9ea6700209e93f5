package lockfs

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/daemon/mountlink"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
)

// The peer of a connection to the daemon is the daemon, which is an operator.
func TestSessionOfMountHasNoOtherPeer(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, cluster: clustertest.Start(t, localcluster.Options{NodeCount: 1})}
	connection, connectionErr := unixsocket.Dial(t.Context(), f.cluster.GetSocketPath(1))
	socket, socketErr := unixsocket.Dial(t.Context(), f.cluster.GetSocketPath(1)+mountlink.SocketSuffix)
	f.check(errors.Join(connectionErr, socketErr))
	defer connection.Close()
	link := mountlink.NewConn(socket)
	defer link.Close()
	f.check(errors.Join(socket.SetDeadline(time.Now().Add(clustertest.Timeout)),
		link.Send(mountlink.Message{Session: &mountlink.Session{}}, getDescriptor(connection))))
	f.expectError("a read from the link", link.Receive(new(mountlink.Directive)), io.EOF)
}
