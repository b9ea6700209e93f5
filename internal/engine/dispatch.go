package engine

import (
	"github.com/lofthouse-pictures/loftlock/internal/membership/view"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// handlers maps each message type to the method that processes it. A handler
// may change the message and send it on.
var handlers = [...]func(*Engine, view.MemberID, *wire.Message){
	// master.go
	wire.MessageAcquire:     (*Engine).handleAcquire,
	wire.MessageUpdate:      (*Engine).handleUpdate,
	wire.MessageRelease:     (*Engine).handleUpdate,
	wire.MessageAcknowledge: (*Engine).handleAcknowledge,
	wire.MessageForward:     (*Engine).handleForward,
	wire.MessageCreate:      (*Engine).handleCreate,
	// answer.go
	wire.MessageAnswer:   (*Engine).handleAnswer,
	wire.MessageGranted:  (*Engine).handleGranted,
	wire.MessageTicket:   (*Engine).handleTicket,
	wire.MessageBlocking: (*Engine).handleBlocking,
	wire.MessageValue:    (*Engine).handleValue,
	wire.MessageUpdated:  (*Engine).handleConfirmation,
	wire.MessageReleased: (*Engine).handleConfirmation,
	// locate.go
	wire.MessageNotMaster:  (*Engine).handleNotMaster,
	wire.MessageMastered:   (*Engine).handleMastered,
	wire.MessageRebuilt:    (*Engine).handleRebuilt,
	wire.MessageLocated:    (*Engine).handleLocated,
	wire.MessageRetry:      (*Engine).handleRetry,
	wire.MessageUnmastered: (*Engine).handleUnmastered,
	// directory.go
	wire.MessageLookup:  (*Engine).handleLookup,
	wire.MessageDecline: (*Engine).handleDecline,
	wire.MessageRemove:  (*Engine).handleRemove,
	wire.MessageCommit:  (*Engine).handleCommit,
	// migration.go
	wire.MessageOffer:        (*Engine).handleOffer,
	wire.MessageAccept:       (*Engine).handleAccept,
	wire.MessageTransferEnd:  (*Engine).handleTransferEnd,
	wire.MessageCommitResult: (*Engine).handleCommitResult,
	wire.MessageMigrationEnd: (*Engine).handleMigrationEnd,
	wire.MessageAbort:        (*Engine).handleAbort,
	// transition.go
	wire.MessageEntries: (*Engine).handleEntries,
	// barrier.go
	wire.MessageArrived: (*Engine).handleArrived,
	wire.MessageReached: (*Engine).handleReached,
	wire.MessageFlush:   (*Engine).handleFlush,
	// survey.go, orphans.go, gather.go and assign.go
	wire.MessageSurveyRequest: (*Engine).handleSurveyRequest,
	wire.MessageReport:        (*Engine).handleReport,
	wire.MessageHolding:       (*Engine).handleHolding,
	wire.MessageAssignResult:  (*Engine).handleAssignResult,
	// rebuild.go and collect.go
	wire.MessageAssign:     (*Engine).handleAssign,
	wire.MessageCollect:    (*Engine).handleCollect,
	wire.MessageCollectEnd: (*Engine).handleCollectEnd,
	// query.go and query_serve.go
	wire.MessageQuery:       (*Engine).handleQuery,
	wire.MessageQueryMaster: (*Engine).handleQueryMaster,
	wire.MessageQueryEntry:  (*Engine).handleQueryEntry,
	wire.MessageQueryEnd:    (*Engine).handleQueryEnd,
	wire.MessageDescribe:    (*Engine).handleDescribe,
	wire.MessageDescription: (*Engine).handleDescription,
	// policy.go, shedding.go and quota.go
	wire.MessageLoad:    (*Engine).handleLoad,
	wire.MessageSolicit: (*Engine).handleSolicit,
	wire.MessageBorrow:  (*Engine).handleBorrow,
	wire.MessageLend:    (*Engine).handleLend,
	// deadlock.go
	wire.MessageProbeWaiter: (*Engine).handleProbeWaiter,
	wire.MessageProbeHolder: (*Engine).handleProbeHolder,
}

// dispatchAll processes messages in batches. A batch is decoded first, so that
// the cache misses for its groups can overlap.
func (e *Engine) dispatchAll(sender view.MemberID, messages []byte) (err error) {
	batch, reader := &e.peers.received, wire.NewReader(messages)
	for reader.Len() > 0 && err == nil {
		count := 0
		for ; count < len(batch) && reader.Len() > 0; count++ {
			if err = batch[count].Decode(&reader); err != nil {
				break
			}
		}
		e.dispatchBatch(sender, batch[:count])
	}
	return err
}

func (e *Engine) dispatchBatch(sender view.MemberID, messages []wire.Message) {
	if e.shouldPrefetch(len(messages)) {
		e.prefetchMessages(sender, messages)
	}
	for index := range messages {
		message := &messages[index]
		handlers[message.Type](e, sender, message)
	}
}
