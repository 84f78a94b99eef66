package grpcserver

import "github.com/rovana-cloud/kshard/internal/base/cpucache"

// prefetchDistance is the number of commands between the prefetches of two levels of pointers.
const prefetchDistance = 3

// PrefetchingMessage is a Message that refers to memory which another processor has written.
type PrefetchingMessage interface {
	Message
	// PrefetchFields loads the message itself into the processor's cache, and PrefetchContent what it refers to.
	PrefetchFields()
	PrefetchContent()
}

// prefetchState loads the memory that a request or a response uses besides the connection itself.
func (c *connection) prefetchState() {
	cpucache.PrefetchSlice(c.streams.entries)
	if c.session != nil {
		cpucache.PrefetchObject(c.session)
	}
	cpucache.PrefetchObject(c.budgets[kindOpenCalls])
}

// prefetchForInput precedes the read of the socket, which takes longer than the misses.
func (c *connection) prefetchForInput() {
	cpucache.PrefetchObject(c)
	c.prefetchState()
	cpucache.PrefetchSlice(c.headerTable.fields)
	cpucache.PrefetchObject(c.client)
	if c.session != nil {
		cpucache.PrefetchObject(c.session.connection)
	}
}

// executeCommands runs each command after three stages of prefetches, which overlap with earlier commands.
func executeCommands(commands []command) {
	getCommand := func(index int) *command {
		if index < 0 || index >= len(commands) || commands[index].stream == nil {
			return nil
		}
		return &commands[index]
	}
	for index := -3 * prefetchDistance; index < len(commands); index++ {
		if next := getCommand(index + 3*prefetchDistance); next != nil {
			cpucache.PrefetchObject(next.stream)
			if message, canPrefetch := next.item.message.(PrefetchingMessage); canPrefetch {
				message.PrefetchFields()
			}
		}
		if next := getCommand(index + 2*prefetchDistance); next != nil {
			cpucache.PrefetchObject(next.stream.connection)
			if message, canPrefetch := next.item.message.(PrefetchingMessage); canPrefetch {
				message.PrefetchContent()
			}
		}
		if next := getCommand(index + prefetchDistance); next != nil {
			c := next.stream.connection
			c.prefetchState()
			cpucache.PrefetchObject(c.budgets[kindSmallResponses])
			cpucache.PrefetchSlice(c.readyStreams)
			cpucache.PrefetchSlice(next.stream.queue)
		}
		if next := getCommand(index); next != nil {
			next.stream.addOutput(next.item)
		} else if index >= 0 {
			commands[index].item.callback()
		}
	}
}
