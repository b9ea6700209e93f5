package runner

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership"
	"github.com/lofthouse-pictures/loftlock/internal/membership/codec"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
	"github.com/lofthouse-pictures/loftlock/internal/transport"
)

// Thousands of real members would starve each other on the few cores of a benchmark. A mock sends a real member's
// messages at its rate, and shares one decoded state with the others.

const (
	// mockRenewalLead is the time by which a renewal precedes the coordinator's next quorum check.
	mockRenewalLead = 100 * time.Millisecond
	mockLease       = 5400 * time.Millisecond
)

// sharedLog decodes each distinct state or list of changes once.
type sharedLog struct {
	mutex    sync.Mutex
	seed     maphash.Seed
	versions map[uint64]uint64
	state    *replicated.State
}

// applyUpdate returns the last version in the update that data encodes, or zero. delta is its compressed part.
func (l *sharedLog) applyUpdate(data, delta []byte) (version uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.versions == nil {
		l.seed, l.versions = maphash.MakeSeed(), map[uint64]uint64{}
	}
	key := maphash.Bytes(l.seed, delta)
	if version = l.versions[key]; version != 0 && len(delta) > 0 {
		return version
	}
	message, err := membership.DecodeMessage(data)
	if err != nil {
		panic(err)
	}
	if state := message.Update.State; state != nil {
		if version = state.Version; l.state == nil || version > l.state.Version {
			l.state = state
		}
	}
	for _, change := range message.Update.Changes {
		if version = change.Version; l.state != nil && version == l.state.Version+1 {
			l.state, _ = l.state.ApplyChange(change) // It follows.
		}
	}
	l.versions[key] = version
	return version
}

func (l *sharedLog) getState() *replicated.State {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state
}

func (l *sharedLog) countWorkers() int { return len(l.getState().Workers) }

// mockMessage is an encoded message.
type mockMessage struct{ data []byte }

func (m *mockMessage) AppendTo(buffer []byte) []byte { return append(buffer, m.data...) }
func (*mockMessage) IsUrgent() bool                  { return false }
func (*mockMessage) Replaces(any) bool               { return false }

// mockMember is a member whose clients are always active.
type mockMember struct {
	farm      *benchmarkFarm
	port      *transport.Transport
	messenger *transport.Messenger
	role      view.Role
	startTime time.Time

	mutex                sync.Mutex
	timer                *time.Timer
	self                 replicated.Peer
	id                   view.MemberID
	coordinator          string
	incarnation, version uint64
	term                 uint64
	leaseDeadline        time.Duration
	isStopped            bool
}

// startMember starts a worker with an automatic number if node is zero.
func (f *benchmarkFarm) startMember(node uint32) *mockMember {
	m := &mockMember{
		farm: f, port: listenForTest(f.b, "127.0.0.1:0", testKey), startTime: time.Now(), incarnation: rand.Uint64() | 1,
		coordinator: f.seeds[rand.IntN(len(f.seeds))],
	}
	if m.self = (replicated.Peer{Node: node, Address: m.port.Addr().String()}); node == 0 {
		m.role = view.RoleWorker
	}
	m.messenger = transport.NewMessenger(transport.MessengerOptions{
		Transport: m.port, Address: m.self.Address,
		HandleMessages: func(messages [][]byte, _ time.Duration) (err error) {
			for _, data := range messages {
				err = errors.Join(err, m.handleMessage(data))
			}
			return err
		},
		HandleDisconnect: func(string) {}, HandleRefusal: func(string, time.Duration) {},
		GetTimeouts: func() transport.MessengerTimeouts {
			return transport.MessengerTimeouts{Dial: 12 * time.Second, MinAnswer: 6 * time.Second, MaxAnswer: 18 * time.Second, Idle: 18 * time.Second}
		},
	})
	m.port.Serve(map[transport.Channel]transport.Handler{transport.ChannelMembership: m.messenger.HandleConnection})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.timer = time.AfterFunc(0, m.sendRequest)
	f.b.Cleanup(m.stop)
	return m
}

