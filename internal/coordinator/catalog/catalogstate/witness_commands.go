package catalogstate

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// SetWitnesses sets Replica.IsWitness of exactly the catalog replicas in Replicas.
type SetWitnesses struct {
	_        struct{} `since:"5"`
	Replicas []domain.ReplicaID
	// ExpectedReplicas must equal Shard.Replicas.
	ExpectedReplicas []cluster.Replica
}

func (c SetWitnesses) apply(t *transaction) error {
	group, err := t.editShard(domain.CatalogShard)
	if err != nil {
		return err
	}
	if !slices.Equal(group.Replicas, c.ExpectedReplicas) {
		return NewError(ErrConflict, "the catalog's replicas differ from ExpectedReplicas")
	}
	for index, replica := range group.Replicas {
		group.Replicas[index].IsWitness = slices.Contains(c.Replicas, replica.ID)
	}
	return nil
}
