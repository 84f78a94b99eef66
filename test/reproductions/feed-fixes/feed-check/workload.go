package main

import (
	"bytes"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

const shardCount = 5

var (
	typePrefixes = []string{"/registry/pods/", "/registry/pods/", "/registry/pods/", "/registry/pods-x/", "/registry/events/", "/registry/a.b/c/",
		"/registry/a.b/", "/registry/services/specs/", "/registry/services/", "/registry//", "/registry/pods.x/", "/other/", "\xff", "/registry"}
	namespaces = []string{"", "a/", "a/", "a-b/", "ab/", "b/", "/", "a/b/", "\xff/", "a\x00/", "a\x01/"}
	suffixes   = []string{"", "", "", "", "\x00", "\xff", "/", "\x00\x00", "\x00\xff", "\x01", strings.Repeat("x", 300)}
	nameCount  = getParameter("NAME_COUNT", 6)
)

func selectRandom[T any](values ...T) T { return values[rand.IntN(len(values))] }

func generateKey() string {
	for {
		key := selectRandom(typePrefixes...) + selectRandom(namespaces...)
		if rand.IntN(10) > 0 {
			key += strconv.Itoa(rand.IntN(nameCount))
		}
		if key += selectRandom(suffixes...); !(keyspace.Layout{Prefix: "/registry"}).IsProbeKey(key) {
			return key
		}
	}
}

func generateBound() string {
	key := generateKey()
	return selectRandom(key, key[:1+rand.IntN(min(len(key), 30))])
}

// generateRange returns etcd's key and range_end.
func generateRange() (key, rangeEnd string) {
	switch rand.IntN(8) {
	case 0:
		return generateKey(), ""
	case 1:
		return generateBound(), "\x00"
	case 2, 3:
		first, second := generateBound(), generateBound()
		return min(first, second), max(first, second) + "\x00"
	case 4:
		key = generateBound()
	default:
		key = selectRandom(typePrefixes...) + selectRandom("", selectRandom(namespaces...))
	}
	return key, clientv3.GetPrefixRangeEnd(key)
}

func isInRange(key, start, rangeEnd string) bool {
	if rangeEnd == "" {
		return key == start
	}
	return key >= start && (rangeEnd == "\x00" || key < rangeEnd)
}

func generateValue() []byte {
	size := selectRandom(0, 1, rand.IntN(100), rand.IntN(100), rand.IntN(3000))
	if rand.IntN(getParameter("LARGE_VALUE_PERIOD", 300)) == 0 {
		size = rand.IntN(1 << 20)
	}
	value := bytes.Repeat([]byte{byte(rand.IntN(256))}, size)
	_, _ = cryptorand.Read(value[:selectRandom(0, size/8, size)])
	return value
}

func newClient(endpoints ...string) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	checkSetup(err, "create a client")
	return client
}

// startTwoGatewayCluster starts storage nodes 1 to 3, and gateways 4 and 5. They run INITIAL_PROGRAM, such as
// kshard-v0.4.0, until their first restart.
func startTwoGatewayCluster(settings ...string) *cluster {
	checkSetup(os.Setenv("NODE_PROGRAM", os.Getenv("INITIAL_PROGRAM")), "set NODE_PROGRAM")
	defer func() { _ = os.Unsetenv("NODE_PROGRAM") }()
	memoryMiB := getParameter("GATEWAY_MIB", 512)
	return startCluster(shardCount, append(newDefaultLayout(memoryMiB), nodeOptions{"gateway", memoryMiB}), settings...)
}

// runMoves moves and splits random spans until deadline, and returns the number of successful commands.
func (c *cluster) runMoves(deadline time.Time) (moveCount int) {
	for !isControl && time.Now().Before(deadline) {
		shards := c.readStatus().Shards
		if len(shards) == 0 {
			continue
		}
		prefix, shard, resizing := selectRandom(typePrefixes...), strconv.Itoa(selectRandom(shards...).ID), []string{"shard", "add"}
		if len(shards) >= shardCount {
			resizing = selectRandom([]string{"shard", "remove", shard}, []string{"rule", "clear", "--all"})
		}
		arguments := selectRandom(resizing, []string{"cancel", prefix}, []string{"move", selectRandom(prefix, prefix, "/registry"), "--to", shard, "--no-wait"},
			[]string{"move", prefix + selectRandom("", "a/", "b/"), "--to", shard},
			[]string{"split", prefix, "--parts", strconv.Itoa(2 + rand.IntN(5))},
			[]string{"split", prefix, "--at-key", fmt.Sprint(prefix, selectRandom("", "a", "a/", "b/"), rand.IntN(nameCount))})
		if _, err := c.runAdminCommand(arguments...); err == nil {
			moveCount++
		} else if strings.Contains(err.Error(), "killed") {
			printLog("%q: %v", arguments, err)
		}
		time.Sleep(rand.N(time.Duration(getParameter("MOVE_INTERVAL_MS", 2000)) * time.Millisecond))
	}
	return moveCount
}

// runFaults kills, stops or pauses one of nodeIDs at a time until deadline. With ALL_NODES=1 it also kills all at once.
func (c *cluster) runFaults(deadline time.Time, nodeIDs ...int) (faultCount int) {
	for ; !isControl && os.Getenv("FAULTS") != "0" && time.Now().Before(deadline); faultCount++ {
		time.Sleep(2*time.Second + rand.N(5*time.Second))
		targets, signal := []int{selectRandom(nodeIDs...)}, selectRandom(syscall.SIGKILL, syscall.SIGTERM, syscall.SIGSTOP)
		if os.Getenv("ALL_NODES") == "1" && rand.IntN(4) == 0 {
			targets = selectRandom(nodeIDs, nodeIDs[:3], nodeIDs[1:3])
		}
		printLog("nodes %v: %v", targets, signal)
		for _, id := range nodeIDs {
			if c.nodes[id].hasExited.Load() {
				reportResult(false, "running nodes", "node %d has exited", id)
			}
		}
		for _, id := range targets {
			c.nodes[id].sendSignal(signal)
		}
		time.Sleep(rand.N(5 * time.Second))
		for _, id := range targets {
			if signal == syscall.SIGSTOP {
				c.nodes[id].sendSignal(syscall.SIGCONT)
			} else {
				waitUntil(30*time.Second, c.nodes[id].hasExited.Load)
				c.startNode(id)
			}
		}
	}
	return faultCount
}

// runInParallel calls run for each index below callCount, on workerCount goroutines.
func runInParallel(workerCount, callCount int, run func(index int)) {
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < callCount; index += workerCount {
				run(index)
			}
		})
	}
	workers.Wait()
}
