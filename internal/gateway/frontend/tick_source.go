package frontend

// tickSource implements eventloop.TickSource with the client sockets.
type tickSource struct{ frontend *Frontend }

func (s tickSource) SetPaced(isPaced bool) { s.frontend.server.SetPaced(isPaced) }

func (s tickSource) CollectRequests(done func()) {
	s.frontend.server.ReadRequests(func() { s.frontend.dependencies.Driver.Post(done) })
	s.frontend.scheduleFlush()
}
