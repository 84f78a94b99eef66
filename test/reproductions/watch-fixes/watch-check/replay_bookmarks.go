package main

import (
	"fmt"
	"syscall"
	"time"
)

func init() { scenarios["replay-after-outage-gets-no-bookmarks"] = checkReplayBookmarks }

// checkReplayBookmarks resumes a watch while its shard is paused for longer than bookmark_interval. The control has no pause.
func checkReplayBookmarks() {
	storage, coordinator := nodeOptions{"storage", 512}, nodeOptions{"coordinator", 512}
	c := startCluster(1, []nodeOptions{storage, storage, storage, {"gateway", 1024}, coordinator}, "bookmark_interval: 3s")
	writer := connectClient(getEndpoint(4))
	const eventCount = 3000
	revision := writer.putKey("/registry/secrets/default/start", nil)
	runParallel(eventCount, 8, func(index int) { writer.putKey(fmt.Sprint("/registry/pods/default/", index), newTextValue(50<<10)) })
	signalStorage := func(signal syscall.Signal) {
		for _, node := range c.nodes[1:4] {
			node.sendSignal(signal)
		}
	}
	stream := connectClient(getEndpoint(4)).openWatchStream()
	if !isControl {
		signalStorage(syscall.SIGSTOP)
	}
	w, createTime := stream.createWatch(newPrefixWatch("/registry/pods/", revision)), time.Now()
	time.Sleep(4 * time.Second)
	signalStorage(syscall.SIGCONT)
	if !waitUntil(60*time.Second, func() bool { return w.eventCount.Load() == eventCount }) {
		failSetup("%d of %d events after 60 s", w.eventCount.Load(), eventCount)
	}
	reportResult(w.progressCount.Load() > 0, "a bookmark in every 3 s of the replay", "%d in %.1f s", w.progressCount.Load(), time.Since(createTime).Seconds())
}
