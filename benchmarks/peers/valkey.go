package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"strconv"
)

// startValkey starts shardCount independent servers without persistence.
func startValkey(ctx context.Context, s *system, shardCount int) (err error) {
	if s.version, err = s.runCommand("valkey-server", "--version"); err != nil {
		return err
	}
	var addresses []string
	var pids []int
	for range shardCount {
		address, port, err := pickAddress()
		if err != nil {
			return err
		}
		err = s.startServer(ctx, "Ready to accept connections", "valkey-server", "--bind", "127.0.0.1", "--port", port,
			"--save", "", "--appendonly", "no", "--latency-tracking", "no")
		if err != nil {
			return err
		}
		addresses, pids = append(addresses, address), append(pids, s.servers[len(pids)].process.Pid)
	}
	s.connect = func(_ context.Context, c *client) (connection, error) {
		var sockets []net.Conn
		for _, address := range addresses {
			socket, err := net.Dial("tcp", address)
			if err != nil {
				return nil, err
			}
			sockets = append(sockets, socket)
		}
		return startPipeline(c, valkeyCodec{}, sockets...), nil
	}
	return pinProcesses(pids)
}

// valkeyCodec locks with SET NX PX and releases with DELIFEQ, which Valkey 9 has
// in place of the usual compare-and-delete script. A shared lock is a member of a set
// under the same key, so each mode's command fails while the other mode is held.
type valkeyCodec struct{}

func (valkeyCodec) appendRequest(buffer []byte, name *lockName, r *request) []byte {
	command, suffix := "*6\r\n$3\r\nSET\r\n$", "\r\n$2\r\nNX\r\n$2\r\nPX\r\n$6\r\n600000\r\n"
	switch {
	case r.isShared && r.isRelease:
		command, suffix = "*3\r\n$4\r\nSREM\r\n$", "\r\n"
	case r.isShared:
		command, suffix = "*3\r\n$4\r\nSADD\r\n$", "\r\n"
	case r.isRelease:
		command, suffix = "*3\r\n$7\r\nDELIFEQ\r\n$", "\r\n"
	}
	buffer = strconv.AppendInt(append(buffer, command...), int64(len(name.text)), 10)
	buffer = append(append(append(buffer, "\r\n"...), name.text...), "\r\n$8\r\n"...)
	return append(binary.BigEndian.AppendUint64(buffer, r.token), suffix...)
}

func (valkeyCodec) finishBatch(buffer []byte) []byte { return buffer }

func (valkeyCodec) readMessage(reader *bufio.Reader) (isAnswer, isAccepted bool, err error) {
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return false, false, err
	}
	switch string(line) {
	case "+OK\r\n", ":1\r\n":
		return true, true, nil
	case "$-1\r\n", ":0\r\n":
		return true, false, nil
	}
	if bytes.HasPrefix(line, []byte("-WRONGTYPE")) {
		return true, false, nil
	}
	return false, false, fmt.Errorf("the server answered %q", line)
}
