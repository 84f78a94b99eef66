package frontend

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/eventloop"
)

const (
	// etcdVersion is the release whose API is served. API servers select features by it.
	etcdVersion = "3.7.0"
	// versionDocument is etcd's answer to GET /version, which kubeadm's preflight check requires.
	versionDocument = `{"etcdserver":"` + etcdVersion + `","etcdcluster":"` + etcdVersion + `","storage":"` + etcdVersion + `"}`
	// statusTimeout bounds each wait of a Status call, which then reports cached figures.
	statusTimeout = 500 * time.Millisecond
	// databaseSizeMaxAge limits how often a gateway asks the controller for the size.
	databaseSizeMaxAge = 10 * time.Second
)

var errAlarmChange = newUnsupportedError("raising or clearing an alarm", "a shard accepts writes again by itself once it has free space")

// databaseSize caches the sum of the shards' sizes.
type databaseSize struct {
	diskBytes, liveBytes int64
	expiryTime           time.Duration
	isRefreshing         bool
	refreshed            eventloop.Signal
}

// refreshDatabaseSize leaves the figures unchanged if the controller does not answer.
func (f *Frontend) refreshDatabaseSize(task *eventloop.Task) {
	size := &f.databaseSize
	var clusterStatus admin.Status
	message, err := admin.EncodeRequest(admin.MethodStatus, nil)
	if err == nil {
		message, err = f.dependencies.CallAdmin(task, message)
	}
	if err == nil {
		task.RunInBackground(func() { err = admin.DecodeResponse(message, &clusterStatus) })
	}
	if err == nil {
		size.diskBytes, size.liveBytes, size.expiryTime = 0, 0, f.dependencies.Loop.GetTime()+databaseSizeMaxAge
		for _, shard := range clusterStatus.Shards {
			size.diskBytes += max(shard.DiskBytes, shard.ByteCount)
			size.liveBytes += shard.ByteCount
		}
	}
	size.isRefreshing = false
	size.refreshed.Broadcast()
}

// getStatus answers also without coordinators, as an etcd member does without a quorum.
func (f *Frontend) getStatus(task *eventloop.Task, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	loop, core, size := f.dependencies.Loop, f.dependencies.Gateway, &f.databaseSize
	if loop.GetTime() >= size.expiryTime {
		if !size.isRefreshing {
			size.isRefreshing = true
			loop.StartTask(f.refreshDatabaseSize)
		}
		size.refreshed.Wait(task, statusTimeout)
	}
	header, err := f.awaitHeader(task, func(done func(domain.Revision, error)) {
		loop.RunAfter(statusTimeout, func() { done(0, fmt.Errorf("no answer from a majority of coordinators within %v", statusTimeout)) })
		core.ReadRevision(done)
	})
	// Tools take a zero leader for an outage. Any gateway accepts writes, so each names itself.
	// etcdctl divides by the size, which is zero until the shards have reported.
	response := &pb.StatusResponse{
		Header: header, Version: etcdVersion, StorageVersion: etcdVersion, Leader: header.MemberId,
		DbSize: max(size.diskBytes, 1), DbSizeInUse: size.liveBytes,
	}
	if err != nil {
		header.Revision, response.Leader, response.Errors = int64(core.GetKnownRevision()), 0, []string{err.Error()}
	}
	return response, nil
}

func (f *Frontend) compactHistory(task *eventloop.Task, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	header, err := f.awaitHeader(task, func(done func(domain.Revision, error)) {
		f.dependencies.Gateway.Compact(domain.Revision(request.Revision), done)
	})
	return &pb.CompactionResponse{Header: header}, err
}

// eraseCompactedValues serves Defragment for the whole cluster. It continues after the client has gone.
func (f *Frontend) eraseCompactedValues(task *eventloop.Task, _ *pb.DefragmentRequest) (*pb.DefragmentResponse, error) {
	if err := f.dependencies.EraseCompactedValues(task); err != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "kshard: %v", err)
	}
	return &pb.DefragmentResponse{Header: f.newProtoHeader(f.dependencies.Gateway.GetKnownRevision())}, nil
}

// listAlarms reports none: an alarm would mark the whole store unhealthy for a fault of one shard.
func (f *Frontend) listAlarms(_ *eventloop.Task, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if request.Action != pb.AlarmRequest_GET {
		return nil, errAlarmChange
	}
	return &pb.AlarmResponse{Header: f.newProtoHeader(f.dependencies.Gateway.GetKnownRevision())}, nil
}

// listMembers reports the gateways, which are what a client can connect to.
func (f *Frontend) listMembers(_ *eventloop.Task, request *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	if f.getState().ClusterID == 0 {
		return nil, admin.ErrNoCatalog
	}
	scheme := "http://"
	if f.options.TLSConfig != nil {
		scheme = "https://"
	}
	response := &pb.MemberListResponse{Header: f.newProtoHeader(0)}
	for _, node := range f.getState().Nodes {
		if node.HasRole(cluster.RoleGateway) {
			response.Members = append(response.Members, &pb.Member{
				ID: uint64(node.ID), Name: fmt.Sprintf("gateway-%d", node.ID), ClientURLs: []string{scheme + node.ClientAddress},
			})
		}
	}
	// clientv3 replaces its endpoints by a linearizable list, and never recovers from an empty one.
	// Admin clients need only the header, and omit that option.
	if len(response.Members) == 0 && request.Linearizable {
		return nil, status.Error(codes.Unavailable, "kshard: no gateway has registered in the catalog yet")
	}
	return response, nil
}

func (f *Frontend) checkHealth(_ *eventloop.Task, request *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	switch {
	case request.Service != "":
		return nil, status.Errorf(codes.NotFound, "kshard: unknown service %q: check the empty service name", request.Service)
	case f.dependencies.Gateway.IsReady():
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVING}, nil
	default:
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_NOT_SERVING}, nil
	}
}
