package rafthost

import "github.com/rovana-cloud/kshard/internal/base/eventloop"

// SealLog is that of raftstore.Store.
func (h *Host) SealLog() { h.store.SealLog() }

// DeleteSealedLog is that of raftstore.Store.
func (h *Host) DeleteSealedLog() bool { return h.store.DeleteSealedLog() }

// ListDataCopies is that of raftstore.Store, without the databases of the node's replicas.
func (h *Host) ListDataCopies(task *eventloop.Task) (temporary, preserved []string, err error) {
	var openNames []string
	for _, group := range h.ListGroups() {
		openNames = append(openNames, group.GetDatabase().Record.GetDirectoryName())
	}
	return h.store.ListDataCopies(task, openNames, forkPrefix, undrainedPrefix)
}
