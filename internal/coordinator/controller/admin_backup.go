package controller

import (
	"fmt"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

func (c *adminController) findRevision(_ *eventloop.Task, request admin.FindRevisionRequest) (domain.Revision, error) {
	revision := c.Catalog.FindRevision(request.Age)
	if revision == 0 || revision < c.View.GetState().CompactRevision {
		return 0, fmt.Errorf("no retained revision is %v old; the history covers about %v",
			request.Age.Round(time.Second), c.Catalog.GetHistoryAge().Round(time.Second))
	}
	return revision, nil
}

func (c *adminController) findAge(_ *eventloop.Task, request admin.FindAgeRequest) (time.Duration, error) {
	return c.Catalog.FindAge(request.Revision), nil
}

func (c *adminController) removeBackup(task *eventloop.Task, request admin.RemoveBackupRequest) (reply admin.CancelReply, err error) {
	state := c.View.GetState()
	if index := state.FindContinuousBackup(request.ArchiveID); index >= 0 {
		reply.Cancelled = []string{fmt.Sprintf("the history hold and the monitoring of the continuous backup to %q", state.ContinuousBackups[index].Location)}
		err = c.Catalog.ExecuteWithReply(task, reply, catalogstate.RemoveContinuousBackup{ArchiveID: request.ArchiveID})
	}
	return reply, err
}

func (c *adminController) recordBackup(task *eventloop.Task, request admin.RecordBackupRequest) (struct{}, error) {
	_, err := c.Catalog.Execute(task, catalogstate.RecordBackup{UnixTime: request.StartTime.Unix()})
	return struct{}{}, err
}
