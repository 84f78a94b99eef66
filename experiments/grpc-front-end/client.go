package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

func openConnections(address string) []pb.KVClient {
	debug.SetGCPercent(400)
	transportCredentials := insecure.NewCredentials()
	if *tlsDirectory != "" {
		transportCredentials = credentials.NewTLS(loadCredentials().NewPeerDialConfig(host))
	}
	clients := make([]pb.KVClient, *connectionCount)
	for index := range clients {
		connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(transportCredentials))
		checkError(err)
		clients[index] = pb.NewKVClient(connection)
		readKey(clients[index])
	}
	return clients
}

// readKey sends a point read as an API server does, with a deadline, and checks the response.
func readKey(client pb.KVClient) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	key := fmt.Appendf(nil, "/registry/pods/namespace-%d/pod-%d", rand.IntN(1000), rand.Uint32())
	response, err := client.Range(ctx, &pb.RangeRequest{Key: key, Limit: 1})
	checkError(err)
	if !bytes.Equal(response.Kvs[0].Key, key) || !bytes.Equal(response.Kvs[0].Value, value) {
		log.Fatalf("wrong response for key %q", key)
	}
}

// sendLoad returns the sorted latencies. Each call uses a random connection. With a rate, calls
// arrive as a Poisson process and are timed from their intended start.
func sendLoad(clients []pb.KVClient, duration time.Duration) []time.Duration {
	start := time.Now()
	latencies := make([][]time.Duration, *callerCount)
	var group sync.WaitGroup
	for index := range latencies {
		group.Go(func() {
			for sendTime := start; ; {
				if *rate == 0 {
					sendTime = time.Now()
				} else {
					sendTime = sendTime.Add(time.Duration(rand.ExpFloat64() * float64(*callerCount) / float64(*rate) * float64(time.Second)))
				}
				if sendTime.Sub(start) > duration || time.Since(start) > duration {
					return
				}
				time.Sleep(time.Until(sendTime))
				readKey(clients[rand.IntN(len(clients))])
				latencies[index] = append(latencies[index], time.Since(sendTime))
			}
		})
	}
	group.Wait()
	return slices.Sorted(slices.Values(slices.Concat(latencies...)))
}
