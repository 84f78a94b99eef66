package frontend

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
	"github.com/rovana-cloud/kshard/internal/base/leaseid"
)

var errLeaseID = newUnsupportedError("a lease ID chosen by the client", "pass ID 0")

func (f *Frontend) grantLease(task *eventloop.Task, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	switch {
	case request.ID != 0:
		return nil, errLeaseID
	case request.TTL > domain.MaxLeaseSeconds:
		return nil, rpctypes.ErrGRPCLeaseTTLTooLarge
	}
	header, err := f.awaitHeader(task, f.dependencies.Gateway.ReadRevision)
	if err != nil {
		return nil, err
	}
	seconds := leaseid.RoundSeconds(request.TTL)
	serial, err := f.leaseSerials.allocateSerial(task, seconds)
	return &pb.LeaseGrantResponse{Header: header, ID: leaseid.EncodeID(seconds, serial), TTL: seconds}, err
}

// isLeaseKnown reports whether a write with the lease id, which may be zero, can omit verifyLease.
func (f *Frontend) isLeaseKnown(id int64) bool {
	return id == 0 || f.getState().Version != 0 && f.getState().Leases.MayBeGranted(leaseid.SplitID(id))
}

// verifyLease returns ErrGRPCLeaseNotFound if no gateway can have granted id.
func (f *Frontend) verifyLease(task *eventloop.Task, id int64) error {
	// This waits for the first state of a starting gateway.
	if _, err := f.awaitHeader(task, f.dependencies.Gateway.ReadRevision); err != nil {
		return err
	}
	seconds, serial := leaseid.SplitID(id)
	return f.leaseSerials.verifySerial(task, seconds, serial)
}
