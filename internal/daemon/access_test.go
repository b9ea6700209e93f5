package daemon

import (
	"io/fs"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/sys/unixsocket"
)

func TestSocketPermissionsAreComparedWithAClientsCredentials(t *testing.T) {
	const status = "Name:\tjob\nUid:\t1\t1\t1\t1000\nGid:\t2\t2\t2\t100\nGroups:\t20 21 \nCapEff:\t"
	for _, test := range []struct {
		mode            fs.FileMode
		userID, groupID int
		capabilities    string
		expected        bool
	}{
		{0o666, 0, 0, "0", true}, {0o660, 0, 0, "0", false}, {0o660, 0, 0, "2", true}, {0o660, 0, 100, "0", true},
		{0o660, 0, 21, "0", true}, {0o606, 0, 21, "0", false}, {0o600, 1000, 0, "0", true}, {0o660, 1, 2, "0", false},
	} {
		permissions := unixsocket.Permissions{Mode: test.mode, UserID: test.userID, GroupID: test.groupID}
		if mayConnect(status+test.capabilities+"\n", permissions) != test.expected {
			t.Errorf("mayConnect is %t for %+v", !test.expected, test)
		}
	}
}
