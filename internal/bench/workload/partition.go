package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

const (
	maxPartCount   = 4096
	samplesPerPart = 2000
	// writeSampleFraction is the share of a storage node's work that writes cause at the reference mix.
	writeSampleFraction = 0.5
)

// PartitionKeys returns the ascending keys that cut the dataset into partCount ranges of about
// equal expected load. It returns fewer than partCount-1 keys if one key has more than a range's load.
func PartitionKeys(data *dataset.Dataset, partCount int) ([]string, error) {
	if partCount < 2 || partCount > maxPartCount {
		return nil, fmt.Errorf("part count is %d, expected 2 to %d", partCount, maxPartCount)
	}
	var scopes []dataset.Span
	for _, resource := range data.Types {
		scopes = append(scopes, resource.Span)
	}
	reads, writes := newDistribution(data, scopes, readShares), newDistribution(data, scopes, writeShares)
	random := rand.New(rand.NewPCG(1, 1))
	samples := make([]string, partCount*samplesPerPart)
	for index := range samples {
		source := &reads
		if random.Float64() < writeSampleFraction {
			source = &writes
		}
		scope := &scopes[source.pickIndex(random)]
		samples[index] = string(scope.Type.AppendKey(nil, pickPopularSlot(random, scope)))
	}
	slices.Sort(samples)
	var boundaries []string
	for part := 1; part < partCount; part++ {
		boundaries = append(boundaries, samples[part*samplesPerPart])
	}
	return slices.Compact(boundaries), nil
}
