package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lofthouse-pictures/loftlock/internal/engine"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// The clients of an automaton share its session. Each has at most one lock, and uses its index as the request ID.

// leadingRequestCount is the number of equal requests that precede a carrier: one is sent, and one delays the group's write.
const leadingRequestCount = 2

type clientPhase uint8

const (
	phaseIdle clientPhase = iota
	phaseWaiting
	phaseCanceling
	phaseHolding
	phaseConverting // from PR
	phaseDone
)

type exploredClient struct {
	phase clientPhase
	// mode is that of the last request.
	mode      resource.Mode
	isFilling bool
	// awaitsAdoption is set while the replay of the held lock is unanswered. After that of a request, mayRepeatTicket is.
	awaitsAdoption, mayRepeatTicket     bool
	requestCount, grantCount, readCount uint8
	handle, fillerHandle                uint32
	ticket, sequence                    uint64
	// value is the last grant's value block, or zero. A writer stores its sequence number there.
	value uint64
	// operationCount is the number of the client's inputs so far.
	operationCount int
}

func (c *exploredClient) isWaiting() bool {
	return c.phase == phaseWaiting || c.phase == phaseConverting
}

func (c *exploredClient) hasRequest() bool { return c.isWaiting() || c.phase == phaseCanceling }

// getHeldMode returns NL for a client without a lock.
func (c *exploredClient) getHeldMode() resource.Mode {
	switch c.phase {
	case phaseHolding:
		return c.mode
	case phaseConverting:
		return resource.PR
	default:
		return resource.NL
	}
}

type exploredClients [exploredClientCount]exploredClient

func (c *exploredClients) areDone() bool {
	return !slices.ContainsFunc(c[:], func(client exploredClient) bool { return client.phase != phaseDone && client.phase != phaseIdle })
}

func (a *automaton) executeOperation(index int, kind inputKind) {
	client := &a.seen.clients[index]
	client.operationCount++
	switch kind {
	case inputLock:
		a.startRequest(index, phaseWaiting, resource.EX)
	case inputConvert:
		a.startRequest(index, phaseConverting, resource.EX)
	case inputRead:
		client.readCount++
		a.startRequest(index, phaseWaiting, resource.PR)
	case inputPlainRead:
		a.startRequest(index, phaseWaiting, resource.PR)
	case inputCombinedRead:
		a.startCombinedRead()
	case inputKeep, inputFill:
		client.isFilling = kind == inputFill
		a.startRequest(index, phaseWaiting, resource.NL)
	case inputUnfill:
		a.sendRequest(&wire.Request{Type: wire.RequestUnlock, Handle: client.fillerHandle})
	case inputCancel:
		client.phase = phaseCanceling
		a.sendRequest(&wire.Request{Type: wire.RequestCancel, ID: uint32(index)})
	case inputUnlock:
		client.phase = phaseDone
		request := wire.Request{Type: wire.RequestUnlock, Handle: client.handle}
		if client.mode == resource.NL {
			request.Flags = wire.FlagAcknowledge // a lazy confirmation would keep the seal until the last timer
		} else if client.mode == resource.EX && !a.omitsValues {
			request.Value = new(resource.Value)
			binary.LittleEndian.PutUint64(request.Value[:], client.sequence)
		}
		a.sendRequest(&request)
	default:
		a.seen.now += idleDuration
	}
}

func (a *automaton) sendRequest(request *wire.Request) {
	a.seen.clientsBeforeEvent = a.seen.clients
	a.engine.HandleRequest(a.session, request)
}

func (a *automaton) startRequest(index int, phase clientPhase, mode resource.Mode) {
	client := &a.seen.clients[index]
	client.phase, client.mode, client.ticket = phase, mode, 0
	client.requestCount++
	a.sendRequest(a.buildRequest(index, *client))
}

