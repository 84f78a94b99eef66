package kubeobject

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

// ParseLeaseDuration returns spec.leaseDurationSeconds of a Lease in protobuf.
func (o *Object) ParseLeaseDuration() (time.Duration, error) {
	const durationField = 2
	spec := o.fields.getBytes(specField)
	if o.fields == nil || !areWellFormed(spec) {
		return 0, ErrOpaque
	}
	return time.Duration(spec.getInt32(durationField)) * time.Second, nil
}

// ParseStoredVersions returns status.storedVersions of a CustomResourceDefinition.
func (o *Object) ParseStoredVersions() ([]string, error) {
	const storedVersionsField = 3
	var status struct{ StoredVersions []string }
	fields := o.fields.getBytes(statusField)
	if !areWellFormed(fields) || (o.fields == nil && json.Unmarshal(o.members["status"], &status) != nil) {
		return nil, ErrOpaque
	}
	for version := range fields.listBytes(storedVersionsField) {
		status.StoredVersions = append(status.StoredVersions, string(version))
	}
	return status.StoredVersions, nil
}

// FormatIPAllocation returns the element of ParseServiceAllocations for a cluster IP.
func FormatIPAllocation(address string) string { return clusterIPPrefix + address }

// ParseServiceAllocations returns what no two Services may share, such as "node port 30080" and
// "cluster IP 10.0.0.5". It needs a Service in protobuf.
func (o *Object) ParseServiceAllocations() (allocations []string, err error) {
	const portsField, clusterIPField, healthCheckPortField, clusterIPsField, nodePortField = 1, 3, 12, 18, 5
	spec := o.fields.getBytes(specField)
	if o.fields == nil || !areWellFormed(append(slices.Collect(spec.listBytes(portsField)), spec)...) {
		return nil, ErrOpaque
	}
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
	return slices.Compact(allocations), nil
}
