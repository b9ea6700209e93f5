package daemon

const (
	// pendingRequestBytes is the memory of one entry of a requestTable.
	pendingRequestBytes = 48
	// maxCopiedCount is the most entries that one step of the loop copies.
	maxCopiedCount = 4096
)

// requestTable maps a client's request IDs to its unanswered requests. A client may choose
// any IDs, but the Go client reuses the lowest ones, and those need no hashing.
type requestTable struct {
	// indexed holds low IDs. An element whose arrivalTime is zero is unused.
	indexed []pendingRequest
	hashed  map[uint32]pendingRequest
	count   int
	// peakCount is the highest count since the last compaction. It determines the memory.
	peakCount int
}

func (t *requestTable) isIndexed(id uint32) bool {
	return int(id) < len(t.indexed) && t.indexed[id].arrivalTime != 0
}

func (t *requestTable) findRequest(id uint32) (request pendingRequest, isPending bool) {
	if t.isIndexed(id) {
		return t.indexed[id], true
	}
	if len(t.hashed) > 0 {
		request, isPending = t.hashed[id]
	}
	return request, isPending
}

func (t *requestTable) insertRequest(id uint32, request pendingRequest) {
	t.count++
	t.peakCount = max(t.peakCount, t.count)
	if int(id) < min(2*t.peakCount, maxCopiedCount) { // The Go client's confirmed releases take IDs too.
		for len(t.indexed) <= int(id) {
			t.indexed = append(t.indexed, pendingRequest{})
		}
		t.indexed[id] = request
		return
	}
	if t.hashed == nil {
		t.hashed = make(map[uint32]pendingRequest)
	}
	t.hashed[id] = request
}

func (t *requestTable) updateRequest(id uint32, request pendingRequest) {
	if t.isIndexed(id) {
		t.indexed[id] = request
	} else {
		t.hashed[id] = request
	}
}

func (t *requestTable) deleteRequest(id uint32) {
	t.count--
	if t.isIndexed(id) {
		t.indexed[id] = pendingRequest{}
	} else {
		delete(t.hashed, id)
	}
}

// compact frees the memory that a past burst has left.
func (t *requestTable) compact() {
	if t.count > maxCopiedCount || t.count >= t.peakCount/4 {
		return
	}
	var compacted requestTable
	for id, request := range t.indexed {
		if request.arrivalTime != 0 {
			compacted.insertRequest(uint32(id), request)
		}
	}
	for id, request := range t.hashed {
		compacted.insertRequest(id, request)
	}
	*t = compacted
}
