package keyspace

import "slices"

// indivisibleTypes each belong on one shard. A watch of a type stalls while any of its shards is down, so its informers
// would miss the writes that its other shards acknowledge. On one shard, those writes fail instead.
var indivisibleTypes = []string{
	// kube-controller-manager would renew its own Lease, see no heartbeat of any node, and remove all endpoints from all Services.
	"leases",
	// API servers would grant revoked permissions.
	"clusterrolebindings", "clusterroles", "rolebindings", "roles", "serviceaccounts",
	// API servers would release the address of a new Service, and assign it again.
	"ipaddresses", "servicecidrs", "services/specs",
	// API servers would admit or route requests by outdated objects.
	"apiextensions.k8s.io/customresourcedefinitions", "apiregistration.k8s.io/apiservices", "flowschemas", "ingressclasses", "limitranges",
	"mutatingadmissionpolicies", "mutatingadmissionpolicybindings", "mutatingwebhookconfigurations", "namespaces", "priorityclasses",
	"prioritylevelconfigurations", "resourcequotas", "runtimeclasses", "storageclasses",
	"validatingadmissionpolicies", "validatingadmissionpolicybindings", "validatingwebhookconfigurations",
}

// ListIndivisibleSpans returns the spans of the types that each belong on one shard.
func (l Layout) ListIndivisibleSpans() []Span {
	spans := make([]Span, len(indivisibleTypes))
	for index, name := range indivisibleTypes {
		spans[index] = NewPrefixSpan(l.Prefix + "/" + name + "/")
	}
	return spans
}

// FindDividedType returns the element of ListIndivisibleSpans that has keys on both sides of boundary.
func (l Layout) FindDividedType(boundary string) (span Span, isFound bool) {
	prefix := l.ParseScope(boundary).Type
	if prefix == boundary || !slices.Contains(indivisibleTypes, l.GetTypeName(boundary)) {
		return Span{}, false
	}
	return NewPrefixSpan(prefix), true
}

// DividesType reports whether FindDividedType finds a type.
func (l Layout) DividesType(boundary string) bool {
	_, isFound := l.FindDividedType(boundary)
	return isFound
}
