package sequencer

import "github.com/rovana-cloud/kshard/internal/base/domain"

// ReadPromptly is Allocate(0) for a client whose sequential requests each need a read. In a busy cluster it waits for no tick, no
// earlier allocation and no slow member, at the cost of its own packets.
func (c *Client) ReadPromptly(done func(current domain.Revision)) {
	handleResult := func(result Range) { done(result.Last) }
	if c.loop.GetTickInterval() == 0 {
		c.Allocate(0, handleResult)
		return
	}
	c.startAllocation(&allocation{floor: c.knownRevision, waiters: []waiter{{done: handleResult}}, isPrompt: true})
}
