package membership

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

func TestCoordinatorRunsOnlyTheProgramsThatItAllows(t *testing.T) {
	const refusal = `does not allow fence device 1 of node 4 ("other")`
	runSeeds(t, simOptions{nodeCount: 4, workerCount: 1, voterCount: 3, allowsSuccession: true}, func(s *simulator) {
		worker := s.getLastHost()
		s.changeConfig = func(config *Config) { config.Fence.Devices[0].Agent = "other" }
		s.requireAdoption(s.restartWithClients(worker), 2*time.Second)
		successor := worker.process
		nodes := s.findCoordinator().process.machine.GetStatus().Nodes
		if !slices.ContainsFunc(nodes, func(node wire.NodeStatus) bool { return strings.Contains(node.Error, refusal) }) {
			s.failf("the status has the nodes %+v, expected one that could not be fenced", nodes)
		}
		s.powerOff(worker)
		s.runFor(time.Minute)
		fences := s.findCoordinator().process.machine.GetStatus().Fences
		if successor.isReleased || len(fences) != 1 || !strings.Contains(fences[0].LastError, refusal) {
			s.failf("the fences are %+v, expected one that is refused", fences)
		}
		successor.isAcknowledged = true
		s.submitRequest(s.hosts[0].process, Request{Kind: RequestFenceAck, Node: worker.node})

		s.startProcess(worker)
		s.runFor(time.Minute)
		s.requireWaitReason(worker, refusal)
		s.findCoordinator().process.machine.config.AllowedCommands = []fence.Device{{Agent: "other"}}
		s.waitUntilHealthy(5 * time.Second)
		joined := worker.process
		s.powerOff(worker)
		s.requireReleaseInTime(joined)
	})
}
