package raftstore

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

const (
	// resolvedAlarmLifetime lets an operator see a repair that took less time than a scrape interval.
	resolvedAlarmLifetime = 24 * time.Hour
	// maxDescriptionLength bounds an alarm's share of each heartbeat.
	maxDescriptionLength = 300
)

// alarmList holds the node's latest alarm of each shard and kind. It only reports, and repairs nothing.
type alarmList struct {
	loop    *eventloop.Loop
	entries []alarmEntry
}

type alarmEntry struct {
	cluster.Alarm
	resolutionTime time.Duration
}

func (l *alarmList) RaiseAlarm(shard domain.ShardID, kind cluster.AlarmKind, description string) {
	l.entries = slices.DeleteFunc(l.entries, func(entry alarmEntry) bool { return entry.Shard == shard && entry.Kind == kind })
	firstLine, _, _ := strings.Cut(description, "\n")
	l.entries = append(l.entries, alarmEntry{Alarm: cluster.Alarm{Shard: shard, Kind: kind, Description: fmt.Sprintf("%.*s", maxDescriptionLength, firstLine)}})
}

func (l *alarmList) IsActive(shard domain.ShardID, kind cluster.AlarmKind) bool {
	return slices.ContainsFunc(l.entries, func(entry alarmEntry) bool { return entry.Shard == shard && entry.Kind == kind && !entry.IsResolved })
}

// ResolveAlarms marks the alarms of shard that have one of kinds as resolved.
func (l *alarmList) ResolveAlarms(shard domain.ShardID, kinds ...cluster.AlarmKind) {
	for index := range l.entries {
		if entry := &l.entries[index]; entry.Shard == shard && !entry.IsResolved && slices.Contains(kinds, entry.Kind) {
			entry.IsResolved, entry.resolutionTime = true, l.loop.GetTime()
		}
	}
}

// ListAlarms returns the node's active and recently resolved alarms, oldest first.
func (l *alarmList) ListAlarms() (alarms []cluster.Alarm) {
	for _, entry := range l.entries {
		if !entry.IsResolved || l.loop.GetTime()-entry.resolutionTime < resolvedAlarmLifetime {
			alarms = append(alarms, entry.Alarm)
		}
	}
	return alarms
}
