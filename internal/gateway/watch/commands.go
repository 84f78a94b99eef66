package watch

// command is a request of the client.
type command struct {
	// run must lead to a call of finishCommand.
	run        func()
	isProgress bool
}

// runInOrder runs next once all earlier commands have finished. Consecutive progress requests that wait become one.
func (s *Stream) runInOrder(next command) {
	if last := len(s.commands) - 1; s.isClosed || (last > 0 && next.isProgress && s.commands[last].isProgress) {
		return
	}
	if s.commands = append(s.commands, next); len(s.commands) == 1 {
		next.run()
	}
}

// finishRequest is finishCommand for a create or a cancel.
func (s *Stream) finishRequest(hasResponse bool) {
	if s.OnRequestFinished != nil {
		s.OnRequestFinished(hasResponse)
	}
	s.finishCommand()
}

func (s *Stream) finishCommand() {
	if len(s.commands) == 1 {
		s.commands = nil
		return
	}
	// The finished command stays queued until then, which keeps new commands behind the rest.
	s.hub.loop.Defer(func() {
		if !s.isClosed {
			s.commands[0], s.commands = command{}, s.commands[1:]
			s.commands[0].run()
		}
	})
}
