//go:build linux

package faults

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/test/harness"
)

var droppedPacketsPattern = regexp.MustCompile(`counter packets [1-9]`)

var networkCount atomic.Int64

// network drops packets between the peer ports of nodes. Client connections are unaffected.
//
// Every connection is marked with the group ID of the process that opened it. That mark and the
// listener's port identify both ends.
type network struct {
	t testing.TB
	// table is the family and the name of the cluster's nftables table.
	table          string
	partitionCount int
}

// partition is one nftables chain.
type partition struct {
	*network
	chain string
}

func createNetwork(t testing.TB, nodes []*node) *network {
	n := &network{t: t, table: fmt.Sprint("ip faults", networkCount.Add(1))}
	script := fmt.Sprintf("add table %[1]s\nadd chain %[1]s output { type filter hook output priority 0; }", n.table)
	for _, member := range nodes {
		script += fmt.Sprintf("\nadd rule %s output tcp flags == syn meta skgid %[2]d ct mark set %[2]d", n.table, member.getGroupID())
	}
	n.runScript(script)
	t.Cleanup(func() { n.runScript("delete table " + n.table) })
	return n
}

func (n *network) runScript(script string) string {
	skipUnlessIsolated(n.t)
	return harness.RequireCommand(n.t, "nft", script)
}

// cutLinks drops all packets between the two sides.
func (n *network) cutLinks(side, otherSide []*node) partition {
	return n.addPartition(slices.Concat(formatRules(side, otherSide, ""), formatRules(otherSide, side, "")))
}

// cutOneWay drops the data that senders send to receivers. Handshakes and bare acknowledgements
// pass, so that TCP keeps delivering in the other direction.
func (n *network) cutOneWay(senders, receivers []*node) partition {
	return n.addPartition(formatRules(senders, receivers, "tcp flags & psh == psh"))
}

func formatRules(senders, receivers []*node, condition string) []string {
	formatSets := func(nodes []*node) (marks, ports string) {
		var markList, portList []string
		for _, n := range nodes {
			_, port, _ := net.SplitHostPort(n.PeerAddress) // The address is valid.
			markList, portList = append(markList, fmt.Sprint(n.getGroupID())), append(portList, port)
		}
		return strings.Join(markList, ","), strings.Join(portList, ",")
	}
	senderMarks, senderPorts := formatSets(senders)
	receiverMarks, receiverPorts := formatSets(receivers)
	return []string{
		fmt.Sprintf("ct mark { %s } tcp dport { %s } %s", senderMarks, receiverPorts, condition),
		fmt.Sprintf("ct mark { %s } tcp sport { %s } %s", receiverMarks, senderPorts, condition),
	}
}

func (n *network) addPartition(rules []string) partition {
	n.partitionCount++
	p := partition{n, fmt.Sprint(n.table, " partition", n.partitionCount)}
	// A drop in the input hook is silent, whereas the output hook reports it to the sender.
	script := fmt.Sprintf("add chain %s { type filter hook input priority 0; }", p.chain)
	for _, rule := range rules {
		script += fmt.Sprintf("\nadd rule %s %s counter drop", p.chain, rule)
	}
	n.runScript(script)
	return p
}

// restoreLinks ends the partition and reports whether it dropped a packet.
func (p partition) restoreLinks() (isEffective bool) {
	listing := p.runScript("list chain " + p.chain)
	require.Contains(p.t, listing, "counter")
	p.runScript(fmt.Sprintf("flush chain %[1]s\ndelete chain %[1]s", p.chain))
	return droppedPacketsPattern.MatchString(listing)
}
