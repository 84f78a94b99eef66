// Command put-events writes Events whose TTLs are evenly distributed, as those of a cluster in use are.
//
// Usage: put-events ENDPOINTS COUNT MIN_TTL_SECONDS MAX_TTL_SECONDS
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

const leaseCount = 120

func main() {
	if err := putEvents(context.Background(), os.Args[1], strings.Join(os.Args[2:], " ")); err != nil {
		log.Fatal(err)
	}
}

func putEvents(ctx context.Context, endpoints, numbers string) error {
	var eventCount, minTTL, maxTTL int64
	if _, err := fmt.Sscan(numbers, &eventCount, &minTTL, &maxTTL); err != nil {
		return err
	}
	client, err := clientv3.NewFromURLs(strings.Split(endpoints, ","))
	if err != nil {
		return err
	}
	var leases [leaseCount]clientv3.LeaseID
	for index := range int64(leaseCount) {
		granted, err := client.Grant(ctx, minTTL+(maxTTL-minTTL)*(2*index+1)/(2*leaseCount))
		if err != nil {
			return err
		}
		leases[index] = granted.ID
	}
	var group errgroup.Group
	group.SetLimit(64)
	for index := range eventCount {
		group.Go(func() error {
			_, err := client.Put(ctx, fmt.Sprintf("/registry/events/default/%07d", index), "value", clientv3.WithLease(leases[index%leaseCount]))
			return err
		})
	}
	return group.Wait()
}
