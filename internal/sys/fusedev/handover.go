package fusedev

// Pause leaves all further requests in the kernel's queue until resume is called. ListUnanswered waits meanwhile.
func (s *Server) Pause() (resume func()) {
	s.readGate.Lock()
	return s.readGate.Unlock
}

// CountUnfinished returns the number of requests that are read and not finished, including those without a reply.
func (s *Server) CountUnfinished() int { return int(s.unfinishedCount.Load()) }

// AddRequests handles requests that another process has read from the same open device.
func (s *Server) AddRequests(requests []Request) {
	for _, request := range requests {
		s.addRequest(request)
		s.startWorker(request)
	}
}
