package wire

// MessageType is the first byte of a peer message.
type MessageType uint8

// The peer message types. docs/architecture.md shows their sequences.
const (
	// From a requester to a master.

	MessageAcquire     MessageType = iota + 1 // take or convert Items in order; always answered
	MessageUpdate                             // withdraw a conversion and weaken the lock to Mode
	MessageRelease                            // delete the lock
	MessageAcknowledge                        // the ticket or grant is stored

	// From a master to a requester.

	MessageAnswer    // Code>>4 items are granted, from sequence Stamp; Code&15 is the next one's status
	MessageGranted   // a waiter is granted with sequence Stamp
	MessageTicket    // a waiter has ticket Stamp
	MessageBlocking  // the lock blocks a waiter for Mode
	MessageValue     // the value block for the grant that follows
	MessageUpdated   // answers MessageUpdate
	MessageReleased  // answers MessageRelease
	MessageNotMaster // the reference is no longer served
	MessageMastered  // the sender has started to serve a group in which the receiver has a lock

	// Locating a master. Member is the requester, and Token identifies its lookup.

	MessageLookup     // requester to directory; may carry a first acquisition
	MessageForward    // directory to master
	MessageCreate     // directory to the chosen master of a new group
	MessageDecline    // back to the directory, for lack of memory; Code counts the attempts
	MessageLocated    // master to requester; Code is 1 if the acquisition's answer follows
	MessageRetry      // ask again later; Code is a retryReason
	MessageUnmastered // the group has no master, and no node has memory for one
	MessageRemove     // master to directory: the empty group is no longer served

	// Migration.

	MessageOffer        // source to target: reserve Count cells, for the trigger in Code
	MessageAccept       // target to source: Count cells are reserved
	MessageEntries      // Payload is a list of locks; also part of a rebuild
	MessageTransferEnd  // source to target: all entries are sent; Payload is the policy state
	MessageCommit       // to the directory: make the sender the master if Generation is current
	MessageCommitResult // Code is a commitResult; Stamp is the new generation
	MessageMigrationEnd // target to source: Code is 1 if the target is now the master
	MessageAbort        // source to target: drop the reservation

	// The barrier of a survey in Epoch. Count is a step; Payload and Flags are the scope.

	MessageArrived       // child to parent: the sender's subtree has finished the step
	MessageReached       // parent to child: all members have finished the step
	MessageSurveyRequest // to the root: start the survey that follows the step
	MessageFlush         // acknowledge the link's input without delay

	// Recovery.

	MessageReport       // to a shard's new directory: the sender masters the group (Generation), or has Count cells of records in it
	MessageHolding      // to the directory: Member has Count cells of records without a live master; with a Generation, Payload lists them
	MessageAssign       // directory to new master: rebuild from the holders in Payload; Code is 1 to ignore balance
	MessageAssignResult // Code is an assignResult
	MessageCollect      // new master to holder: send all entries
	MessageCollectEnd   // holder to new master: all entries are sent
	MessageRebuilt      // new master to holder: the records sent under Generation are served under Stamp

	// Administration and diagnosis. Member is the asking node.

	MessageQuery       // to the directory: Code is a queryAction, Count a target member
	MessageQueryMaster // directory to master
	MessageQueryEntry  // one holder or waiter of the resource
	MessageQueryEnd    // Code is a queryResult
	MessageDescribe    // to a lock's node: describe the entry at index Count
	MessageDescription // Stamp is the sequence, Epoch the age, LockID the pid, Payload the command
	MessageLoad        // Stamp holds used and mastered KiB, Count the master's rate

	// The remastering policy. Code is a placement.Priority.

	MessageSolicit // the sender is below its share and asks for Stamp bytes of groups
	MessageBorrow  // the sender asks for Count permits to migrate
	MessageLend    // answers MessageBorrow with Count permits

	// Deadlock detection. Payload is the path so far.

	MessageProbeWaiter // requester to master
	MessageProbeHolder // master to a blocking holder's node
)

// IsReport reports whether the type is one of a survey's reports.
func (t MessageType) IsReport() bool { return t == MessageReport || t == MessageHolding }

