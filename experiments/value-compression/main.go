// Command value-compression reads every value of a Kubernetes store and reports the size and the
// speed of each candidate codec, by resource type. journal/value-compression.md holds the results.
//
//	go run ./experiments/value-compression HOST:PORT pods leases
package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rovana-cloud/kshard/internal/base/payload"
)

type codec struct {
	name   string
	encode func(buffer, value []byte) []byte
	decode func(buffer, stored []byte) ([]byte, error)
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// measureMicroseconds returns the time per value of the fastest of many passes.
func measureMicroseconds(valueCount int, process func(index int)) float64 {
	fastest := time.Hour
	for range 30 {
		start := time.Now()
		for index := range valueCount {
			process(index)
		}
		fastest = min(fastest, time.Since(start))
	}
	return fastest.Seconds() * 1e6 / float64(valueCount)
}

func (c codec) printResult(resource string, values [][]byte) {
	buffer, stored := make([]byte, 4<<20), make([][]byte, len(values))
	var valueBytes, storedBytes int
	for index, value := range values {
		stored[index] = bytes.Clone(c.encode(buffer, value))
		valueBytes, storedBytes = valueBytes+len(value), storedBytes+len(stored[index])
		if decoded, err := c.decode(buffer[:0], stored[index]); err != nil || !bytes.Equal(decoded, value) {
			log.Fatalf("%s does not restore a value: %v", c.name, err)
		}
	}
	fmt.Printf("%-12s count=%d mean_bytes=%d %-9s ratio=%.2f encode_us=%.2f decode_us=%.2f\n",
		resource, len(values), valueBytes/len(values), c.name, float64(valueBytes)/float64(storedBytes),
		measureMicroseconds(len(values), func(index int) { c.encode(buffer, values[index]) }),
		measureMicroseconds(len(values), func(index int) { _, _ = c.decode(buffer[:0], stored[index]) }))
}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: value-compression HOST:PORT RESOURCE...")
	}
	client, err := clientv3.New(clientv3.Config{Endpoints: os.Args[1:2]})
	checkError(err)
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
	checkError(err)
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	checkError(err)
	codecs := []codec{
		{"payload", func(_, value []byte) []byte { return payload.Encode(value) }, payload.AppendDecoded},
		{"snappy", s2.EncodeSnappy, s2.Decode},
		{"s2", s2.Encode, s2.Decode}, //nolint:staticcheck // The deprecated codec is one of the candidates.
		{"minlz", func(buffer, value []byte) []byte {
			block, err := minlz.Encode(buffer, value, minlz.LevelFastest)
			checkError(err)
			return block
		}, minlz.Decode},
		{
			"zstd-1", func(buffer, value []byte) []byte { return encoder.EncodeAll(value, buffer[:0]) },
			func(buffer, stored []byte) ([]byte, error) { return decoder.DecodeAll(stored, buffer) },
		},
	}
	for _, resource := range os.Args[2:] {
		response, err := client.Get(context.Background(), "/registry/"+resource+"/", clientv3.WithPrefix())
		checkError(err)
		if len(response.Kvs) == 0 {
			log.Fatalf("the store has no %s", resource)
		}
		var values [][]byte
		for _, kv := range response.Kvs {
			values = append(values, kv.Value)
		}
		for _, candidate := range codecs {
			candidate.printResult(resource, values)
		}
	}
}
