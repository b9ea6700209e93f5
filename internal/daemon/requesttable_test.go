package daemon

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestRequestTableAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table requestTable
	model := make(map[uint32]pendingRequest)
	compactionCount := 0
	for step := range 100_000 {
		id := random.Uint32N(300) << (24 * random.Uint32N(2))
		expected, isPending := model[id]
		if actual, isFound := table.findRequest(id); actual != expected || isFound != isPending || table.count != len(model) {
			t.Fatalf("step %d: ID %d is %+v among %d, expected %+v among %d", step, id, actual, table.count, expected, len(model))
		}
		request := pendingRequest{arrivalTime: time.Duration(1 + step)}
		switch isGrowing := step/3000%2 == 0; {
		case isGrowing && isPending:
			table.updateRequest(id, request)
			model[id] = request
		case isGrowing:
			table.insertRequest(id, request)
			model[id] = request
		case isPending:
			table.deleteRequest(id)
			delete(model, id)
		}
		peakCount := table.peakCount
		table.compact()
		if table.peakCount < peakCount {
			compactionCount++
		}
	}
	if compactionCount == 0 {
		t.Error("the table was never compacted")
	}
}
