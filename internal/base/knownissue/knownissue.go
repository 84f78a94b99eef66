// Package knownissue marks the tests of the issues in README.md as expected to fail.
//
// Such a test sets up its case with ordinary assertions, so that a broken setup fails it. It then checks the
// promise, and passes the violation, or nil, to this package. The package has no state.
package knownissue

import "strings"

// Test is the part of testing.TB that the package uses.
type Test interface {
	Helper()
	Errorf(format string, arguments ...any)
	Logf(format string, arguments ...any)
}

// ExpectFailure fails t unless the message of violation contains symptom.
func ExpectFailure(t Test, violation error, symptom string) {
	t.Helper()
	switch {
	case violation == nil:
		t.Errorf("the known issue %q did not occur; if it is fixed, assert the promise and remove the issue from README.md", symptom)
	case strings.Contains(violation.Error(), symptom):
		t.Logf("expected failure: %v", violation)
	default:
		t.Errorf("expected the known issue %q, got: %v", symptom, violation)
	}
}
