package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/testwait"
)

const messengerTestTimeout = 30 * time.Second

// textMessage replaces an equal one, and is urgent if its text says so.
type textMessage struct{ text string }

func (m *textMessage) AppendTo(buffer []byte) []byte { return append(buffer, m.text...) }
func (m *textMessage) IsUrgent() bool                { return m.text == "urgent" }

func (m *textMessage) Replaces(earlier any) bool {
	other, _ := earlier.(*textMessage)
	return other.text == m.text
}

type testMessenger struct {
	*Messenger
	address string
	// events has the messages, and the words "disconnect" and "refusal".
	events chan string
}

func startMessenger(t *testing.T, options Options, answerTimeout time.Duration) *testMessenger {
	port := listenForTest(t, options)
	m := &testMessenger{address: port.Addr().String(), events: make(chan string, 1000)}
	m.Messenger = NewMessenger(MessengerOptions{
		Transport: port, Address: m.address,
		GetTimeouts: func() MessengerTimeouts {
			return MessengerTimeouts{Dial: messengerTestTimeout, MinAnswer: answerTimeout, MaxAnswer: answerTimeout, Idle: time.Hour}
		},
		HandleMessages: func(messages [][]byte, _ time.Duration) error {
			for _, data := range messages {
				if string(data) == "malformed" {
					return errors.New("malformed")
				}
				m.events <- string(data)
			}
			return nil
		},
		HandleDisconnect: func(string) { m.events <- "disconnect" },
		HandleRefusal:    func(string, time.Duration) { m.events <- "refusal" },
	})
	t.Cleanup(m.Close)
	port.Serve(map[Channel]Handler{ChannelMembership: m.HandleConnection})
	return m
}

func (m *testMessenger) requireEvent(t *testing.T, expected string) {
	t.Helper()
	select {
	case actual := <-m.events:
		if actual != expected {
			t.Fatalf("event = %.40q, expected %.40q", actual, expected)
		}
	case <-time.After(messengerTestTimeout):
		t.Fatalf("no event, expected %.40q", expected)
	}
}

func (m *testMessenger) transferText(t *testing.T, receiver *testMessenger, text string) {
	t.Helper()
	m.Send(receiver.address, &textMessage{text})
	receiver.requireEvent(t, text)
}

func (m *testMessenger) getConnection(address string) *messengerConn {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.outboxes[address].conn
}

// sendBytes writes data on a new connection to m.
func (m *testMessenger) sendBytes(t *testing.T, data []byte) *Conn {
	t.Helper()
	conn, err := listenForTest(t, Options{}).Dial(t.Context(), m.address, ChannelMembership)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_, err = conn.Write(data)
	if err := errors.Join(err, conn.SetDeadline(time.Now().Add(messengerTestTimeout))); err != nil {
		t.Fatal(err)
	}
	return conn
}

func encodeFrames(bodies ...string) (data []byte) {
	for _, body := range bodies {
		data = append(binary.LittleEndian.AppendUint32(data, uint32(len(body))), body...)
	}
	return data
}

func TestMessengerRepliesOnThePeersConnection(t *testing.T) {
	first, second := startMessenger(t, Options{}, time.Hour), startMessenger(t, Options{}, time.Hour)
	first.transferText(t, second, strings.Repeat("long", 100_000))
	conn := first.getConnection(second.address)
	second.transferText(t, first, "reply")
	if first.getConnection(second.address) != conn {
		t.Error("the reply took a new connection")
	}
}

func TestMessengerReplacesAConnectionWithoutAnswers(t *testing.T) {
	first, second := startMessenger(t, Options{}, time.Nanosecond), startMessenger(t, Options{}, time.Hour)
	first.transferText(t, second, "unanswered")
	conn := first.getConnection(second.address)
	first.Send(second.address, &textMessage{"disconnect"}) // It arrives before or after that event.
	second.requireEvent(t, "disconnect")
	if first.getConnection(second.address) == conn {
		t.Error("the silent connection is still in use")
	}
}

func TestMessengerReportsFailures(t *testing.T) {
	first := startMessenger(t, Options{}, time.Hour)
	second := startMessenger(t, Options{ListenAddress: "127.0.7.1:0"}, time.Hour) // No other test can take its port.
	second.Send(first.address, &textMessage{"flushed"})
	first.requireEvent(t, "flushed")
	second.Close()
	second.options.Transport.Close()
	first.requireEvent(t, "disconnect")
	first.Send(second.address, &textMessage{"lost"})
	first.requireEvent(t, "refusal")

	wrongKeyPeer := startMessenger(t, Options{ClusterKey: []byte("another key")}, time.Hour)
	first.Send(wrongKeyPeer.address, &textMessage{"lost"})
	first.requireEvent(t, "disconnect")
	if err := first.GetDialError(); !errors.Is(err, ErrWrongKey) {
		t.Errorf("GetDialError = %v, expected ErrWrongKey", err)
	}
}

