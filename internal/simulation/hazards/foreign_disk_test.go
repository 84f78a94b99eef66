package hazards

func init() {
	registerHazards([]hazard{
		{name: "cluster-id-not-checked", fault: "foreign disk", substitutions: []substitution{
			plantBefore("base/eventloop/membership.go", "_, isDiscovery :=", "if ownID != 0 {\nclusterID = ownID\n}"),
		}},
		{name: "first-coordinator-joined", fault: "foreign disk", substitutions: []substitution{
			plantBefore("coordinator/catalog/cluster_check.go", "isOnlyCoordinator :=", "k.loop.JoinCluster(clusterID)"),
		}},
	})
}
