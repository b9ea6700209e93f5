package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/jackc/pgx/v5/pgconn"
)

// nobodyID is the user and group of the server if this process is root, which PostgreSQL refuses.
const nobodyID = 65534

var postgresStatements = map[string]string{
	"lock":          "SELECT pg_try_advisory_lock($1::int8)",
	"unlock":        "SELECT pg_advisory_unlock($1::int8)",
	"lock_shared":   "SELECT pg_try_advisory_lock_shared($1::int8)",
	"unlock_shared": "SELECT pg_advisory_unlock_shared($1::int8)",
}

func startPostgreSQL(ctx context.Context, s *system) (err error) {
	s.isReentrant = true
	if os.Geteuid() == 0 {
		s.credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		if err := os.Chown(s.directory, nobodyID, nobodyID); err != nil {
			return err
		}
	}
	if s.version, err = s.runCommand("postgres", "--version"); err != nil {
		return err
	}
	if _, err := s.runCommand("initdb", "--pgdata=data", "--username=peers", "--auth=trust", "--no-sync", "--locale=C"); err != nil {
		return err
	}
	address, port, err := pickAddress()
	if err != nil {
		return err
	}
	s.connect = func(ctx context.Context, c *client) (connection, error) { return connectPostgreSQL(ctx, c, address) }
	return s.startServer(ctx, "ready to accept connections", "postgres", "-D", "data", "-h", "127.0.0.1", "-p", port, "-k", "",
		"--jit=off", "--autovacuum=off", "--track_activities=off", "--track_counts=off", "--update_process_title=off",
		"--plan_cache_mode=force_generic_plan",
		fmt.Sprintf("--max_connections=%d", 2*s.options.ConnectionCount+10),
		fmt.Sprintf("--max_locks_per_transaction=%d", max(64, 2*s.options.Depth)))
}

// connectPostgreSQL opens a session and prepares the statements with pgx, and then takes over its socket.
func connectPostgreSQL(ctx context.Context, c *client, address string) (connection, error) {
	session, err := pgconn.Connect(ctx, "postgres://peers@"+address+"/postgres?sslmode=disable")
	if err != nil {
		return nil, err
	}
	for name, text := range postgresStatements {
		if _, err := session.Prepare(ctx, name, text, nil); err != nil {
			return nil, errors.Join(err, session.Close(ctx))
		}
	}
	if err := session.SyncConn(ctx); err != nil {
		return nil, errors.Join(err, session.Close(ctx))
	}
	hijacked, err := session.Hijack()
	if err != nil {
		return nil, errors.Join(err, session.Close(ctx))
	}
	return startPipeline(c, postgresCodec{}, hijacked.Conn), nil
}

// postgresCodec is the pipeline mode of the extended query protocol: Bind and
// Execute per request, in binary format, and one Sync per write.
type postgresCodec struct{}

func (postgresCodec) appendRequest(buffer []byte, name *lockName, r *request) []byte {
	const (
		oneBinaryParameter = "\x00\x01\x00\x01" + "\x00\x01\x00\x00\x00\x08"
		binaryResult       = "\x00\x01\x00\x01"
		execute            = "E\x00\x00\x00\x09\x00\x00\x00\x00\x00"
	)
	portalAndStatement := "\x00lock\x00"
	switch {
	case r.isShared && r.isRelease:
		portalAndStatement = "\x00unlock_shared\x00"
	case r.isShared:
		portalAndStatement = "\x00lock_shared\x00"
	case r.isRelease:
		portalAndStatement = "\x00unlock\x00"
	}
	length := 4 + len(portalAndStatement) + len(oneBinaryParameter) + 8 + len(binaryResult)
	buffer = binary.BigEndian.AppendUint32(append(buffer, 'B'), uint32(length))
	buffer = append(append(buffer, portalAndStatement...), oneBinaryParameter...)
	return append(binary.BigEndian.AppendUint64(buffer, name.hash), binaryResult+execute...)
}

func (postgresCodec) finishBatch(buffer []byte) []byte { return append(buffer, "S\x00\x00\x00\x04"...) }

func (postgresCodec) readMessage(reader *bufio.Reader) (isAnswer, isAccepted bool, err error) {
	header, err := reader.Peek(5)
	if err != nil {
		return false, false, err
	}
	message, err := reader.Peek(1 + int(binary.BigEndian.Uint32(header[1:])))
	if err != nil {
		return false, false, err
	}
	if message[0] == 'E' {
		return false, false, fmt.Errorf("the server answered %q", message[5:])
	}
	// The last byte of a DataRow is the function's boolean result.
	isAnswer, isAccepted = message[0] == 'D', message[len(message)-1] == 1
	_, err = reader.Discard(len(message))
	return isAnswer, isAccepted, err
}
