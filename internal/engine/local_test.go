package engine

import (
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestLocalQueueKeepsOrderAndCopiesValues(t *testing.T) {
	const messageCount = 2 * InputBatchLength
	for valueIndex := range uint32(messageCount) {
		var queue localQueue
		value := resource.Value{1}
		for index := range uint32(messageCount) {
			message := wire.Message{Type: wire.MessageRelease, LockID: index}
			if index == valueIndex {
				message.Value = &value
			}
			queue.appendMessage(&message)
		}
		value[0] = 2
		messages := queue.decoded
		for reader := wire.NewReader(queue.encoded); reader.Len() > 0; {
			var message wire.Message
			if err := message.Decode(&reader); err != nil {
				t.Fatal(err)
			}
			messages = append(messages, message)
		}
		if len(messages) != messageCount || messages[valueIndex].Value[0] != 1 {
			t.Fatalf("with a value at index %d, the queue has %d messages or a changed value", valueIndex, len(messages))
		}
		for index, message := range messages {
			if int(message.LockID) != index {
				t.Fatalf("with a value at index %d, message %d has lock ID %d", valueIndex, index, message.LockID)
			}
		}
	}
}
