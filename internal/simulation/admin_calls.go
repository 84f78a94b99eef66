package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller"
)

// RuleAdminReply names a reply of the admin API that contradicts the cluster's state.
const RuleAdminReply = "wrong-admin-reply"

// adminCallTimeout ends a call whose gateway has crashed.
const adminCallTimeout = 10 * time.Second

// adminOutcome describes one call of the admin API.
type adminOutcome struct {
	err error
	// state is that of the catalog throughout the call. It is nil if that changed, or if the call failed.
	state *cluster.State
}

// callAdmin calls the controller through a gateway, as the commands do. An error must be retryable or
// contain one of allowedRefusals.
func callAdmin(s *simulation, task *eventloop.Task, method string, request, reply any, allowedRefusals ...string) adminOutcome {
	var id admin.CallID
	if admin.NeedsCallID(method) {
		var progress admin.Progress
		if outcome := callAdmin(s, task, admin.MethodProgress, admin.Goal{NeedsStartVersion: admin.NeedsStartVersion(method, request)}, &progress); outcome.err != nil {
			return outcome
		}
		id = admin.CallID{Token: s.random.Uint64() | 1, CatalogVersion: progress.CatalogVersion, StartVersion: progress.StartVersion}
	}
	p, before := s.drawProcess(cluster.RoleGateway), s.getState()
	// A follower may apply a change before the leader, which has then not acknowledged it.
	leader := s.findLeader(before.FindShard(domain.CatalogShard)).process
	isAcknowledged := leader == nil || leader.View.GetState().Version == before.Version
	payload, err := admin.EncodeCall(id, method, request)
	if err != nil {
		panic(err)
	}
	if p == nil || s.isStopping || !s.awaitCallback(task, adminCallTimeout, func(done func()) {
		s.runRequestTask(p, func(task *eventloop.Task, p *process) {
			payload = controller.ForwardAdminCall(task, p.Catalog, payload)
			done()
		})
	}) {
		return adminOutcome{err: admin.ErrUnavailable}
	}
	outcome := adminOutcome{err: admin.DecodeResponse(payload, reply)}
	s.logger.Debug("operator", "method", method, "request", fmt.Sprintf("%+v", request), "error", outcome.err)
	switch {
	case outcome.err == nil:
		if s.result.Counts["admin: "+method]++; isAcknowledged && s.getState().Version == before.Version {
			outcome.state = before
		}
	case !errors.Is(outcome.err, admin.ErrUnavailable):
		isAllowed := slices.ContainsFunc(allowedRefusals, func(text string) bool { return strings.Contains(outcome.err.Error(), text) })
		checkReply(s, isAllowed, "%s %+v failed: %v", method, request, outcome.err)
	}
	return outcome
}

func checkReply(s *simulation, isCorrect bool, format string, arguments ...any) {
	if !isCorrect {
		s.reportViolation(RuleAdminReply, format, arguments...)
	}
}

// awaitGoal polls a random number of times, and checks that the controller reports only a goal that
// isReached as done.
func awaitGoal(s *simulation, task *eventloop.Task, goal admin.Goal, isReached func(*cluster.State) bool) (isDone bool) {
	for count := drawElement(s.random, 1, 4, 20); count > 0 && !s.isStopping && !s.clients.isCheckingRecovery; count-- {
		var progress admin.Progress
		// A delayed copy of an earlier cancellation may reach the next catalog leader.
		outcome := callAdmin(s, task, admin.MethodProgress, goal, &progress, "was cancelled")
		if progress.IsDone {
			s.result.Counts["admin goals reached"]++
			checkReply(s, outcome.state == nil || isReached(outcome.state), "goal %+v is done in state %+v", goal, outcome.state)
			return true
		}
		task.Sleep(100 * time.Millisecond)
	}
	return false
}