// IsBulk reports whether messages of the type come in large numbers during a recovery.
func (t MessageType) IsBulk() bool {
	return t == MessageEntries || t >= MessageReport && t <= MessageRebuilt
}

const (
	lockFields    = fieldReference | fieldLockID
	lookupFields  = fieldReference | fieldFlags | fieldCode | fieldFile | fieldMember | fieldToken | fieldEpoch | fieldItems | fieldKey
	barrierFields = fieldEpoch | fieldCount | fieldFlags | fieldPayload
	reportFields  = fieldReference | fieldEpoch | fieldCount
	queryFields   = fieldReference | fieldCode | fieldFile | fieldMember | fieldToken | fieldCount | fieldKey
	probeFields   = lockFields | fieldMode | fieldMember | fieldToken | fieldEpoch | fieldCount | fieldStamp | fieldPayload
)

var layouts = [...]fieldSet{
	MessageAcquire:     fieldReference | fieldFlags | fieldFile | fieldItems,
	MessageUpdate:      lockFields | fieldFlags | fieldMode | fieldValue,
	MessageRelease:     lockFields | fieldFlags | fieldValue,
	MessageAcknowledge: lockFields,

	MessageAnswer:    lockFields | fieldFlags | fieldCode | fieldStamp,
	MessageGranted:   lockFields | fieldFlags | fieldStamp,
	MessageTicket:    lockFields | fieldStamp,
	MessageBlocking:  lockFields | fieldMode,
	MessageValue:     lockFields | fieldValue,
	MessageUpdated:   lockFields,
	MessageReleased:  lockFields,
	MessageNotMaster: fieldReference,
	MessageMastered:  fieldReference | fieldKey,

	MessageLookup:     lookupFields,
	MessageForward:    lookupFields,
	MessageCreate:     lookupFields,
	MessageDecline:    lookupFields,
	MessageLocated:    fieldReference | fieldCode | fieldToken | fieldMember, // Member is the directory
	MessageRetry:      fieldReference | fieldCode | fieldToken,
	MessageUnmastered: fieldReference | fieldToken,
	MessageRemove:     fieldReference,

	MessageOffer:        fieldReference | fieldCode | fieldCount | fieldStamp | fieldToken | fieldKey, // Stamp is the figure for the target's veto
	MessageAccept:       fieldReference | fieldCount | fieldToken,
	MessageEntries:      fieldReference | fieldPayload,
	MessageTransferEnd:  fieldReference | fieldFlags | fieldPayload,
	MessageCommit:       fieldReference,
	MessageCommitResult: fieldReference | fieldCode | fieldStamp,
	MessageMigrationEnd: fieldReference | fieldCode | fieldToken,
	MessageAbort:        fieldReference | fieldToken,

	MessageArrived:       barrierFields,
	MessageReached:       barrierFields,
	MessageSurveyRequest: fieldEpoch | fieldCount,
	MessageFlush:         fieldEpoch,

	MessageReport:       reportFields | fieldKey,
	MessageHolding:      reportFields | fieldMember | fieldPayload,
	MessageAssign:       fieldReference | fieldCode | fieldCount | fieldKey | fieldPayload,
	MessageAssignResult: fieldReference | fieldCode,
	MessageCollect:      fieldReference | fieldKey,
	MessageCollectEnd:   fieldReference,
	MessageRebuilt:      fieldReference | fieldStamp,

	MessageQuery:       queryFields,
	MessageQueryMaster: queryFields,
	MessageQueryEntry:  fieldLockID | fieldMode | fieldMember | fieldToken | fieldStamp,
	MessageQueryEnd:    fieldFlags | fieldCode | fieldToken | fieldCount, // Count is the number of omitted entries
	MessageDescribe:    lockFields | fieldFile | fieldToken | fieldCount,
	MessageDescription: fieldLockID | fieldCode | fieldToken | fieldEpoch | fieldCount | fieldStamp | fieldPayload,
	MessageLoad:        fieldCount | fieldStamp,

	MessageSolicit: fieldStamp,
	MessageBorrow:  fieldCode | fieldCount,
	MessageLend:    fieldCode | fieldCount,

	MessageProbeWaiter: probeFields,
	MessageProbeHolder: probeFields,
}
