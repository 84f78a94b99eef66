package controller_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// After three quarters of the delay, the gateway is down or runs the previous release for longer than the remaining quarter.
func TestOnlyAnOlderVersionRestartsTheActivationDelay(t *testing.T) {
	const activationDelay = 80 * time.Second
	for name, isDowngraded := range map[string]bool{"missed probes": false, "older version": true} {
		t.Run(name, func(t *testing.T) {
			c := startClusterInFormat6(t, 3)
			previousVersion := c.options.MaxVersion
			c.options.MaxVersion, c.options.Controller.ActivationDelay = codec.MaxVersion, activationDelay
			for _, node := range c.options.Nodes {
				c.stopNode(node.ID)
				c.startNode(node.ID)
			}
			c.RunFor(activationDelay * 3 / 4)
			leader := c.GetStatus().Catalog.Leader
			isActive := func() bool { return c.nodes[leader].View.GetState().GetFormatVersion() == codec.MaxVersion }
			c.stopNode(gatewayID)
			if isDowngraded {
				c.options.MaxVersion = previousVersion
				c.startNode(gatewayID)
			}
			c.RunFor(activationDelay)
			if isDowngraded {
				c.stopNode(gatewayID)
			}
			c.options.MaxVersion = codec.MaxVersion
			c.startNode(gatewayID)
			c.RunFor(activationDelay / 8)
			require.False(t, isActive(), "the format is active after 7/8 of activationDelay with answers of all nodes")
			c.RunFor(activationDelay / 2)
			require.Equal(t, leader, c.GetStatus().Catalog.Leader)
			require.Equal(t, !isDowngraded, isActive())
			c.waitUntil("the format is active", isActive)
		})
	}
}
