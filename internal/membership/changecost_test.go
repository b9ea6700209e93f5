package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/cluster/view"
	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/replicated"
)

const farmServerCount, farmWorkerCount = 400, 1600

// churnSource makes the updates of a farm in which one worker after the other is replaced.
type churnSource struct {
	state   *replicated.State
	updates updateSource
}

func newFarmRecord(id view.MemberID, node uint32, version uint64) replicated.Record {
	record := replicated.Record{FailureTimeout: DefaultFailureTimeout, JoinVersion: version, JoinEpoch: 1, Release: "1.0.0", IsReplaceable: true}
	record.Member = view.Member{
		ID: id, Node: node, Name: fmt.Sprint("render-", node), Incarnation: uint64(id) << 32, Address: fmt.Sprintf("10.0.%d.%d:7400", node/256, node%256), CapBytes: 1 << 30,
	}
	if node > farmServerCount {
		record.Role = view.RoleWorker
	}
	return record
}

func newChurnSource() *churnSource {
	state := &replicated.State{Header: replicated.Header{Version: 1, Epoch: 1, WorkerVersion: 1, VoterCount: 3, LastMemberID: farmServerCount + farmWorkerCount}}
	for id := view.MemberID(1); id <= state.LastMemberID; id++ {
		record := newFarmRecord(id, uint32(id), 1)
		*state.GetRecords(record.Role) = append(*state.GetRecords(record.Role), record)
		if int(id) <= state.VoterCount {
			state.Voters = append(state.Voters, replicated.Voter{Peer: record.GetPeer(), ID: replicated.NewVoterID(1, record.Node)})
		}
	}
	state.Shards = view.AssignShards(make([]view.Shard, view.DefaultShardCount), replicated.ListViewMembers(state.Members), nil, 1)
	return &churnSource{state: state}
}

// replaceWorker never replaces the first worker.
func (s *churnSource) replaceWorker(b *testing.B) {
	lost, change := s.state.Workers[1], &replicated.Change{Header: s.state.Header}
	change.Version, change.WorkerVersion, change.LastMemberID = change.Version+1, change.WorkerVersion+1, change.LastMemberID+1
	change.ExpiredVersion = s.state.Version
	change.Members = []replicated.Record{newFarmRecord(change.LastMemberID, lost.Node, change.Version)}
	change.Departures = []replicated.Departure{{
		ID: lost.ID, Node: lost.Node, Incarnation: lost.Incarnation, Name: lost.Name, Role: lost.Role, Version: change.Version, Cause: "it was silent",
	}}
	next, err := s.state.ApplyChange(change)
	requireNoError(b, err)
	s.state = next
	s.updates.addChange(change)
}

func (s *churnSource) encodeUpdate(version uint64, receiver *replicated.Record) []byte {
	message := Message{
		ClusterID: "farm", Generation: 1, From: s.state.Voters[0].Peer, Incarnation: 1, To: receiver.GetPeer(), ToIncarnation: receiver.Incarnation,
		Update: s.updates.newUpdate(1, version, s.state),
	}
	return message.AppendTo(nil)
}

// BenchmarkChangeOfWorkers measures what a member of a farm does for one change: decode it, apply it and publish the view.
func BenchmarkChangeOfWorkers(b *testing.B) {
	for name, id := range map[string]view.MemberID{"server": farmServerCount, "worker": farmServerCount + 1} {
		b.Run(name, func(b *testing.B) {
			source := newChurnSource()
			for range replicated.MinDepartureCount {
				source.replaceWorker(b)
			}
			self := *source.state.FindMember(id)
			machine, err := NewMachine(Config{
				ClusterID: "farm", Node: self.Node, Name: self.Name, Incarnation: self.Incarnation, Address: self.Address, CapBytes: self.CapBytes, Role: self.Role,
				Seeds: []string{source.state.Voters[0].Address}, Fence: fence.Config{Method: fence.MethodLease},
			}, nil, 1, time.Second)
			requireNoError(b, err)
			receive := func(data []byte) {
				message, err := DecodeMessage(data)
				requireNoError(b, err)
				machine.Receive(message)
				if output := machine.Run(); output.View == nil || output.View.Workers.Version() != source.state.WorkerVersion {
					b.Fatalf("view = %v, expected one with worker version %d", output.View, source.state.WorkerVersion)
				}
			}
			receive(source.encodeUpdate(0, &self))
			for b.ReportAllocs(); b.Loop(); {
				b.StopTimer()
				source.replaceWorker(b)
				data := source.encodeUpdate(source.state.Version-1, &self)
				b.StartTimer()
				receive(data)
			}
			if !slices.Equal(machine.member.state.Workers, source.state.Workers) {
				b.Error("the member's workers differ from the coordinator's")
			}
		})
	}
}
