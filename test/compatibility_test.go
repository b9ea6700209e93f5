package test

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster"
	"github.com/lofthouse-pictures/loftlock/internal/lab/localcluster/clustertest"
)

// These tests pin what the users of release b52b25e rely on.

func TestReleasedAPICompiles(t *testing.T) {
	t.Parallel()
	if output, exitCode := runProcess(t, exec.Command("go", "build", "./testdata/releasedapi")); exitCode != 0 {
		t.Errorf("a program that uses the released API does not compile:\n%s", output)
	}
}

func TestReleasedJSONFieldsRemain(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile("testdata/released_answers.json")
	requireNoError(t, err)
	var answers struct {
		Status loftlock.ClusterStatus
		Locks  loftlock.LockDump
		Event  loftlock.MembershipEvent
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	requireNoError(t, decoder.Decode(&answers))
}

// releasedClient speaks version 1 of the client protocol in hexadecimal, without the project's codec.
type releasedClient struct {
	t    *testing.T
	conn net.Conn
}

// repeatableEvents matches Lease and Blocking, which the daemon may send at any time.
var repeatableEvents = regexp.MustCompile(`^(09.{16}|07.{10})$`)

func (c *testCluster) dialReleasedClient() *releasedClient {
	conn, err := net.Dial("unix", c.GetSocketPath(1))
	c.require(err)
	c.t.Cleanup(func() { _ = conn.Close() })
	c.require(conn.SetDeadline(time.Now().Add(clustertest.Timeout)))
	client := &releasedClient{c.t, conn}
	client.sendFrame("01 0100 0100")
	client.requireFrame("01 0100 01000000 .{16}")
	return client
}

func (c *releasedClient) sendFrame(digits string) {
	c.t.Helper()
	body, err := hex.DecodeString(strings.ReplaceAll(digits, " ", ""))
	requireNoError(c.t, err)
	_, err = c.conn.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body...))
	requireNoError(c.t, err)
}

// requireFrame requires that the next frame matches pattern, and returns the last submatch.
func (c *releasedClient) requireFrame(pattern string) string {
	c.t.Helper()
	expected := regexp.MustCompile("^" + strings.ReplaceAll(pattern, " ", "") + "$")
	for {
		var length uint32
		requireNoError(c.t, binary.Read(c.conn, binary.LittleEndian, &length))
		body := make([]byte, length)
		_, err := io.ReadFull(c.conn, body)
		requireNoError(c.t, err)
		digits := hex.EncodeToString(body)
		if matches := expected.FindStringSubmatch(digits); matches != nil {
			return matches[len(matches)-1]
		}
		if !repeatableEvents.MatchString(digits) {
			c.t.Fatalf("frame = %s, expected %s", digits, pattern)
		}
	}
}

func TestDaemonSpeaksTheReleasedClientProtocol(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 1})
	holder, waiter := c.dialReleasedClient(), c.dialReleasedClient()
	const name = "01 73 2f61" // lockspace "s", name "/a"
	value := "01" + strings.Repeat("ab", 64)

	holder.sendFrame("02 01000000 07000000 0e 070507" + name) // write in EX, with notify, value and reclaimable
	held := holder.requireFrame("02 01000000 .. 01 (.{8}) .{16} 00")
	waiter.sendFrame("02 02000000 00000000 01 070307" + name) // write in PR, with try
	waiter.requireFrame("03 02000000 01 00000000 .*")
	waiter.sendFrame("02 03000000 00000000 10 070307" + name) // with report queued
	waiter.requireFrame("04 03000000 01 .{16}")
	holder.requireFrame("07" + held + "03")
	waiter.sendFrame("06 03000000") // Cancel
	waiter.requireFrame("03 03000000 04 00000000 .*")

	holder.sendFrame("04" + held + "20 00" + value) // Downgrade to NL, with acknowledge
	holder.requireFrame("05" + held + "00")
	waiter.sendFrame("02 04000000 00000000 04 010302" + name) // all kinds, with value
	read := waiter.requireFrame("02 04000000 .. 03 .{24} 00 (.{8}) .{16}" + value + ".{24} 00")
	holder.sendFrame("03 05000000" + held + "10 04") // Convert to PW
	holder.requireFrame("04 05000000 01 .{16}")
	waiter.sendFrame("05" + read + "20 00") // Unlock
	waiter.requireFrame("06" + read)
	holder.requireFrame("02 05000000 .. 01" + held + ".{16}" + value)

	holder.sendFrame("04" + held + "60 00 00") // with invalidate
	holder.requireFrame("05" + held + "00")
	holder.sendFrame("03 06000000" + held + "00 05")
	holder.requireFrame("02 06000000 .. 01" + held + ".{16} 00")
	holder.sendFrame("02 07000000 00000000 00 070507 00") // an empty name
	holder.requireFrame("03 07000000 05 00000000 .+")
	holder.sendFrame("07 08000000" + hex.EncodeToString([]byte(`{"command":"watch"}`)))
	holder.requireFrame("0a 08000000 7b7d")
	holder.sendFrame("05")
	holder.requireFrame("0c .+") // Fatal
}
