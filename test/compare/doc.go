// Package compare measures kshard beside etcd on the same cores. It holds only a benchmark, which
// `make compare` runs; docs/performance.md describes the method.
package compare
