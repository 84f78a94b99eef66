package cluster

import (
	"fmt"
	"regexp"
	"strings"
)

var zoneTokenPattern = regexp.MustCompile(`[a-z]|[0-9]+`)

// CheckZoneSpelling returns an error if the zones of two nodes differ only in letter case or punctuation.
// Placement would take such spellings for two failure domains.
func CheckZoneSpelling(nodes []Node) error {
	nodesByZone := map[string]Node{}
	for _, node := range nodes {
		zone := fmt.Sprint(zoneTokenPattern.FindAllString(strings.ToLower(node.Zone), -1))
		if other, exists := nodesByZone[zone]; exists && other.Zone != node.Zone {
			return fmt.Errorf("node %d has zone %q, and node %d has zone %q; spell each zone in one way", other.ID, other.Zone, node.ID, node.Zone)
		}
		nodesByZone[zone] = node
	}
	return nil
}
