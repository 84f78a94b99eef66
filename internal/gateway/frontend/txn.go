package frontend

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/leaseid"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

var (
	errSeveralKeys  = newUnsupportedError("a Txn on several keys", "send one Txn per key")
	errKeyRange     = newUnsupportedError("range_end in a Txn", "send a Range or a DeleteRange")
	errNestedTxn    = newUnsupportedError("a nested Txn", "send one Txn per condition")
	errValueCompare = newUnsupportedError("a compare of the value", "compare mod_revision")
	errFailureWrite = newUnsupportedError("a write in the failure branch of a Txn", "negate the compare, or send a second Txn")
	errTxnRevision  = newUnsupportedError("a read at a revision inside a Txn", "send a Range")
	errIgnoreFlag   = newUnsupportedError("ignore_value or ignore_lease", "read the key and write it conditionally")
	errMalformedTxn = newInvalidError("the Txn has an empty operation, or a compare with an unknown result or target")

	errLostCompactionKey = status.Error(codes.FailedPrecondition, "kshard: a recovery has lost compact_rev_key; run `etcdctl put compact_rev_key 0`, or restart one API server")
)

// compareFields and compareOperators are indexed by etcd's enumerations.
var (
	compareFields = [...]wire.CompareTarget{
		pb.Compare_VERSION: wire.CompareVersion, pb.Compare_CREATE: wire.CompareCreateRevision,
		pb.Compare_MOD: wire.CompareModRevision, pb.Compare_LEASE: wire.CompareLease,
	}
	compareOperators = [...]wire.CompareOperator{
		pb.Compare_EQUAL: wire.OperatorEqual, pb.Compare_GREATER: wire.OperatorGreater,
		pb.Compare_LESS: wire.OperatorLess, pb.Compare_NOT_EQUAL: wire.OperatorNotEqual,
	}
)

// step is what the response needs to know about one operation of a transaction.
type step struct {
	kind         etcdwire.OperationKind
	withPrevious bool
	shape        readShape
}

// transaction is a request translated into one single-key write. It aliases nothing of the
// request. write.Key is empty for a Txn without compares and operations.
type transaction struct {
	write            wire.Write
	success, failure []step
	keys             *keyAllocator
}

func (t *transaction) addRequest(request *etcdwire.TxnRequest) error {
	if request.IsTooLong {
		return rpctypes.ErrGRPCTooManyOps
	}
	for index := range request.Compares {
		if err := t.addCompare(&request.Compares[index]); err != nil {
			return err
		}
	}
	for index := range request.Failure {
		if err := t.addOperation(&request.Failure[index], false); err != nil {
			return err
		}
	}
	for index := range request.Success {
		if err := t.addOperation(&request.Success[index], true); err != nil {
			return err
		}
	}
	return nil
}

// addKey checks that target names the transaction's one key.
func (t *transaction) addKey(target *etcdwire.RangeRequest) error {
	switch err := checkRange(target); {
	case err != nil:
		return err
	case len(target.RangeEnd) > 0:
		return errKeyRange
	case target.Revision > 0:
		return errTxnRevision
	case t.write.Key == "":
		t.write.Key = t.keys.copyKey(target.Key)
	case t.write.Key != string(truncateKey(target.Key)):
		return errSeveralKeys
	}
	return nil
}

func (t *transaction) addCompare(compare *etcdwire.Compare) error {
	field := wire.CompareLastChange
	switch {
	case compare.Target == pb.Compare_VALUE:
		return errValueCompare
	case compare.Target == etcdwire.CompareLastChange && compare.Result == pb.Compare_LESS:
	case uint(compare.Target) >= uint(len(compareFields)), uint(compare.Result) >= uint(len(compareOperators)):
		return errMalformedTxn
	default:
		field = compareFields[compare.Target]
	}
	t.write.Compares = append(t.write.Compares, wire.Compare{Field: field, Operator: compareOperators[compare.Result], Operand: compare.Operand})
	return t.addKey(&etcdwire.RangeRequest{Key: compare.Key, RangeEnd: compare.RangeEnd})
}

func (t *transaction) addOperation(operation *etcdwire.Operation, isSuccessBranch bool) error {
	switch operation.Kind {
	case 0:
		return errMalformedTxn
	case etcdwire.OperationTxn:
		return errNestedTxn
	}
	if err := t.addKey(&operation.RangeRequest); err != nil {
		return err
	}
	next := step{kind: operation.Kind, withPrevious: operation.WithPrevious, shape: getReadShape(&operation.RangeRequest)}
	isRead := operation.Kind == etcdwire.OperationRange
	if !isSuccessBranch {
		if !isRead {
			return errFailureWrite
		}
		t.failure = append(t.failure, next)
		return nil
	}
	t.success = append(t.success, next)
	if operation.WithPrevious || (isRead && t.write.Mutation == wire.MutationNone) {
		t.write.WithPrevious = true
	}
	if isRead {
		return nil
	}
	return t.setMutation(operation)
}

func (t *transaction) setMutation(operation *etcdwire.Operation) error {
	switch {
	case t.write.Mutation != wire.MutationNone:
		return rpctypes.ErrGRPCDuplicateKey
	case operation.HasIgnoreFlag:
		return errIgnoreFlag
	case operation.Kind == etcdwire.OperationDelete:
		t.write.Mutation = wire.MutationDelete
		return nil
	case len(operation.Key) > MaxKeyBytes:
		return newInvalidError("the key has %d bytes, the limit is %d", len(operation.Key), MaxKeyBytes)
	case operation.Lease != 0:
		ttl, isValid := leaseid.DecodeTTL(operation.Lease)
		if !isValid {
			return rpctypes.ErrGRPCLeaseNotFound
		}
		t.write.Lease, t.write.TTL = operation.Lease, ttl
	}
	t.write.Mutation, t.write.Value = wire.MutationPut, payload.EncodeWithChecksum(t.write.Key, operation.Value)
	return nil
}

// appendResponses appends the result of each step in the branch that reply took.
func (t *transaction) appendResponses(responses []etcdwire.OperationResponse, header etcdwire.Header, reply *wire.WriteReply) []etcdwire.OperationResponse {
	steps := t.failure
	if reply.Succeeded {
		steps = t.success
	}
	// current is the key as the next step sees it.
	var current domain.KeyValue
	if reply.Previous.IsLive() {
		current = reply.Previous
		current.Key = t.write.Key
	}
	for _, next := range steps {
		response := etcdwire.OperationResponse{Kind: next.kind, Header: header}
		if next.withPrevious {
			response.KeyValue = current
		}
		switch next.kind {
		case etcdwire.OperationPut:
			if !current.IsLive() {
				current = domain.KeyValue{Key: t.write.Key, CreateRevision: reply.Revision}
			}
			current.Value, current.Lease, current.ModRevision = t.write.Value, t.write.Lease, reply.Revision
			current.Version++
		case etcdwire.OperationDelete:
			if current.IsLive() {
				response.Count = 1
			}
			current = domain.KeyValue{}
		default:
			response = next.shape.newResponse(header, &current)
		}
		responses = append(responses, response)
	}
	return responses
}
