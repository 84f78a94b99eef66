package monitoring

import (
	"github.com/rovana-cloud/kshard/internal/base/measure"
	"github.com/rovana-cloud/kshard/internal/gateway/pointread"
)

func writePointReads(w writer, reads *pointread.Statistics) {
	for path, count := range map[string]uint64{"copy": reads.ReplicaReadCount, "reread": reads.RereadCount, "leader": reads.LeaderCount} {
		w.addLabel("path", path).writeCounter("point_reads_total", "Point reads by what answered them.", count)
	}
	w.writeCounter("point_read_hedges_total", "Late point reads that were requested from a second replica.", reads.HedgeCount)
	w.writeStages("point_read_stage_duration_seconds", "Time that a batch of point reads spends in each stage.", map[string]*measure.Histogram{
		"queue": &reads.QueueTimes, "sequencer": &reads.SequencerTimes, "replica": &reads.ReplicaTimes, "batch": &reads.BatchTimes,
	})
}
