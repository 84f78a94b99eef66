package monitoring

import (
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/frontend"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
	"github.com/rovana-cloud/kshard/internal/net/shardclient"
)

func writeAdmission(w writer, lists *gateway.Statistics, calls frontend.Statistics) {
	w.writeGauge("client_connections", "Open client connections.", float64(calls.ConnectionCount))
	w.writeCounter("requests_rejected_total", "Calls refused before admission as invalid, unsupported or for overload.", calls.RejectedCount)
	w.writeGauge("pending_request_bytes", "Accounted size of the unanswered requests.", float64(calls.PendingBytes))
	w.writeGauge("pending_request_limit_bytes", "Limit of the unanswered requests to all shards.", float64(calls.MaxPendingBytes))
	w.writeGauge("list_scans_queued", "Scans that wait for admission in the gateway.", float64(lists.QueuedScans))
	w.writeGauge("list_scans_running", "Scans that the gateway has sent to shards.", float64(lists.RunningScans))
	w.writeGauge("list_memory_bytes", "Memory that lists hold or have reserved.", float64(lists.ListBytes))
	w.writeCounter("lists_aborted_total", "Lists ended because their client did not read while memory was short.", lists.AbortedLists)
}

func writeListWaits(w writer, lists *gateway.Statistics, bulk *shardclient.BulkStatistics) {
	w.writeStages("list_stage_duration_seconds", "Time that long lists and history reads spend in each stage.", map[string]*measure.Histogram{
		"start": &lists.StartTimes, "admission": &lists.AdmissionTimes, "window": &bulk.WindowTimes, "replica": &bulk.ReplyTimes,
		"header": &lists.HeaderTimes, "first_chunk": &lists.FirstChunkTimes,
	})
	w.writeGauge("bulk_window_bytes", "Limit of the requested pages and history.", float64(bulk.WindowBytes))
	w.writeCounter("bulk_reply_bytes_total", "Stored size of the received pages and history.", bulk.ReplyBytes)
}

func writeWatches(w writer, watches watch.Statistics, lag watch.Lag) {
	w.writeGauge("watches", "Open watches.", float64(watches.Watches))
	w.writeGauge("watch_limit", "Most watches that the gateway accepts.", float64(watches.MaxWatches))
	w.writeGauge("watch_streams", "Open Watch calls.", float64(watches.Streams))
	w.writeGauge("watches_behind", "Watches that wait for their client or replay history.", float64(lag.BehindCount))
	w.writeGauge("watch_lag_seconds", "Longest wait of a watch for an event, or the feed lag if that is more.", max(lag.History, lag.Feed).Seconds())
	w.writeGauge("watch_feed_lag_seconds", "Longest wait of a feed for a subscription or for a revision to close.", lag.Feed.Seconds())
	w.writeGauge("watch_feeds", "Subscriptions to replicas.", float64(watches.Feeds))
	w.writeGauge("watch_buffered_bytes", "Size of the buffered events and cached previous values.", float64(watches.BufferedBytes+watches.UnmergedBytes+watches.CachedBytes))
	w.writeGauge("watch_unread_bytes", "Size of the watch responses that clients have not read.", float64(watches.UnreadBytes))
	w.writeCounter("watch_events_total", "Events sent to watches.", watches.DeliveredEvents)
	w.writeCounter("watches_expired_total", "Watches ended because their history was compacted.", watches.ExpiredWatches)
	w.writeCounter("watch_demands_total", "Requests to a shard to close a revision for a watch.", watches.Demands)
	w.writeCounter("watch_history_reads_total", "Reads of stored history for watches that are behind.", watches.HistoryReads)
	w.writeCounter("watch_history_events_total", "Events that those reads returned.", watches.HistoryEvents)
	w.writeCounter("watch_replay_delays_total", "Times that the pace has delayed a replay, each for 1 to 20 ms.", watches.ReplayDelays)
	w.writeCounter("watch_feed_gaps_total", "Times that a feed has missed events.", watches.FeedGaps)
	w.writeCounter("watch_suspensions_total", "Times that watches have released their feeds for lack of memory.", watches.Suspensions)
}
