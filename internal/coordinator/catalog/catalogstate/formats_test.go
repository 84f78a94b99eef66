package catalogstate

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/wire/wiretest"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

func TestFormats(t *testing.T) {
	samples := wiretest.Samples{
		"proposal":      func() codec.Coder { return &versionedValue{&Proposal{}} },
		"record":        func() codec.Coder { return &versionedValue{&Record{}} },
		"receipt":       func() codec.Coder { return &versionedValue{&receipt{}} },
		"timeline":      func() codec.Coder { return &versionedValue{&Timeline{}} },
		"recordProcess": func() codec.Coder { return &versionedValue{&RecordProcess{}} },
		"foundCluster":  func() codec.Coder { return &versionedValue{&BootstrapCluster{}} },
		"State":         func() codec.Coder { return &jsonValue{&cluster.State{}} },
	}
	for _, command := range commandTypes {
		samples["command-"+GetCommandName(command)] = func() codec.Coder { return &jsonValue{reflect.New(reflect.TypeOf(command)).Interface()} }
	}
	wiretest.CheckFormats(t, samples)
}

// jsonValue is the body of a proposal, or the contents of the records of a state.
type jsonValue struct{ value any }

func (v *jsonValue) Code(c *codec.Codec) { c.CodeJSON(v.value) }

func TestFormatsOfTheDatabase(t *testing.T) {
	s := newTestStore(t)
	s.applyProposal(1, 0, newPinCommand(podSpan, 2))
	s.applyProposal(2, 0, RemoveNode{Node: 4})
	s.applyProposal(0, 0, RecordProcess{Node: 2, Process: Process{ProcessID: 9}})
	s.applyProposal(0, 0, RecordSample{Sample: Sample{Elapsed: 5, Revision: 1}})
	iterator, err := s.db.NewIter(&engine.IteratorOptions{})
	require.NoError(t, err)
	var text strings.Builder
	for iterator.First(); iterator.Valid(); iterator.Next() {
		fmt.Fprintf(&text, "%+q = %+q\n", iterator.Key(), iterator.Value())
	}
	require.NoError(t, iterator.Close())
	wiretest.CheckText(t, "database", codec.Version2, text.String())
}
