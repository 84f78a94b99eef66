package dataset

import "fmt"

// Names of the resource types that the reference load treats specially.
const (
	Pods   = "pods"
	Events = "events"
	Leases = "leases"
)

const (
	typeCount          = 60
	eventFraction      = 0.10
	leaseFraction      = 0.01
	nodeLeaseNamespace = "kube-node-lease"
)

type typeDefinition struct {
	name          string
	clusterScoped bool
}

// getTypeDefinitions returns pods, events, leases, then the other types by falling size.
func getTypeDefinitions() []typeDefinition {
	definitions := []typeDefinition{
		{name: Pods}, {name: Events}, {name: Leases},
		{name: "configmaps"}, {name: "secrets"}, {name: "example.com/sandboxes"}, {name: "replicasets"},
		{name: "endpointslices"}, {name: "services/endpoints"}, {name: "services/specs"}, {name: "deployments"},
		{name: "jobs"}, {name: "serviceaccounts"}, {name: "persistentvolumeclaims"}, {"persistentvolumes", true},
		{"minions", true}, {name: "controllerrevisions"}, {name: "rolebindings"}, {name: "roles"},
		{"csinodes", true}, {"volumeattachments", true}, {name: "networkpolicies"}, {name: "ingress"},
		{name: "statefulsets"}, {name: "cronjobs"}, {name: "horizontalpodautoscalers"}, {name: "resourcequotas"},
		{name: "poddisruptionbudgets"}, {"namespaces", true}, {name: "limitranges"}, {name: "daemonsets"},
		{"certificatesigningrequests", true}, {"clusterrolebindings", true}, {"clusterroles", true},
		{name: "controllers"}, {"apiextensions.k8s.io/customresourcedefinitions", true},
	}
	for index := 0; len(definitions) < typeCount; index++ {
		definitions = append(definitions, typeDefinition{name: fmt.Sprintf("group%02d.example.com/widgets", index)})
	}
	return definitions
}

// getObjectFractions returns each type's share of the objects. The types after pods,
// events and leases follow a Zipf distribution.
func getObjectFractions(podFraction float64) []float64 {
	scale := (1 - podFraction) / (1 - DefaultPodFraction)
	fractions := []float64{podFraction, eventFraction * scale, leaseFraction * scale}
	remainder := 1 - fractions[0] - fractions[1] - fractions[2]
	for _, weight := range getZipfWeights(typeCount - len(fractions)) {
		fractions = append(fractions, remainder*weight)
	}
	return fractions
}

// getZipfWeights returns count weights that are proportional to 1/rank and sum to 1.
func getZipfWeights(count int) []float64 {
	weights, total := make([]float64, count), 0.0
	for index := range weights {
		total += 1 / float64(index+1)
	}
	for index := range weights {
		weights[index] = 1 / float64(index+1) / total
	}
	return weights
}
