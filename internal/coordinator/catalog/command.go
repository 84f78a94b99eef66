package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
)

// The errors of Execute, for errors.Is. After all but ErrUnavailable, the command has had no
// effect and never will.
var (
	// ErrUnavailable means that no catalog leader answered in time. The outcome is unknown.
	ErrUnavailable = errors.New("the catalog is unavailable; check that a majority of the coordinators is running")
	// ErrInvalid means that an argument is malformed or names something that does not exist.
	ErrInvalid = errors.New("invalid request")
	// ErrConflict means that a precondition on the catalog's current state does not hold.
	ErrConflict = errors.New("conflict with the catalog's state")
	// ErrAlreadyCompacted means that an earlier compaction covers the revision.
	ErrAlreadyCompacted = errors.New("revision is already compacted")
	// ErrSuperseded means that a command of a conflicting AdminScope has started after the admin call, and has applied.
	ErrSuperseded = errors.New("a later admin command has changed the same object; check its result, and repeat this one")
)

// errorKinds gives each error its code in messages and on disk: the index. Only append to it.
var errorKinds = []error{nil, ErrUnavailable, ErrInvalid, ErrConflict, ErrAlreadyCompacted, ErrSuperseded}

// commandError is an error of one of the errorKinds with a specific message.
type commandError struct {
	kind    error
	message string
}

func (e *commandError) Error() string { return e.message }
func (e *commandError) Unwrap() error { return e.kind }

func newError(kind error, format string, arguments ...any) error {
	return &commandError{kind: kind, message: fmt.Sprintf(format, arguments...)}
}

// Command is an atomic change of the catalog. One Execute call applies it at most once, but a call
// that ended with ErrUnavailable may take effect after later calls. Each command therefore checks
// the preconditions that keep it safe at any later time. Pass commands by value.
type Command interface {
	// apply is deterministic. If it returns an error, the transaction is discarded.
	apply(t *transaction) error
}

// Result is the outcome of a successful command.
type Result struct {
	// Version is the catalog version after the command.
	Version uint64
	// Value is the identifier or revision that the command's documentation names, or zero.
	Value uint64
	// adminReply belongs to finishAdminCall.
	adminReply string
}

// transaction is the next state under construction. It shares its slices with the published
// state, so a command must clone a slice before it modifies an element. Version is already the
// version that the state gets if it changes.
type transaction struct {
	cluster.State
	timeline   timeline
	value      uint64
	adminReply string
	// process is the changed process record, or nil.
	process *recordProcess
}

// commandTypes lists all commands. Type names and field names are part of the log format. See
// codec.GetFieldVersion for new commands and fields.
var commandTypes = []Command{
	foundCluster{}, registerNode{}, recordProcess{}, SetNodeDraining{}, SetSlowResource{}, SetNodeFailures{}, announceStop{}, RemoveNode{}, UpdateSettings{}, ActivateVersion{},
	AddShards{}, SetShardDraining{}, DrainShard{}, RemoveShard{}, ReplaceReplica{}, PlannedReplacement{}, DropReplica{}, SetWitnesses{}, RecoverShard{}, FinishFill{},
	MergeRoutes{}, StartMove{}, DecideMove{}, FinishMove{}, ReplaceRules{}, StartDeletion{}, DecideDeletion{}, FinishDeletion{},
	requestCompaction{}, SelectErasureRevision{}, recordSample{}, ForceCompaction{}, CompactShards{}, BeginIngest{}, ReserveRevisions{}, FinishIngest{}, RecordBackup{},
	startMember{}, raiseCeiling{}, sealEpoch{}, openEpoch{}, finishAdminCall{}, CreateStartVersion{}, reserveLeases{}, SetIndex{},
	ReportContinuousBackup{}, RemoveContinuousBackup{}, AdvanceStandby{},
}

func getCommandName(command Command) string {
	return reflect.Indirect(reflect.ValueOf(command)).Type().Name()
}

func encodeCommand(command Command) (name string, body []byte, err error) {
	name = getCommandName(command)
	if body, err = json.Marshal(command); err != nil {
		return "", nil, newError(ErrInvalid, "encode %s: %v", name, err)
	}
	// The encoder writes this escape sequence only in place of invalid UTF-8.
	if bytes.Contains(bytes.ReplaceAll(body, []byte(`\\`), nil), []byte(`\ufffd`)) {
		return "", nil, newError(ErrInvalid, "%s has a key or text that is not valid UTF-8; span boundaries must be valid UTF-8", name)
	}
	return name, body, nil
}

func decodeCommand(name string, body []byte) (Command, error) {
	index := slices.IndexFunc(commandTypes, func(command Command) bool { return getCommandName(command) == name })
	if index < 0 {
		return nil, newError(ErrInvalid, "unknown catalog command %q; run the same kshard version on all nodes", name)
	}
	pointer := reflect.New(reflect.TypeOf(commandTypes[index]))
	if err := json.Unmarshal(body, pointer.Interface()); err != nil {
		return nil, newError(ErrInvalid, "decode catalog command %q: %v", name, err)
	}
	return pointer.Elem().Interface().(Command), nil
}

// ApplyCommand returns the state that command would produce from state, without a cluster. The
// result is state itself if nothing changes.
func ApplyCommand(state *cluster.State, command Command) (*cluster.State, Result, error) {
	t, records, err := runCommand(state, timeline{}, command)
	if err == nil && state.GetFormatVersion() < codec.Version4 {
		err = checkTransition(command, state, &t.State)
	}
	if err != nil {
		return state, Result{}, err
	}
	if len(records) > 0 {
		state = &t.State
	}
	return state, Result{Version: state.Version, Value: t.value}, nil
}

// runCommand returns the finished transaction and the records that it changed in state.
func runCommand(state *cluster.State, samples timeline, command Command) (*transaction, []record, error) {
	if _, isFounding := command.(foundCluster); !isFounding && state.Version == 0 {
		return nil, nil, newError(ErrConflict, "the cluster has not been founded")
	}
	t := &transaction{State: *state, timeline: samples}
	t.Version++
	err := command.apply(t)
	if err == nil && state.GetFormatVersion() >= codec.Version4 {
		err = checkTransition(command, state, &t.State)
	}
	if err != nil {
		return nil, nil, err
	}
	return t, diffStates(state, &t.State), nil
}
