package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

func TestStatusReportsAmbiguousZones(t *testing.T) {
	for _, test := range []struct {
		zones    []string
		expected string
	}{
		{[]string{"", ""}, ""},
		{[]string{"zone-a", "zone-b", "zone-a"}, ""},
		{[]string{"rack-1-11", "rack-11-1"}, ""},
		{[]string{"zone-a", "zone-b", "Zone-A"}, `node 1 has zone "zone-a", and node 3 has zone "Zone-A"`},
		{[]string{"us-east-1a", "us_east1-a"}, "spell each zone in one way"},
		{[]string{"zone-a", "", "zone-b"}, "nodes [2] have no zone"},
	} {
		gatewayWithoutZone := cluster.Node{ID: 9}
		state := &cluster.State{Nodes: []cluster.Node{gatewayWithoutZone}}
		for index, zone := range test.zones {
			state.Nodes = append(state.Nodes, cluster.Node{ID: domain.NodeID(index + 1), Zone: zone, Disk: 1})
		}
		if problems := listZoneProblems(state); test.expected == "" {
			require.Empty(t, problems)
		} else {
			require.Len(t, problems, 1)
			require.Contains(t, problems[0].Description, test.expected)
		}
	}
}