// buildRequest returns the request for which client waits. All reads after an inputRead allow delegation.
func (a *automaton) buildRequest(index int, client exploredClient) *wire.Request {
	request := &wire.Request{
		Type: wire.RequestLock, ID: uint32(index), Name: []byte(a.name), Modes: selectWrite(client.mode), Flags: wire.FlagReportQueued,
	}
	switch {
	case client.isFilling:
		request.Name = []byte(fillerName)
	case client.phase == phaseConverting:
		request.Type, request.Handle, request.Mode = wire.RequestConvert, client.handle, client.mode
	case a.usesRanges:
		request.Range = &resource.Range{}
	case client.mode == resource.EX && !a.omitsValues:
		request.Flags |= wire.FlagValue
	case client.mode == resource.PR && client.readCount > 0:
		request.Flags |= wire.FlagAllowDelegation
	}
	return request
}

// startCombinedRead makes both clients members of one carrier, unless the node is the master.
// It withdraws the leading requests before the write.
func (a *automaton) startCombinedRead() {
	clear(a.leadingHandles[:])
	for index := range leadingRequestCount {
		a.sendRequest(a.buildRequest(exploredClientCount+index, exploredClient{mode: resource.PR}))
	}
	for index := range exploredClientCount {
		a.startRequest(index, phaseWaiting, resource.PR)
	}
	for index, handle := range a.leadingHandles {
		if handle != 0 {
			a.sendRequest(&wire.Request{Type: wire.RequestUnlock, Handle: handle})
		} else {
			a.sendRequest(&wire.Request{Type: wire.RequestCancel, ID: uint32(exploredClientCount + index)})
		}
	}
}

// DeliverEvent implements engine.Output.
func (a *automaton) DeliverEvent(_ engine.SessionID, event *wire.Event) {
	switch {
	case event.Type == wire.EventReleased:
	case event.ID >= exploredClientCount:
		a.leadingHandles[event.ID-exploredClientCount] = event.Grants[0].Handle
	default:
		a.seen.clientsBeforeEvent = a.seen.clients
		a.seen.clients[event.ID].receiveEvent(event)
	}
}

func (c *exploredClient) receiveEvent(event *wire.Event) {
	switch grant := &event.Grants[0]; {
	case c.awaitsAdoption:
		if event.Type != wire.EventGranted || grant.Sequence != c.sequence {
			panic(violation(fmt.Sprintf("retention: the replay of sequence number %#x got %+v", c.sequence, *event)))
		}
		c.handle, c.awaitsAdoption = grant.Handle, false
	case event.Type == wire.EventQueued && c.isWaiting() && (c.ticket == 0 || c.mayRepeatTicket):
		if c.ticket != 0 && c.ticket != event.Ticket {
			panic(violation(fmt.Sprintf("order: the replay of ticket %#x got %#x", c.ticket, event.Ticket)))
		}
		if c.ticket, c.mayRepeatTicket = event.Ticket, false; c.phase == phaseWaiting {
			c.handle = event.Grants[event.Kind].Handle
		}
	case event.Type == wire.EventGranted && c.isFilling:
		c.phase, c.fillerHandle, c.isFilling = phaseDone, grant.Handle, false
	case event.Type == wire.EventGranted && c.isWaiting():
		c.value = binary.LittleEndian.Uint64(cmp.Or(grant.Value, new(resource.Value))[:])
		c.phase, c.handle, c.sequence = phaseHolding, grant.Handle, grant.Sequence
		c.grantCount++
	case event.Type == wire.EventFailed && event.Status == wire.StatusCanceled && c.phase == phaseCanceling:
		c.phase = phaseDone
	case event.Type == wire.EventFailed && event.Status == wire.StatusDeadlock && c.phase == phaseConverting && c.ticket == 0:
		c.phase, c.mode = phaseHolding, resource.PR
	default:
		panic(violation(fmt.Sprintf("no loss: a client got %+v in %+v", *event, *c)))
	}
}
