// Command transfer-client sends large requests, or requests large responses, on one clientv3 connection.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

var (
	endpoint       = flag.String("endpoint", "127.0.0.1:23790", "address of the gateway")
	operation      = flag.String("operation", "put", "put, get, list, or conflict (an update with a stale revision)")
	typeNames      = flag.String("types", "secrets", "comma-separated resource types")
	namespace      = flag.String("namespace", "load", "prefix of the namespaces")
	namespaceCount = flag.Int("namespaces", 1, "number of namespaces")
	workerCount    = flag.Int("workers", 1, "concurrent calls, each on its own key")
	valueSize      = flag.Int("size", 1000000, "bytes of a value")
	listLimit      = flag.Int64("limit", 500, "limit of a list")
	readRate       = flag.Int("read-rate", 0, "bytes per second read from the socket; 0 is unlimited")
	writeRate      = flag.Int("write-rate", 0, "bytes per second written to the socket; 0 is unlimited")
	duration       = flag.Duration("duration", 0, "time for which each worker repeats its call")
	interval       = flag.Duration("interval", 0, "delay between the calls of a worker")
	pkiDirectory   = flag.String("pki-directory", "", "output directory of kshard certs; empty disables TLS")
	backgroundList = flag.String("background-list", "", "prefix that is listed repeatedly on the same connection, from 10 s before the first call")
	clientCount    = flag.Int("clients", 1, "number of connections")
	warmupDelay    = flag.Duration("warmup-delay", 0, "if positive, a small get precedes the first call by this time")
	isQuiet        = flag.Bool("quiet", false, "print no failed calls")
	maxLatency     = flag.Duration("max-latency", time.Minute, "latency above which a call counts as failed")
	callTimeout    = flag.Duration("timeout", 34*time.Second, "deadline of a call")
)

type throttledConnection struct{ net.Conn }

func delayTransfer(size, rate int) {
	if rate > 0 {
		time.Sleep(time.Duration(size) * time.Second / time.Duration(rate))
	}
}

func (c throttledConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	delayTransfer(size, *readRate)
	return size, err
}

func (c throttledConnection) Write(data []byte) (int, error) {
	delayTransfer(len(data), *writeRate)
	return c.Conn.Write(data)
}

func dialThrottled(ctx context.Context, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	return throttledConnection{connection}, err
}

func sendCall(client *clientv3.Client, index int, value string) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), *callTimeout)
	defer cancel()
	types := strings.Split(*typeNames, ",")
	prefix := fmt.Sprintf("/registry/%s/%s-%d/", types[index%len(types)], *namespace, index/len(types)%*namespaceCount)
	key := fmt.Sprint(prefix, index)
	switch *operation {
	case "put":
		_, err = client.Put(ctx, key, value)
	case "get":
		_, err = client.Get(ctx, key)
	case "list":
		_, err = client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithLimit(*listLimit))
	default:
		_, err = client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", 1)).
			Then(clientv3.OpPut(key, "")).Else(clientv3.OpGet(key)).Commit()
	}
	return err
}

func main() {
	flag.Parse()
	config := clientv3.Config{Endpoints: []string{*endpoint}, Logger: zap.NewNop()}
	if *readRate+*writeRate > 0 {
		config.DialOptions = []grpc.DialOption{grpc.WithContextDialer(dialThrottled)}
	}
	if *pkiDirectory != "" {
		files := transport.TLSInfo{CertFile: *pkiDirectory + "/client.crt", KeyFile: *pkiDirectory + "/client.key", TrustedCAFile: *pkiDirectory + "/ca.crt"}
		var err error
		if config.TLS, err = files.ClientConfig(); err != nil {
			log.Panic(err)
		}
	}
	clients := make([]*clientv3.Client, *clientCount)
	for index := range clients {
		var err error
		if clients[index], err = clientv3.New(config); err != nil {
			log.Panic(err)
		}
	}
	if *warmupDelay > 0 {
		if _, err := clients[0].Get(context.Background(), "/probe"); err != nil {
			log.Panic(err)
		}
		time.Sleep(*warmupDelay)
	}
	if *backgroundList != "" {
		go func() {
			for {
				if _, err := clients[0].Get(context.Background(), *backgroundList, clientv3.WithPrefix()); err != nil {
					log.Panic(err)
				}
			}
		}()
		time.Sleep(10 * time.Second)
	}
	data := make([]byte, *valueSize)
	_, _ = rand.Read(data)
	value, startTime := string(data), time.Now()
	var callCount, failureCount atomic.Int64
	var workers sync.WaitGroup
	for index := range *workerCount {
		workers.Go(func() {
			for isFirst := true; isFirst || time.Since(startTime) < *duration; isFirst = false {
				callTime := time.Now()
				err := sendCall(clients[index%len(clients)], index, value)
				callCount.Add(1)
				if latency := time.Since(callTime); (err != nil || latency > *maxLatency) && failureCount.Add(1) <= 3 && !*isQuiet {
					fmt.Printf("%s at %.1f s took %.1f s: %v\n", *operation, callTime.Sub(startTime).Seconds(), latency.Seconds(), err)
				}
				time.Sleep(*interval)
			}
		})
	}
	workers.Wait()
	fmt.Printf("%s in %s: %d of %d calls failed or exceeded %v, in %.1f s\n", *operation, *namespace, failureCount.Load(), callCount.Load(), *maxLatency, time.Since(startTime).Seconds())
	os.Exit(int(min(failureCount.Load(), 1)))
}
