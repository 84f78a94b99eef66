package main

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() { scenarios["unread-replays-block-new-watches"] = checkWatchesBesideUnreadReplays }

// measureFirstEvent reports whether a new watch of prefix without a start revision gets its first event within 10 s.
func measureFirstEvent(prefix string) bool {
	reader := connectClient(getEndpoint(4))
	stream := reader.openWatchStream()
	defer stream.cancel()
	watch := stream.createWatch(newPrefixWatch(prefix, 0))
	waitUntil(10*time.Second, func() bool { return watch.isCreated.Load() || stream.endError.Load() != nil })
	if err := stream.endError.Load(); err != nil {
		printLog("watch of %s: %v", prefix, *err)
		return false
	}
	reader.putKey(prefix+"team-0000/probe", newTextValue(100))
	putTime := time.Now()
	hasEvent := waitUntil(60*time.Second, func() bool { return watch.eventCount.Load() > 0 })
	printLog("watch of %s: event=%t, canceled=%t after %v", prefix, hasEvent, watch.isCanceled.Load(), time.Since(putTime))
	return hasEvent && time.Since(putTime) < 10*time.Second
}

// checkWatchesBesideUnreadReplays opens new watches while other clients resume one watch each and read nothing. The control omits those.
func checkWatchesBesideUnreadReplays() {
	c := startCluster(8, newDefaultLayout(getParameter("GATEWAY_MIB", 256)))
	splitType(c, "secrets", 9)
	revisions := writeHistory(splitType(c, "pods", getParameter("PARTS", 512)), getParameter("WRITES", 30000), getParameter("VALUE_BYTES", 2000))
	time.Sleep(2 * time.Second)
	if !isControl {
		for index := getParameter("WATCHES", 150); index > 0; index-- {
			stream, err := connectClient(getEndpoint(4)).Watch(context.Background())
			checkSetup(err, "open a watch stream")
			checkSetup(stream.Send(wrapCreateRequest(&pb.WatchCreateRequest{Key: []byte(podPrefix), RangeEnd: getPrefixEnd(podPrefix), StartRevision: revisions[index*10]})), "create a watch")
		}
	}
	time.Sleep(3 * time.Second)
	printLog("%s", readWatchMetrics(4))
	hasSecretEvent := measureFirstEvent("/registry/secrets/")
	hasPodEvent := measureFirstEvent(podPrefix)
	printLog("%s", readWatchMetrics(4))
	reportResult(hasSecretEvent && hasPodEvent, "new watches of secrets and pods get an event within 10 s", "secrets %t, pods %t", hasSecretEvent, hasPodEvent)
}
