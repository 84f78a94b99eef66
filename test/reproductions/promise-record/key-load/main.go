// key-load sends one kind of request to one gateway, and prints the outcomes as JSON.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
)

var (
	endpoint     = flag.String("endpoint", "", "address of the gateway")
	operation    = flag.String("operation", "put", "put, create, update (a read and a conditional put), get, list or put-and-delete-range")
	keyPattern   = flag.String("key", "", "key, in which # stands for the request's index")
	requestCount = flag.Int64("requests", 1<<62, "maximum number of requests")
	clientCount  = flag.Int("clients", 1, "concurrent requests")
	valueBytes   = flag.Int("value-bytes", 100, "size of each random value")
	leaseTTL     = flag.Int64("ttl", 0, "TTL of the keys in seconds")
	duration     = flag.Duration("duration", time.Hour, "time after which no request starts")
	interval     = flag.Duration("interval", 0, "delay between a client's requests")
	timeout      = flag.Duration("timeout", time.Minute, "timeout of each request")
)

// Summary describes all requests. MaxGap is the longest time without a success, in seconds.
type Summary struct {
	Codes      map[string]int `json:"codes"`
	MaxLatency float64        `json:"max_latency"`
	MaxGap     float64        `json:"max_gap"`
	LastError  string         `json:"last_error,omitempty"`
}

func sendRequest(client pb.KVClient, put *pb.PutRequest) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	rangeEnd := []byte(string(put.Key) + "\xff")
	switch *operation {
	case "get":
		_, err = client.Range(ctx, &pb.RangeRequest{Key: put.Key})
	case "list":
		_, err = client.Range(ctx, &pb.RangeRequest{Key: put.Key, RangeEnd: rangeEnd, Limit: 500})
	case "create", "update":
		expected := &pb.Compare_ModRevision{}
		if *operation == "update" {
			current, err := client.Range(ctx, &pb.RangeRequest{Key: put.Key})
			if err != nil {
				return err
			}
			for _, version := range current.Kvs {
				expected.ModRevision = version.ModRevision
			}
		}
		_, err = client.Txn(ctx, &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: put.Key, Target: pb.Compare_MOD, TargetUnion: expected}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
		})
	default:
		if _, err = client.Put(ctx, put); err == nil && *operation == "put-and-delete-range" {
			_, err = client.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: put.Key, RangeEnd: rangeEnd})
		}
	}
	return err
}

func main() {
	flag.Parse()
	connection, err := grpc.NewClient(*endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(64<<20)))
	if err != nil {
		log.Fatal(err)
	}
	var lease *pb.LeaseGrantResponse
	if *leaseTTL > 0 {
		if lease, err = pb.NewLeaseClient(connection).LeaseGrant(context.Background(), &pb.LeaseGrantRequest{TTL: *leaseTTL}); err != nil {
			log.Fatal(err)
		}
	}
	var (
		group     sync.WaitGroup
		mutex     sync.Mutex
		lastIndex atomic.Int64
	)
	summary, startTime, successTime := Summary{Codes: map[string]int{}}, time.Now(), time.Now()
	for range *clientCount {
		group.Go(func() {
			value := make([]byte, *valueBytes)
			for index := lastIndex.Add(1); index <= *requestCount && time.Since(startTime) < *duration; index = lastIndex.Add(1) {
				_, _ = rand.Read(value)
				key, requestTime := strings.ReplaceAll(*keyPattern, "#", fmt.Sprintf("%08d", index)), time.Now()
				err := sendRequest(pb.NewKVClient(connection), &pb.PutRequest{Key: []byte(key), Value: value, Lease: lease.GetID()})
				mutex.Lock()
				summary.Codes[status.Code(err).String()]++
				summary.MaxLatency = max(summary.MaxLatency, time.Since(requestTime).Seconds())
				if summary.MaxGap = max(summary.MaxGap, time.Since(successTime).Seconds()); err == nil {
					successTime = time.Now()
				} else {
					summary.LastError = fmt.Sprintf("%.200v", err)
				}
				mutex.Unlock()
				time.Sleep(*interval)
			}
		})
	}
	group.Wait()
	if err := json.NewEncoder(os.Stdout).Encode(summary); err != nil {
		log.Fatal(err)
	}
}
