package controller_test

import (
	"errors"
	"testing"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/knownissue"
)

// The catalog's leader restarts after three quarters of the delay, and the next one counts from zero.
func TestKnownIssueElectionRestartsTheActivationDelay(t *testing.T) {
	const activationDelay = 40 * time.Second
	c := startClusterInFormat6(t, 3)
	isActive := func() bool { return c.nodes[gatewayID].View.GetState().GetFormatVersion() == codec.MaxVersion }
	c.options.MaxVersion, c.options.Controller.ActivationDelay = codec.MaxVersion, activationDelay
	for _, node := range c.options.Nodes {
		c.stopNode(node.ID)
		c.startNode(node.ID)
	}
	c.RunFor(activationDelay * 3 / 4)
	leader := c.GetStatus().Catalog.Leader
	c.stopNode(leader)
	c.startNode(leader)
	c.RunFor(activationDelay * 3 / 4)
	var violation error
	if !isActive() {
		violation = errors.New("the format is inactive after 1.5 times the delay")
	}
	knownissue.ExpectFailure(t, violation, "inactive")
	c.waitUntil("the format is active", isActive)
}
