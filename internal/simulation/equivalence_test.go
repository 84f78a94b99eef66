package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway"
	"github.com/rovana-cloud/kshard/internal/gateway/watch"
	"github.com/rovana-cloud/kshard/internal/simulation/oracle"
)

const scriptLength = 400

// script sends one operation at a time, chosen independently of the cluster. Its transcript names
// each revision by the number of writes at or below it.
type script struct {
	*simulation
	task       *eventloop.Task
	choices    *rand.Rand
	transcript []string
}

func (c *script) getOrdinal(revision domain.Revision) int {
	index, _ := slices.BinarySearch(c.clients.revisions, revision+1)
	return index
}

func (c *script) formatVersion(version domain.KeyValue) string {
	return fmt.Sprintf("{%q %q create %d mod %d version %d}",
		version.Key, version.Value, c.getOrdinal(version.CreateRevision), c.getOrdinal(version.ModRevision), version.Version)
}

// call waits for the answer of a random gateway, and appends it to the transcript.
func (c *script) call(send func(p *process, done func(answer string))) {
	answer := "no answer"
	c.awaitCallback(c.task, convergenceTimeout, func(resolve func()) {
		send(c.drawProcess(cluster.RoleGateway), func(text string) {
			answer = text
			resolve()
		})
	})
	c.transcript = append(c.transcript, answer)
}

func (c *script) drawEarlierRevision() domain.Revision {
	return drawElement(c.choices, c.clients.revisions...)
}

func (c *script) writeKey(key string) {
	write := wire.Write{Key: key, Mutation: wire.MutationDelete, WithPrevious: true}
	if c.choices.IntN(4) > 0 {
		write.Mutation, write.Value = wire.MutationPut, payload.Encode(fmt.Append(nil, "value ", len(c.transcript)))
	}
	switch choice := c.choices.IntN(4); {
	case choice < 2:
		write.Compares = []wire.Compare{{Operand: int64(c.clients.versions[key].ModRevision)}}
	case choice < 3 && len(c.clients.revisions) > 0:
		write.Compares = []wire.Compare{{Operand: int64(c.drawEarlierRevision())}}
	}
	c.call(func(p *process, done func(string)) {
		c.clients.sendWrite(p, write, func(reply *wire.WriteReply, err error) {
			done(fmt.Sprint("write ", key, err, reply.Succeeded, c.getOrdinal(reply.Revision), c.formatVersion(reply.Previous)))
		})
	})
}

func (c *script) readKey(key string) {
	c.call(func(p *process, done func(string)) {
		c.clients.sendRead(p, key, func(reply *wire.ReadReply, err error) {
			done(fmt.Sprint("read ", key, err, c.getOrdinal(reply.Revision), c.formatVersion(reply.KeyValue)))
		})
	})
}

// listSpan writes between the pages.
func (c *script) listSpan() {
	request := gateway.ListRequest{Span: drawElement(c.choices, querySpans...), Limit: drawElement[int64](c.choices, 0, 2, 5), IsStream: c.choices.IntN(2) == 0}
	if c.choices.IntN(2) == 0 {
		request.Revision = c.drawEarlierRevision()
	}
	for hasMore := true; hasMore; c.writeKey(drawElement(c.choices, keys...)) {
		c.call(func(p *process, done func(string)) {
			c.clients.sendList(p, request, func(page oracle.Page, err error) {
				answer := fmt.Sprint("page ", request.Span, err, c.getOrdinal(page.Revision), page.Count, page.HasMore)
				for _, version := range page.KeyValues {
					answer, request.Span.Start = answer+c.formatVersion(version), version.Key+"\x00"
				}
				request.Revision, hasMore = page.Revision, page.HasMore
				done(answer)
			})
		})
	}
}

// drainStream appends all events of w, through the last write, to the transcript.
func (c *script) drainStream(w *watchStream) {
	c.clients.callStream(w, (*watch.Stream).RequestProgress)
	c.waitUntil(c.task, "a watch to reach the last write", func() bool { return w.hasReached(c.clients.revisions[len(c.clients.revisions)-1]) })
	c.clients.disconnectStream(w)
	for _, event := range w.watches[0].ListEvents() {
		c.transcript = append(c.transcript, "event "+c.formatVersion(event.Current)+c.formatVersion(event.Previous))
	}
}

func (c *script) run() {
	var streams []*watchStream
	c.writeKey(keys[0])
	for range scriptLength {
		switch key, choice := drawElement(c.choices, keys...), c.choices.IntN(40); {
		case choice < 24:
			c.writeKey(key)
		case choice < 34:
			c.readKey(key)
		case choice < 39:
			c.listSpan()
		default:
			w := &watchStream{watches: []*oracle.Watch{c.history.AddWatch(drawElement(c.choices, querySpans...), c.drawEarlierRevision())}}
			streams = append(streams, w)
			c.clients.connectStream(w)
		}
	}
	for _, w := range streams {
		c.drainStream(w)
	}
}

func runScript(t *testing.T, seed uint64, shardCount int) ([]string, *Result) {
	selected := drawScenario(seed)
	selected.shardCount = shardCount
	c := &script{choices: rand.New(rand.NewPCG(seed, 2))}
	result := runScenario(Options{Seed: seed}, selected, func(s *simulation, task *eventloop.Task) {
		if shardCount > 1 {
			s.driver.Loop.StartTask(func(task *eventloop.Task) {
				for ; !s.isStopping; task.Sleep(s.world.DrawDuration(0, 20*time.Millisecond)) {
					s.startMove(s.drawMoveSpan(), s.drawDataShard().ID, s.drawChance(0.1))
				}
			})
		}
		c.simulation, c.task = s, task
		c.run()
	})
	requireNoViolations(t, result)
	return c.transcript, result
}

func TestOneShardAndEightMovingShardsAgree(t *testing.T) {
	for seed := range scaleSeedCount(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			expected, _ := runScript(t, seed, 1)
			actual, result := runScript(t, seed, 8)
			require.Equal(t, expected, actual)
			require.Greater(t, len(actual), scriptLength)
			require.NotContains(t, actual, "no answer")
			require.Zero(t, result.Counts["answer: unavailable"])
			require.Greater(t, result.Counts["log: moved a span"], 20)
		})
	}
}
