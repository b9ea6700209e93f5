package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
)

func newRecordPair() (sender, receiver *recordLayer) {
	newCipher := func(fill byte) recordCipher {
		return newRecordCipher(cipherSuites[tls.TLS_AES_128_GCM_SHA256], bytes.Repeat([]byte{fill}, 32))
	}
	return &recordLayer{input: newCipher(1), output: newCipher(2)}, &recordLayer{input: newCipher(2), output: newCipher(1)}
}

// openAllRecords returns the application data up to the first error or incomplete record.
func openAllRecords(receiver *recordLayer, data []byte) (received string, err error) {
	for {
		content, recordLength, err := receiver.openRecord(data)
		if err != nil || recordLength == 0 {
			return received, err
		}
		received, data = received+string(content), data[recordLength:]
	}
}

func TestRecordContents(t *testing.T) {
	// Each record is given as its plaintext: content, type and padding. newKey makes the sender update its key.
	const newKey = "new key"
	largest := strings.Repeat("x", maxContentLength)
	for name, test := range map[string]struct {
		records       []string
		expected      string
		expectedError error
	}{
		"padding":                   {[]string{"a\x00\x17\x00\x00\x00", "b\x17"}, "a\x00b", nil},
		"empty data":                {[]string{"\x17", "a\x17"}, "a", nil},
		"largest":                   {[]string{largest + "\x17"}, largest, nil},
		"content too long":          {[]string{largest + "x\x17"}, "", alertRecordOverflow},
		"padding too long":          {[]string{largest + "\x17\x00"}, "", alertRecordOverflow},
		"body too long":             {[]string{largest + largest + "\x17"}, "", alertRecordOverflow},
		"no type":                   {[]string{"\x00\x00"}, "", alertUnexpectedMessage},
		"change_cipher_spec":        {[]string{"\x01\x14"}, "", alertUnexpectedMessage},
		"close_notify":              {[]string{"a\x17", "\x01\x00\x15", "b\x17"}, "a", io.EOF},
		"user_canceled":             {[]string{"\x01\x5a\x15", "\x01\x00\x15"}, "", io.EOF},
		"error with warning level":  {[]string{"\x01\x28\x15"}, "", tls.AlertError(40)},
		"short alert":               {[]string{"\x01\x15"}, "", alertDecodeError},
		"key update":                {[]string{keyUpdateMessage + "\x16", newKey, "a\x17"}, "a", nil},
		"old key after update":      {[]string{keyUpdateMessage + "\x16", "a\x17"}, "", alertBadRecordMAC},
		"new key without update":    {[]string{newKey, "a\x17"}, "", alertBadRecordMAC},
		"fragmented key update":     {[]string{"\x18\x00\x16", "\x00\x01\x16", "\x01\x16", newKey, "a\x17"}, "a", nil},
		"data within a key update":  {[]string{"\x18\x00\x16", "a\x17"}, "", alertUnexpectedMessage},
		"alert within a key update": {[]string{"\x18\x00\x16", "\x01\x00\x15"}, "", alertUnexpectedMessage},
		"two updates in a record":   {[]string{keyUpdateMessage + keyUpdateMessage + "\x16"}, "", alertUnexpectedMessage},
		"invalid request_update":    {[]string{"\x18\x00\x00\x01\x02\x16"}, "", alertIllegalParameter},
		"invalid message length":    {[]string{"\x18\x00\x00\x02\x00\x16"}, "", alertDecodeError},
		"empty handshake record":    {[]string{"\x16"}, "", alertUnexpectedMessage},
		"session ticket":            {[]string{"\x04\x00\x00\x01\x00\x16"}, "", alertUnexpectedMessage},
	} {
		sender, receiver := newRecordPair()
		var stream []byte
		for _, plaintext := range test.records {
			if last := len(plaintext) - 1; plaintext == newKey {
				sender.output.updateKey()
			} else {
				stream = sender.appendRecord(stream, []byte(plaintext[:last]), plaintext[last])
			}
		}
		if received, err := openAllRecords(receiver, stream); received != test.expected || !errors.Is(err, test.expectedError) {
			t.Errorf("%s: received %.20q with error %v: expected %.20q and %v", name, received, err, test.expected, test.expectedError)
		}
	}
}

func TestModifiedStreamsAreRejected(t *testing.T) {
	sender, _ := newRecordPair()
	first, second := sender.appendData(nil, []byte("first")), sender.appendData(nil, []byte("second"))
	// The filler completes a record whose length field has grown.
	filler := make([]byte, maxRecordBodyLength)
	for bit := range 8 * len(first) {
		stream := slices.Concat(first, second, filler)
		stream[bit/8] ^= 1 << (bit % 8)
		_, receiver := newRecordPair()
		if received, err := openAllRecords(receiver, stream); received != "" || err == nil || errors.Is(err, io.EOF) {
			t.Errorf("bit %d inverted: received %q with error %v", bit, received, err)
		}
	}
	for expected, stream := range map[string][]byte{"first": slices.Concat(first, first), "": slices.Concat(second, first)} {
		_, receiver := newRecordPair()
		if received, err := openAllRecords(receiver, stream); received != expected || !errors.Is(err, alertBadRecordMAC) {
			t.Errorf("repeated or reordered records: received %q with error %v: expected %q", received, err, expected)
		}
	}
	if received, err := openAllRecords(sender, first); received != "" || !errors.Is(err, alertBadRecordMAC) {
		t.Errorf("reflected record: received %q with error %v", received, err)
	}
}

func TestRequestedKeyUpdateIsAnsweredOnce(t *testing.T) {
	requester, responder := newRecordPair()
	for range 3 {
		request := requester.appendRecord(nil, []byte(keyUpdateRequestMessage), contentHandshake)
		requester.output.updateKey()
		if _, err := openAllRecords(responder, request); err != nil {
			t.Fatal(err)
		}
	}
	stream := responder.appendData(responder.appendData(nil, []byte("a")), []byte("b"))
	if expected := 3*recordOverhead + len(keyUpdateMessage) + 2; len(stream) != expected {
		t.Errorf("the answer has %d bytes: expected %d", len(stream), expected)
	}
	if received, err := openAllRecords(requester, stream); received != "ab" || err != nil {
		t.Errorf("received %q with error %v", received, err)
	}
}

func TestRecordsDoNotAllocate(t *testing.T) {
	sender, receiver := newRecordPair()
	buffer, content := make([]byte, 0, 256), make([]byte, 100)
	allocationCount := testing.AllocsPerRun(100, func() {
		if received, _, err := receiver.openRecord(sender.appendData(buffer, content)); len(received) != len(content) {
			t.Fatal(err)
		}
	})
	if allocationCount > 0 {
		t.Fatalf("%v allocations for each record", allocationCount)
	}
}
