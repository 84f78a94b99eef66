// Package etcdapi tests kshard through etcdctl and etcd's gRPC clients. It needs only Go.
package etcdapi
