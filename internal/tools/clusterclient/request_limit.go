package clusterclient

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/checklist"
	"github.com/rovana-cloud/kshard/internal/tools/etcdclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// minRequestLimit is the lowest --max-request-bytes.
const minRequestLimit = 64 << 10

// SizeCheck finds the objects that exceed the request limit of the gateway. An ingest can store them, but no client
// could update them. It is not safe for concurrent use.
type SizeCheck struct {
	Cluster *Cluster
	// acceptedBytes is the largest size that the gateway has accepted.
	acceptedBytes int
}

// CheckPage adds the oversized objects of page to the checklist.
func (s *SizeCheck) CheckPage(ctx context.Context, page []domain.KeyValue, form paging.ValueForm) error {
	for index := range page {
		byteCount := len(page[index].Key) + form.GetDecodedLength(&page[index])
		if byteCount <= max(s.acceptedBytes, minRequestLimit) {
			continue
		}
		switch err := s.Cluster.sendPaddedRequest(ctx, byteCount); {
		case errors.Is(err, rpctypes.ErrRequestTooLarge):
			s.Cluster.Checklist.AddUnverified(checklist.Sizes, "key %q has %d bytes with its value, which exceeds the gateway's --max-request-bytes", page[index].Key, byteCount)
		case err != nil:
			return fmt.Errorf("check the request limit for key %q: %w", page[index].Key, err)
		default:
			s.acceptedBytes = byteCount
		}
	}
	return nil
}

// sendPaddedRequest sends a request of byteCount bytes that has no effect, and that a gateway also answers during an ingest.
func (c *Cluster) sendPaddedRequest(ctx context.Context, byteCount int) error {
	const unusedField = 15
	request, padding := &pb.MemberListRequest{}, make([]byte, byteCount-protowire.SizeTag(unusedField)-protowire.SizeVarint(uint64(byteCount)))
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, unusedField, protowire.BytesType), padding))
	_, err := etcdclient.RetryCall(ctx, func(ctx context.Context) (*pb.MemberListResponse, error) {
		response, err := pb.NewClusterClient(c.gateways.GetEtcdConnection()).MemberList(ctx, request)
		return response, rpctypes.Error(err)
	})
	return err
}
