package etcdwire

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

// MaxTxnElements bounds the compares, and the operations of each branch, that TxnRequest.Decode
// keeps. It equals etcd's default --max-txn-ops.
const MaxTxnElements = 128

// RangeRequest is etcd's message of that name. Its byte slices alias the decoded input, like
// those of all requests in this package.
type RangeRequest struct {
	Key, RangeEnd []byte
	Limit         int64
	Revision      domain.Revision
	SortOrder     pb.RangeRequest_SortOrder
	SortTarget    pb.RangeRequest_SortTarget
	IsKeysOnly    bool
	IsCountOnly   bool
	// HasRevisionFilter reports a nonzero minimum or maximum of the mod or create revision.
	HasRevisionFilter bool
}

// Decode merges data into the request. The serializable flag is dropped.
func (r *RangeRequest) Decode(data []byte) error {
	reader := fieldReader{remaining: data}
	for reader.readField() {
		switch reader.tag {
		case 1<<3 | bytesType:
			r.Key = reader.bytes
		case 2<<3 | bytesType:
			r.RangeEnd = reader.bytes
		case 3 << 3:
			r.Limit = reader.number
		case 4 << 3:
			r.Revision = domain.Revision(reader.number)
		case 5 << 3:
			r.SortOrder = pb.RangeRequest_SortOrder(reader.number)
		case 6 << 3:
			r.SortTarget = pb.RangeRequest_SortTarget(reader.number)
		case 8 << 3:
			r.IsKeysOnly = reader.number != 0
		case 9 << 3:
			r.IsCountOnly = reader.number != 0
		case 10 << 3, 11 << 3, 12 << 3, 13 << 3:
			r.HasRevisionFilter = r.HasRevisionFilter || reader.number != 0
		}
	}
	return reader.err
}

// Operation is a RangeRequest, PutRequest or DeleteRangeRequest, alone or in a transaction.
// Of a nested transaction only Kind is kept.
type Operation struct {
	// Kind is zero for an empty RequestOp.
	Kind OperationKind
	// RangeRequest holds Key for every kind, and RangeEnd also for a delete.
	RangeRequest
	Value        []byte
	Lease        int64
	WithPrevious bool
	// HasIgnoreFlag reports a put with ignore_value or ignore_lease.
	HasIgnoreFlag bool
}

// Decode merges data, a request of the given kind, into the operation.
func (o *Operation) Decode(kind OperationKind, data []byte) error {
	if o.Kind != kind {
		*o = Operation{Kind: kind}
	}
	switch kind {
	case OperationRange:
		return o.RangeRequest.Decode(data)
	case OperationPut:
		return o.decodePut(data)
	case OperationDelete:
		return o.decodeDelete(data)
	default:
		return nil
	}
}

func (o *Operation) decodePut(data []byte) error {
	reader := fieldReader{remaining: data}
	for reader.readField() {
		switch reader.tag {
		case 1<<3 | bytesType:
			o.Key = reader.bytes
		case 2<<3 | bytesType:
			o.Value = reader.bytes
		case 3 << 3:
			o.Lease = reader.number
		case 4 << 3:
			o.WithPrevious = reader.number != 0
		case 5 << 3, 6 << 3:
			o.HasIgnoreFlag = o.HasIgnoreFlag || reader.number != 0
		}
	}
	return reader.err
}

func (o *Operation) decodeDelete(data []byte) error {
	reader := fieldReader{remaining: data}
	for reader.readField() {
		switch reader.tag {
		case 1<<3 | bytesType:
			o.Key = reader.bytes
		case 2<<3 | bytesType:
			o.RangeEnd = reader.bytes
		case 3 << 3:
			o.WithPrevious = reader.number != 0
		}
	}
	return reader.err
}

func (o *Operation) decodeRequestOp(data []byte) error {
	reader := fieldReader{remaining: data}
	for reader.readField() {
		switch reader.tag {
		case 1<<3 | bytesType, 2<<3 | bytesType, 3<<3 | bytesType, 4<<3 | bytesType:
			reader.err = o.Decode(OperationKind(reader.tag>>3), reader.bytes)
		}
	}
	return reader.err
}

// CompareLastChange is a compare target that only kshard has. Its operand is mod_revision. `kshard restore` sends it.
const CompareLastChange = pb.Compare_CompareTarget(wire.CompareLastChange)

// Compare is etcd's message of that name.
type Compare struct {
	Key, RangeEnd []byte
	Result        pb.Compare_CompareResult
	Target        pb.Compare_CompareTarget
	// Operand is the integer in target_union if that is the member for Target, and otherwise
	// zero, as in etcd.
	Operand int64
}

func (c *Compare) decode(data []byte) error {
	// The members of target_union are fields 4 to 8, in the order of the CompareTarget values.
	const firstOperandField = 4
	var operandTarget pb.Compare_CompareTarget
	reader := fieldReader{remaining: data}
	for reader.readField() {
		switch reader.tag {
		case 1 << 3:
			c.Result = pb.Compare_CompareResult(reader.number)
		case 2 << 3:
			c.Target = pb.Compare_CompareTarget(reader.number)
		case 3<<3 | bytesType:
			c.Key = reader.bytes
		case 4 << 3, 5 << 3, 6 << 3, 8 << 3:
			c.Operand, operandTarget = reader.number, pb.Compare_CompareTarget(reader.tag>>3-firstOperandField)
		case 7<<3 | bytesType:
			c.Operand = 0
		case 64<<3 | bytesType:
			c.RangeEnd = reader.bytes
		}
	}
	if operandTarget != c.Target && (c.Target != CompareLastChange || operandTarget != pb.Compare_MOD) {
		c.Operand = 0
	}
	return reader.err
}

// TxnRequest is etcd's message of that name.
type TxnRequest struct {
	Compares         []Compare
	Success, Failure []Operation
	// IsTooLong reports that decoding stopped because a list exceeded MaxTxnElements.
	IsTooLong bool
}

// Decode replaces the request with data, reusing the capacity of its slices.
func (r *TxnRequest) Decode(data []byte) error {
	*r = TxnRequest{Compares: r.Compares[:0], Success: r.Success[:0], Failure: r.Failure[:0]}
	reader := fieldReader{remaining: data}
	for !r.IsTooLong && reader.readField() {
		switch reader.tag {
		case 1<<3 | bytesType:
			r.Compares = append(r.Compares, Compare{})
			reader.err = r.Compares[len(r.Compares)-1].decode(reader.bytes)
		case 2<<3 | bytesType:
			r.Success = append(r.Success, Operation{})
			reader.err = r.Success[len(r.Success)-1].decodeRequestOp(reader.bytes)
		case 3<<3 | bytesType:
			r.Failure = append(r.Failure, Operation{})
			reader.err = r.Failure[len(r.Failure)-1].decodeRequestOp(reader.bytes)
		}
		r.IsTooLong = max(len(r.Compares), len(r.Success), len(r.Failure)) > MaxTxnElements
	}
	return reader.err
}
