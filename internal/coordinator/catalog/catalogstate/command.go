package catalogstate

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
)

// The errors of a command, for errors.Is. After all but ErrUnavailable, the command has had no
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

// NewError returns an error that matches kind, one of the errors above.
func NewError(kind error, format string, arguments ...any) error {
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
	// AdminReply belongs to FinishAdminCall.
	AdminReply string
}

// transaction is the next state under construction. It shares its slices with the published
// state, so a command must clone a slice before it modifies an element. Version is already the
// version that the state gets if it changes.
type transaction struct {
	cluster.State
	timeline   Timeline
	value      uint64
	AdminReply string
	// Process is the changed Process record, or nil.
	process *RecordProcess
}

// commandTypes lists all commands. The results of GetCommandName and the field names are part of the log format. See
// codec.GetFieldVersion for new commands and fields.
var commandTypes = []Command{
	BootstrapCluster{}, RegisterNode{}, RecordProcess{}, SetNodeDraining{}, SetSlowResource{}, SetNodeFailures{}, AnnounceStop{}, RemoveNode{}, UpdateSettings{}, ActivateVersion{},
	AddShards{}, SetShardDraining{}, DrainShard{}, RemoveShard{}, ReplaceReplica{}, PlannedReplacement{}, DropReplica{}, SetWitnesses{}, RecoverShard{}, FinishFill{},
	MergeRoutes{}, StartMove{}, DecideMove{}, FinishMove{}, ReplaceRules{}, StartDeletion{}, DecideDeletion{}, FinishDeletion{},
	RequestCompaction{}, SelectErasureRevision{}, RecordSample{}, ForceCompaction{}, CompactShards{}, BeginIngest{}, ReserveRevisions{}, FinishIngest{}, RecordBackup{},
	StartMember{}, RaiseCeiling{}, SealEpoch{}, OpenEpoch{}, FinishAdminCall{}, CreateStartVersion{}, ReserveLeases{}, SetIndex{},
	ReportContinuousBackup{}, RemoveContinuousBackup{}, AdvanceStandby{},
}

// storedNames holds the name in the log of each command whose type has another one.
var storedNames = map[string]string{
	"AnnounceStop": "announceStop", "BootstrapCluster": "foundCluster", "FinishAdminCall": "finishAdminCall", "OpenEpoch": "openEpoch",
	"RaiseCeiling": "raiseCeiling", "RecordProcess": "recordProcess", "RecordSample": "recordSample", "RegisterNode": "registerNode",
	"RequestCompaction": "requestCompaction", "ReserveLeases": "reserveLeases", "SealEpoch": "sealEpoch", "StartMember": "startMember",
}

// GetCommandName returns the name of command in the log.
func GetCommandName(command Command) string {
	name := reflect.Indirect(reflect.ValueOf(command)).Type().Name()
	return cmp.Or(storedNames[name], name)
}

// EncodeCommand returns the Proposal.Name and the Proposal.Body of command.
func EncodeCommand(command Command) (name string, body []byte, err error) {
	name = GetCommandName(command)
	if body, err = json.Marshal(command); err != nil {
		return "", nil, NewError(ErrInvalid, "encode %s: %v", name, err)
	}
	// The encoder writes this escape sequence only in place of invalid UTF-8.
	if bytes.Contains(bytes.ReplaceAll(body, []byte(`\\`), nil), []byte(`\ufffd`)) {
		return "", nil, NewError(ErrInvalid, "%s has a key or text that is not valid UTF-8; span boundaries must be valid UTF-8", name)
	}
	return name, body, nil
}

// DecodeCommand is the inverse of EncodeCommand.
func DecodeCommand(name string, body []byte) (Command, error) {
	index := slices.IndexFunc(commandTypes, func(command Command) bool { return GetCommandName(command) == name })
	if index < 0 {
		return nil, NewError(ErrInvalid, "unknown catalog command %q; run the same kshard version on all nodes", name)
	}
	pointer := reflect.New(reflect.TypeOf(commandTypes[index]))
	if err := json.Unmarshal(body, pointer.Interface()); err != nil {
		return nil, NewError(ErrInvalid, "decode catalog command %q: %v", name, err)
	}
	return pointer.Elem().Interface().(Command), nil
}

// ApplyCommand returns the state that command would produce from state, without a cluster. The
// result is state itself if nothing changes.
func ApplyCommand(state *cluster.State, command Command) (*cluster.State, Result, error) {
	t, records, err := runCommand(state, Timeline{}, command)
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
func runCommand(state *cluster.State, samples Timeline, command Command) (*transaction, []Record, error) {
	if _, isFounding := command.(BootstrapCluster); !isFounding && state.Version == 0 {
		return nil, nil, NewError(ErrConflict, "the cluster has not been founded")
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
	return t, DiffStates(state, &t.State), nil
}
