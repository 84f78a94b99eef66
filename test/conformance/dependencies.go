//go:build dependencies

package conformance

// This import keeps the dependencies of the apiextensions-apiserver integration tests in go.mod
// and go.sum. TestAPIExtensions compiles those tests into a separate binary.
import _ "k8s.io/apiextensions-apiserver/test/integration"
