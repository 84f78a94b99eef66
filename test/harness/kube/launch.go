package kube

import (
	"slices"
	"testing"

	"github.com/rovana-cloud/kshard/test/harness"
)

// Launch is Start for a server that may not become ready.
func (s *APIServer) Launch(t testing.TB, extraFlags ...string) {
	t.Helper()
	s.process = harness.LaunchProcess(t, s.getLogPath(), slices.Concat(s.command, extraFlags))
}
