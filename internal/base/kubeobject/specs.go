package kubeobject

import (
	"fmt"
	"slices"
	"time"
)

// ParseLeaseDuration returns spec.leaseDurationSeconds of a Lease in protobuf, or zero.
func ParseLeaseDuration(value []byte) time.Duration {
	const durationField = 2
	return time.Duration(unwrapObject(value).getBytes(specField).getInt32(durationField)) * time.Second
}

// FormatIPAllocation returns the element of ParseServiceAllocations for a cluster IP.
func FormatIPAllocation(address string) string { return clusterIPPrefix + address }

// ParseServiceAllocations returns what no two Services may share, such as "node port 30080" and
// "cluster IP 10.0.0.5". isParsed is false unless value is in protobuf.
func ParseServiceAllocations(value []byte) (allocations []string, isParsed bool) {
	const portsField, clusterIPField, healthCheckPortField, clusterIPsField, nodePortField = 1, 3, 12, 18, 5
	spec := unwrapObject(value).getBytes(specField)
	for _, address := range append(slices.Collect(spec.listBytes(clusterIPsField)), spec.getBytes(clusterIPField)) {
		if len(address) > 0 && string(address) != "None" {
			allocations = append(allocations, FormatIPAllocation(string(address)))
		}
	}
	nodePorts := []int32{spec.getInt32(healthCheckPortField)}
	for port := range spec.listBytes(portsField) {
		nodePorts = append(nodePorts, port.getInt32(nodePortField))
	}
	for _, port := range nodePorts {
		if port != 0 {
			allocations = append(allocations, fmt.Sprint(nodePortPrefix, port))
		}
	}
	slices.Sort(allocations)
	return slices.Compact(allocations), spec != nil
}
