// Command expiring-keys writes keys that all expire in the same second, and waits for their DELETE events.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const prefix, workerCount = "/registry/events/", 48

func requireResult[T any](result T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return result
}

func main() {
	keyCount := flag.Int("keys", 65000, "number of keys")
	valueSize := flag.Int("value-size", 10, "bytes of a value")
	keyPadding := flag.Int("key-padding", 4000, "additional bytes of a key")
	expiryDelay := flag.Duration("expiry-delay", 80*time.Second, "time from the start until the expiry")
	flag.Parse()
	client := requireResult(clientv3.New(clientv3.Config{Endpoints: []string{"127.0.0.1:23790"}, Logger: zap.NewNop()}))
	expiryTime := time.Now().Add(*expiryDelay)
	ctx, cancel := context.WithDeadline(context.Background(), expiryTime.Add(2*time.Minute))
	defer cancel()
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			value := make([]byte, *valueSize)
			for index := worker; index < *keyCount; index += workerCount {
				ttl := time.Until(expiryTime)
				_, _ = rand.Read(value)
				lease := requireResult(client.Grant(ctx, int64(ttl.Seconds())))
				key := fmt.Sprintf("%sdefault/%07d%s", prefix, index, strings.Repeat("x", *keyPadding))
				requireResult(client.Put(ctx, key, string(value), clientv3.WithLease(lease.ID)))
			}
		})
	}
	workers.Wait()
	if time.Now().After(expiryTime) {
		log.Panicf("the writes took longer than -expiry-delay=%v", *expiryDelay)
	}
	fmt.Printf("written %v before the expiry\n", time.Until(expiryTime).Round(time.Second))
	eventCount := 0
	for response := range client.Watch(ctx, prefix, clientv3.WithPrefix()) {
		if eventCount += len(response.Events); eventCount >= *keyCount {
			break
		}
	}
	fmt.Printf("%d DELETE events %v after the expiry\n", eventCount, time.Since(expiryTime).Round(time.Second))
}
