package frontend

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

// A lease ID consists of, from the top: a zero sign bit, the TTL in seconds, a serial number, and a
// checksum. cluster.Leases bounds the serial numbers. Two grants with equal IDs are interchangeable.
const (
	leaseTTLBits      = 25
	leaseSerialBits   = 22
	leaseChecksumBits = 16
	// leaseFormatVersion seeds the checksum.
	leaseFormatVersion = 1

	maxLeaseSeconds = min(domain.MaxLeaseSeconds, 1<<leaseTTLBits-1)
)

var errLeaseID = newUnsupportedError("a lease ID chosen by the client", "pass ID 0")

func appendLeaseChecksum(body int64) int64 {
	var data [8]byte
	binary.BigEndian.PutUint64(data[:], uint64(body))
	return body<<leaseChecksumBits | int64(crc32.Update(leaseFormatVersion, crc32.IEEETable, data[:])%(1<<leaseChecksumBits))
}

func encodeLeaseID(seconds int64, serial uint32) int64 {
	return appendLeaseChecksum(seconds<<leaseSerialBits | int64(serial%(1<<leaseSerialBits)))
}

func splitLeaseID(id int64) (seconds, serial int64) {
	return id >> (leaseSerialBits + leaseChecksumBits), id >> leaseChecksumBits % (1 << leaseSerialBits)
}

func decodeLeaseID(id int64) (ttl time.Duration, isValid bool) {
	seconds, _ := splitLeaseID(id)
	return time.Duration(seconds) * time.Second, seconds > 0 && id == appendLeaseChecksum(id>>leaseChecksumBits)
}

func (f *Frontend) grantLease(task *eventloop.Task, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	switch {
	case request.ID != 0:
		return nil, errLeaseID
	case request.TTL > maxLeaseSeconds:
		return nil, rpctypes.ErrGRPCLeaseTTLTooLarge
	}
	header, err := f.awaitHeader(task, f.dependencies.Gateway.ReadRevision)
	if err != nil {
		return nil, err
	}
	seconds := max(request.TTL, 1)
	serial, err := f.leaseSerials.allocateSerial(task, seconds)
	return &pb.LeaseGrantResponse{Header: header, ID: encodeLeaseID(seconds, serial), TTL: seconds}, err
}

// isLeaseKnown reports whether a write with the lease id, which may be zero, can omit verifyLease.
func (f *Frontend) isLeaseKnown(id int64) bool {
	return id == 0 || f.getState().Version != 0 && f.getState().Leases.MayBeGranted(splitLeaseID(id))
}

// verifyLease returns ErrGRPCLeaseNotFound if no gateway can have granted id.
func (f *Frontend) verifyLease(task *eventloop.Task, id int64) error {
	// This waits for the first state of a starting gateway.
	if _, err := f.awaitHeader(task, f.dependencies.Gateway.ReadRevision); err != nil {
		return err
	}
	seconds, serial := splitLeaseID(id)
	return f.leaseSerials.verifySerial(task, seconds, serial)
}
