package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func init() { scenarios["compare-with-etcd"] = compareWithEtcd }

// store translates between its revisions and their indexes, which are equal for etcd and kshard.
type store struct {
	client    *clientv3.Client
	lease     clientv3.LeaseID
	revisions []int64
	indexes   map[int64]int
}

func newStore(endpoints ...string) *store {
	s := &store{client: newClient(endpoints...), revisions: []int64{0}, indexes: map[int64]int{}}
	lease, err := s.client.Grant(context.Background(), 3600)
	checkSetup(err, "grant a lease")
	s.lease = lease.ID
	return s
}

func (s *store) formatKeyValues(keyValues ...*mvccpb.KeyValue) (lines []string) {
	for _, kv := range keyValues {
		v := newKeyVersion(kv)
		lines = append(lines, fmt.Sprintf("%q mod=%d create=%d version=%d checksum=%x", v.key, s.indexes[v.modRevision], s.indexes[v.createRevision], v.version, v.checksum))
		// With keys_only, etcd 3.7 omits the lease and kshard does not.
		lines = append(lines, fmt.Sprint("lease=", len(kv.GetValue()) > 0 && v.lease == int64(s.lease)))
	}
	return lines
}

func (s *store) formatRange(response *pb.RangeResponse) []string {
	return append(s.formatKeyValues(response.Kvs...), fmt.Sprint("count=", response.Count, " more=", response.More))
}

func (s *store) formatTxn(response *clientv3.TxnResponse) []string {
	lines := []string{fmt.Sprint("succeeded=", response.Succeeded)}
	for _, operation := range response.Responses {
		put, deletion := operation.GetResponsePut(), operation.GetResponseDeleteRange()
		if put != nil || deletion.GetDeleted() > 0 {
			s.indexes[response.Header.Revision] = len(s.revisions)
			s.revisions = append(s.revisions, response.Header.Revision)
		}
		if read := operation.GetResponseRange(); read != nil {
			lines = append(lines, s.formatRange(read)...)
		}
		lines = append(append(lines, fmt.Sprint("deleted=", deletion.GetDeleted())), s.formatKeyValues(append(deletion.GetPrevKvs(), put.GetPrevKv())...)...)
	}
	return lines
}

// runCall derives a call from seed, and returns its description and its normalized result.
func (s *store) runCall(seed uint64, key, value, start, rangeEnd string) (description string, lines []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	selectRevision := func() int64 {
		return []int64{0, -1, 1 << 60, s.revisions[random.IntN(len(s.revisions))], s.revisions[len(s.revisions)-1]}[random.IntN(5)]
	}
	selectOptions := func(options ...clientv3.OpOption) (selected []clientv3.OpOption) {
		for _, option := range options {
			if random.IntN(3) == 0 {
				selected = append(selected, option)
			}
		}
		return selected
	}
	generateReads := func() (reads []clientv3.Op) {
		for range random.IntN(3) {
			reads = append(reads, clientv3.OpGet(key, selectOptions(clientv3.WithKeysOnly(), clientv3.WithCountOnly(), clientv3.WithLimit(1), clientv3.WithSerializable())...))
		}
		return reads
	}
	switch kind := random.IntN(1000); {
	case kind < 3:
		revision := cmp.Or(selectRevision(), -1) // Only etcd accepts a first Compact at revision 0.
		_, err := s.client.Compact(context.Background(), revision)
		return fmt.Sprint("Compact ", revision), []string{fmt.Sprint(err)}
	case kind < 500:
		request := &pb.RangeRequest{Key: []byte(start), RangeEnd: []byte(rangeEnd), Revision: selectRevision(), Limit: []int64{0, -1, 1, 3, 65, 1 << 62}[random.IntN(6)],
			KeysOnly: random.IntN(4) == 0, CountOnly: random.IntN(4) == 0, Serializable: random.IntN(4) == 0, SortOrder: pb.RangeRequest_SortOrder(random.IntN(2))}
		isStream := random.IntN(3) == 0
		description = fmt.Sprint("Range stream=", isStream, " ", request)
		response, err := readRange(s.client, request, isStream)
		if err != nil {
			return description, []string{err.Error()}
		}
		return description, s.formatRange(response)
	}
	var compares []clientv3.Cmp
	for range random.IntN(3) {
		operator := []string{"=", "!=", "<", ">"}[random.IntN(4)]
		compares = append(compares, []clientv3.Cmp{
			clientv3.Compare(clientv3.ModRevision(key), operator, selectRevision()), clientv3.Compare(clientv3.CreateRevision(key), operator, selectRevision()),
			clientv3.Compare(clientv3.Version(key), operator, random.IntN(4)-1), clientv3.Compare(clientv3.LeaseValue(key), operator, s.lease*clientv3.LeaseID(random.IntN(2))),
		}[random.IntN(4)])
	}
	mutation := clientv3.OpPut(key, value, selectOptions(clientv3.WithPrevKV(), clientv3.WithLease(s.lease))...)
	if random.IntN(3) == 0 {
		mutation = clientv3.OpDelete(key, selectOptions(clientv3.WithPrevKV())...)
	}
	response, err := s.client.Txn(context.Background()).If(compares...).Then(append(append(generateReads(), mutation), generateReads()...)...).Else(generateReads()...).Commit()
	if description = fmt.Sprintf("Txn %q", key); err != nil {
		return description, []string{err.Error()}
	}
	return description, s.formatTxn(response)
}

func compareWithEtcd() {
	c := startTwoGatewayCluster("min_retention: 0s")
	startProcess(c.getPath("etcd.log"), "etcd", "--data-dir", c.getPath("etcd"), "--unsafe-no-fsync")
	reference, subject := newStore("127.0.0.1:2379"), newStore(getEndpoint(4), getEndpoint(5))
	deadline := time.Now().Add(time.Duration(getParameter("DURATION_SECONDS", 60)) * time.Second)
	go c.runMoves(deadline)
	callCount, differenceCounts := 0, map[string]int{}
	for ; time.Now().Before(deadline); callCount++ {
		seed, key, value := rand.Uint64(), generateKey(), string(generateValue())
		start, rangeEnd := generateRange()
		if rand.IntN(20) == 0 {
			start, rangeEnd = selectRandom(start, rangeEnd), start
		}
		_, expected := reference.runCall(seed, key, value, start, rangeEnd)
		if description, actual := subject.runCall(seed, key, value, start, rangeEnd); strings.Join(expected, "\n") != strings.Join(actual, "\n") {
			difference := describeDifference(expected, actual)
			class := strings.Join(strings.FieldsFunc(description[:5]+difference, func(character rune) bool { return character <= '9' }), "")
			if differenceCounts[class]++; differenceCounts[class] <= 2 && len(differenceCounts) < 20 {
				printLog("%.300s: %.400s", description, difference)
			}
		}
	}
	reportResult(len(differenceCounts) == 0, "etcd's results", "%d kinds of difference in %d calls", len(differenceCounts), callCount)
}
