package history

import (
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// killedRecordCount records fill several windows.
const killedRecordCount = 120_000

func generateRecord(random *rand.Rand, index int) Record {
	return Record{
		Time: time.Duration(index) * time.Millisecond, Resource: random.Uint64N(MaxResource + 1), Lock: random.Uint64(),
		Value: random.Uint64() >> random.IntN(64), Type: RecordType(1 + random.IntN(int(Release))),
		Mode: resource.Mode(random.IntN(modeCount)), Tag: uint8(random.Uint32()),
	}
}

func TestRecordsSurviveSIGKILL(t *testing.T) {
	const pathVariable = "LOFTLOCK_TEST_SESSION_FILE"
	random := rand.New(rand.NewPCG(1, 2))
	if path := os.Getenv(pathVariable); path != "" {
		writer, err := Create(path, Session{Node: 3})
		requireNoError(t, err)
		for index := range killedRecordCount {
			record := generateRecord(random, index)
			writer.Append(record.Time, record)
		}
		writer.MarkAlive(5, true)
		writer.MarkAlive(6, false)
		requireNoError(t, syscall.Kill(os.Getpid(), syscall.SIGKILL))
	}
	path := filepath.Join(t.TempDir(), "killed"+SessionSuffix)
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), pathVariable+"="+path)
	if output, err := child.CombinedOutput(); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Fatalf("child ended with %v, expected SIGKILL: %s", err, output)
	}
	reader, err := Open(path)
	requireNoError(t, err)
	if expected := (Session{Node: 3, Ending: Killed, ValidUntil: 5, AliveUntil: 6}); reader.Session != expected {
		t.Errorf("session = %+v, expected %+v", reader.Session, expected)
	}
	count := 0
	for ; reader.Next(); count++ {
		if expected := generateRecord(random, count); reader.Record != expected {
			t.Fatalf("record %d = %v, expected %v", count, reader.Record, expected)
		}
	}
	requireNoError(t, reader.Close())
	if count != killedRecordCount {
		t.Errorf("read %d records, expected %d", count, killedRecordCount)
	}
}

func TestCheckRejectsADamagedFile(t *testing.T) {
	for expected, damageContent := range map[string]func([]byte) []byte{
		"not a Loftlock session file": func(content []byte) []byte { return content[1:] },
		"read at offset":              func(content []byte) []byte { return content[:len(content)-1] },
		"malformed record":            func(content []byte) []byte { content[headerLength] = 0xFF; return content },
	} {
		path := filepath.Join(writeScript(t, Session{}, firstHoldsEX), "1"+SessionSuffix)
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(path, damageContent(content), 0o600))
		if _, err := Check(t.Context(), path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Check = %v, expected %q", err, expected)
		}
	}
}

func TestReleaseLostWithThePowerIsNoViolation(t *testing.T) {
	directory := writeScript(t, Session{}, firstHoldsEX+"3 1 downgrade PR; 4 1 release; 5 2 request EX; 6 2 granted 11; 7 1 valid; 8 1 killed")
	path := filepath.Join(directory, "1"+SessionSuffix)
	reader, err := Open(path)
	requireNoError(t, err)
	for reader.Next() && reader.Record.Type != Downgrade {
		t.Log(reader.Record)
	}
	content, err := os.ReadFile(path)
	requireNoError(t, errors.Join(err, reader.Close()))
	clear(content[reader.getOffset():])
	requireNoError(t, os.WriteFile(path, content, 0o600))
	report, err := Check(t.Context(), directory)
	requireNoError(t, err)
	if report.ViolationCount != 0 || report.GrantCount != 2 {
		t.Errorf("%d grants and violations %v, expected 2 and none", report.GrantCount, report.Violations)
	}
}

func BenchmarkAppend(b *testing.B) {
	writer, err := Create(filepath.Join(b.TempDir(), "append"+SessionSuffix), Session{})
	if err != nil {
		b.Fatal(err)
	}
	for number := uint64(0); b.Loop(); number++ {
		writer.Append(Clock{}.Now(), Record{Type: Granted, Resource: number, Lock: number, Value: number})
	}
	if err := writer.Close(Closed); err != nil {
		b.Fatal(err)
	}
}
