package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScaleRunsSteps(t *testing.T) {
	output, err := runCommand("scale", "--shards", "2", "--gateways", "2", "--charge-coordinators=false", "split", "namespace-watches:2000", "wide-watches:1",
		"load:1000:1000", "run:0.2", "kill-zone", "measure:2", "restart", "list:10:2", "status")
	require.NoError(t, err)
	for _, expected := range []string{"coordinator x4", "storage x6", "read: rate=", "write: rate=", "namespace event:", "wide event:", "later page:", "used_shards=2"} {
		require.Contains(t, output, expected)
	}
}

func TestScaleRefusesInvalidArguments(t *testing.T) {
	for argument, expected := range map[string]string{
		"unknown": "is unknown", "load:1": "form load:READS:WRITES", "run:-1": "must be a number", "run:NaN": "must be a number", "--shards=0": "needs a coordinator",
	} {
		_, err := runCommand("scale", argument)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseStep(f *testing.F) {
	f.Add("load:1:2.5")
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := parseStep(text); err == nil {
			for _, argument := range parsed.arguments {
				require.True(t, argument >= 0 && argument <= maxStepArgument)
			}
		}
	})
}
