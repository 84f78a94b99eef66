package config

import (
	"bytes"
	"fmt"
	"regexp"
)

// syntaxErrorCauses are the common mistakes for which the YAML library names neither the cause nor the exact line.
var syntaxErrorCauses = []struct {
	pattern     *regexp.Regexp
	description string
}{
	{regexp.MustCompile(`(?m)^[^#\n]*: +\[[^\]\n]*\]:[0-9]`), `put the IPv6 address in quotes, as in "[::1]:2379"`},
	{regexp.MustCompile(`(?m)^ *[\t\x{a0}]`), "indent with ordinary spaces and no tabs"},
}

// explainSyntaxError adds the likely cause in data to the parser's err.
func explainSyntaxError(data []byte, err error) error {
	for _, cause := range syntaxErrorCauses {
		if match := cause.pattern.FindIndex(data); match != nil {
			return fmt.Errorf("line %d: %s (%w)", 1+bytes.Count(data[:match[0]], []byte("\n")), cause.description, err)
		}
	}
	return fmt.Errorf("%w; the file must be plain YAML", err)
}