func (m *mockMember) stop() {
	m.mutex.Lock()
	wasStopped := m.isStopped
	m.isStopped = true
	m.mutex.Unlock()
	if !wasStopped {
		m.messenger.Close()
		m.port.Close()
	}
}

func (m *mockMember) isActive() bool { return m.role == view.RoleServer || *usesDelegation }

func (m *mockMember) getRenewalInterval() time.Duration {
	if m.isActive() {
		return time.Second / 2
	}
	return time.Second
}

func (m *mockMember) hasLease() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.leaseDeadline > time.Since(m.startTime)
}

func (m *mockMember) send(address, key string, body any) {
	encode := codec.AppendJSON
	if key == "renewal" {
		encode = codec.AppendCBOR
	}
	m.messenger.Send(address, &mockMessage{encode(nil, map[string]any{
		"cluster_id": testClusterID, "generation": 1, "from": m.self, "incarnation": m.incarnation, "role": m.role,
		"to": replicated.Peer{Address: address}, key: body,
	})})
}

func (m *mockMember) sendRequest() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isStopped {
		return
	}
	m.timer.Reset(m.getRenewalInterval())
	if m.id == 0 {
		m.send(m.coordinator, "join", map[string]any{
			"name": fmt.Sprint("render-", m.incarnation), "cap_bytes": benchmarkCapBytes, "failure_timeout": membership.DefaultFailureTimeout,
			"automatic_node": m.role == view.RoleWorker, "is_replaceable": true, "fence": fence.Config{
				Method: fence.MethodAgent, MachineID: fmt.Sprint("i-", m.incarnation), BatchSize: 200,
				Devices: []fence.Device{{Agent: "true", Arguments: []string{"{machine_id}"}, Parameters: map[string]string{"token": testSecret}}},
			},
		})
		return
	}
	now, service := time.Since(m.startTime), map[string]any{"active": m.isActive(), "service_lease_left": 250 * time.Millisecond}
	if self := m.farm.log.getState().FindMember(m.id); self != nil {
		service["demoted_epoch"] = self.DemotedEpoch
	}
	m.send(m.coordinator, "renewal", map[string]any{
		"id": m.id, "send_time": now, "lease_left": max(0, m.leaseDeadline-now), "term": m.term, "version": m.version,
		"cap_bytes": benchmarkCapBytes, "established": true, "service": service,
		"report": view.LoadReport{UsedBytes: 9e8, PeakBytes: 1e9, MasteredBytes: 5e8, MasteredResources: 6e5, HeldLocks: 12e5, ClientRate: 2600},
	})
}

func (m *mockMember) handleMessage(data []byte) error {
	var delta []byte
	var message *membership.Message
	var err error
	if codec.IsCBORMap(data) {
		message, delta, err = codec.DecodeCBOR[membership.Message](data)
	} else {
		message, err = membership.DecodeMessage(data)
	}
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch u := message.Update; {
	case message.Probe != nil:
		m.send(message.From.Address, "probe_answer", message.Probe)
	case message.Ping != nil:
		m.send(message.From.Address, "ping_answer", message.Ping)
	case message.Redirect != nil && message.Redirect.Coordinator.Address != "":
		m.coordinator = message.Redirect.Coordinator.Address
		m.send(message.From.Address, "arrival", struct{}{})
		m.timer.Reset(0)
	case message.JoinReply != nil && message.JoinReply.Node != 0:
		m.self.Node = message.JoinReply.Node
		m.timer.Reset(0)
	case u != nil:
		m.coordinator, m.term = message.From.Address, u.Term
		if len(delta) > 0 || u.State != nil || len(u.Changes) > 0 {
			m.version = max(m.version, m.farm.log.applyUpdate(data, delta))
		}
		if m.id == 0 && m.version != 0 {
			m.id = m.farm.log.getState().FindNode(m.self.Node).ID
			m.timer.Reset(0)
		}
		if u.Grant != nil {
			if m.leaseDeadline != 0 && m.leaseDeadline < time.Since(m.startTime) {
				m.farm.suspensionCount.Add(1)
			}
			m.leaseDeadline = u.Grant.SendTime + mockLease
			m.timer.Reset(m.getRenewalInterval() - mockRenewalLead)
		}
	}
	return nil
}
