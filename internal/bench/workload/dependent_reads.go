package workload

import "github.com/rovana-cloud/kshard/internal/bench/dataset"

// A dependent read precedes a write of its key or follows an event of it. Each one replaces an arrival
// of the Poisson process, so Config.ReadRate stays the total.

// reserveDependentRead reports whether the read rate allows another dependent read. The dependent
// reads may be one second of arrivals ahead.
func (r *runner) reserveDependentRead() bool {
	if float64(r.dependentReadCount.Load()) >= r.config.ReadRate/float64(r.config.ProcessCount) {
		return false
	}
	r.dependentReadCount.Add(1)
	return true
}

// consumeDependentRead reports whether a dependent read has replaced the current arrival.
func (r *runner) consumeDependentRead() bool {
	count := r.dependentReadCount.Load()
	return count > 0 && r.dependentReadCount.CompareAndSwap(count, count-1)
}

// startWriteAfterRead reads the key of an update or a delete first, as kube-apiserver does without a
// watch cache. The write is timed from the end of the read.
func (r *runner) startWriteAfterRead(parameters write) {
	if !r.config.ReadsBeforeWrites || parameters.expected == 0 || !r.reserveDependentRead() {
		r.startWrite(parameters)
		return
	}
	r.writing[parameters.slot].Store(true)
	r.startRead(parameters.store, parameters.slot, parameters.intended, func() {
		parameters.expected, parameters.intended = r.getModRevision(parameters.slot), r.getTime()
		parameters.isDelete = parameters.isDelete && parameters.expected != 0
		r.startWrite(parameters)
	})
}

// startReadAfterEvent reads slot after Config.EventReadFraction of the deliveries, as a controller does.
// A process reads only its own keys, so it reads those more often.
func (r *runner) startReadAfterEvent(store *store, slot uint32) {
	if r.drawChance(r.config.EventReadFraction*float64(r.config.ProcessCount)) && r.isLoading.Load() && r.reserveDependentRead() {
		r.startRead(store, slot, r.getTime(), nil)
	}
}

// drawChance returns true with the given probability. It is safe for concurrent use.
func (r *runner) drawChance(probability float64) bool {
	return probability > 0 && float64(dataset.Mix(r.drawCount.Add(1))) < probability*(1<<64)
}