func TestMessengerQueueKeepsTheNewestMessages(t *testing.T) {
	first, second := startMessenger(t, Options{}, time.Hour), startMessenger(t, Options{}, time.Hour)
	first.mutex.Lock()
	first.getOutbox(second.address).hasDialer = true // as if a dial got no answer
	first.mutex.Unlock()
	for index := range 2 * (maxQueuedMessageCount + 1) {
		first.Send(second.address, &textMessage{fmt.Sprint(index / 2)})
	}
	second.transferText(t, first, "connected")
	for index := range maxQueuedMessageCount {
		second.requireEvent(t, fmt.Sprint(index+1))
	}
}

func TestMessengerConnectionsAreIndependent(t *testing.T) {
	m := startMessenger(t, Options{}, time.Hour)
	stream := encodeFrames("partial", "completed")
	partial := m.sendBytes(t, stream[:len(stream)-3])
	for name, input := range map[string][]byte{
		"other protocol":    []byte("GET / HTTP/1.1\r\n\r\n"),
		"invalid address":   encodeFrames("a\nb"),
		"malformed message": encodeFrames("first", "malformed"),
		"oversized frame":   append(encodeFrames("second"), 0xFF, 0xFF, 0xFF, 0xFF),
	} {
		if _, err := io.ReadAll(m.sendBytes(t, input)); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the connection stayed open", name)
		}
	}
	m.requireEvent(t, "disconnect")
	m.requireEvent(t, "disconnect")
	if _, err := partial.Write(stream[len(stream)-3:]); err != nil {
		t.Fatal(err)
	}
	m.requireEvent(t, "completed")
}

func TestMessengerRemovesIdleEntriesUnlessUrgent(t *testing.T) {
	m := startMessenger(t, Options{}, time.Hour)
	plain, urgent := startMessenger(t, Options{}, time.Hour), startMessenger(t, Options{}, time.Hour)
	m.transferText(t, plain, "plain")
	m.transferText(t, urgent, "urgent")
	conn := m.getConnection(urgent.address)
	hasOutbox := true
	for deadline := time.Now().Add(messengerTestTimeout); hasOutbox && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		m.removeIdleEntries()
		m.mutex.Lock()
		hasOutbox = m.outboxes[plain.address] != nil
		m.mutex.Unlock()
	}
	if hasOutbox || m.getConnection(urgent.address) != conn {
		t.Errorf("the idle address is still known (%t), or the urgent connection was closed", hasOutbox)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrames("a", strings.Repeat("b", 40), "", "ccccccc"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		const maxLength = 100
		var bodies []string
		reader, buffer := iotest.OneByteReader(bytes.NewReader(stream)), make([]byte, 8)
		for body, err := readFrame(reader, buffer, maxLength); err == nil; body, err = readFrame(reader, buffer, maxLength) {
			bodies = append(bodies, string(body))
		}
		rest, isPrefix := bytes.CutPrefix(stream, encodeFrames(bodies...))
		hasFrame := len(rest) >= frameHeaderLength && int(binary.LittleEndian.Uint32(rest)) <= min(maxLength, len(rest)-frameHeaderLength)
		if !isPrefix || hasFrame {
			t.Errorf("bodies %q are not the complete frames of %q", bodies, stream)
		}
	})
}

func TestFramesThatHaveArrivedAreReadWithoutAWait(t *testing.T) {
	port, conns := listenForTest(t, Options{}), make(chan *Conn, 1)
	port.Serve(map[Channel]Handler{ChannelMembership: func(_ context.Context, conn *Conn) { conns <- conn }})
	long := strings.Repeat("long", 2000)
	data := encodeFrames("first", "second", long, "incomplete")
	sender := (&testMessenger{address: port.Addr().String()}).sendBytes(t, data[:len(data)-3])
	conn := <-conns
	defer conn.Close()
	reader := newFrameReader(conn)
	var bodies [][]byte
	testwait.Until(t, "three frames have arrived", func() bool {
		bodies = reader.appendArrivedFrames(bodies)
		return len(bodies) >= 3
	})
	if actual, expected := fmt.Sprintf("%s", bodies), fmt.Sprint([]string{"first", "second", long}); actual != expected {
		t.Fatalf("frames = %.60q, expected %.60q", actual, expected)
	}
	if _, err := sender.Write(data[len(data)-3:]); err != nil {
		t.Fatal(err)
	}
	if body, err := reader.readFrame(); string(body) != "incomplete" || err != nil {
		t.Fatalf("readFrame = %q, %v, expected the rest of the last frame", body, err)
	}
}
